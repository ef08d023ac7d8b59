# `status` was healthy while an outbox fell behind

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | Results arrived 25 s late behind control effects, with no reason in `status`. |
| Cause | Only inboxes had a lag, and an outbox counted only at its byte limit. |
| Fix | `OutboxLagTracker` samples the end of each outbox with entries every 2.5 s, and reports one that has not reached the sample of 10 s ago. |
| Test | `HiddenProblemTest.outboxThatAdvancesButFallsBehindIsReported` |
| Cost | A hash lookup for each commit that leaves effects in the outbox; not measured |

A check for progress would miss this outbox, which advances. The samples are not replicated, so a move or a new leader starts again.
