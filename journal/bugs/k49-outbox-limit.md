# An outbox exceeded its limit, and stopped a cycle

| | |
|---|---|
| Found by | The black-box check (K49). The manual listed the cycle (K33). |
| Symptom | An outbox held four times its limit. With small limits, a ring that only forwards its messages stopped for good. |
| Cause | The limit was checked between tasks, and a task ended only at 1 MiB of effects. In a ring, that excess admitted more messages than all backlogs and outboxes can hold within their limits. |
| Fix | The leader gives each task the size at which it must end: half of the group's free space, and at least a 256th of the smaller limit. |
| Test | `HeapLimitsTest.outboxExceedsItsLimitByOneRunAtMost`, `LifecycleLimitsTest.cycleThatOnlyForwardsDrains`, `JavaHandlerTest.taskEndsAfterTheRunThatReachesMaxEffectBytes` |
| Cost | More and smaller commits while a group is within 2 MiB of its limit |

A ring stops only if every backlog has twice its limit. It admits an outside message only while one has less than the limit, and each mailbox exceeds its two limits by about
one message each. A ring of n mailboxes therefore drains if the backlog limit holds more than about 2n of its messages. Below that it can still stop.

Dead letters also once reached 1.5 times the limit. A letter is larger than its effect by its error message, so an outbox at its limit grows when all its small sends fail.
The group is paused by then, and the sends cannot be dropped. Consecutive letters now share an equal error text, which is how the sends of a route fail
(`DeadLetterLimitTest.deadLettersExceedTheOutboxLimitByOneRunAtMost`, which had reached 41,580 bytes with a limit of 32,768). A letter still holds its mailbox's name, which the effect does not.

If each send fails with its own text, the excess remains (`deadLettersWithDistinctErrorsExceedTheOutboxLimitByOneRunAtMost`, an expected failure). Charging each effect for its possible letter was rejected:
runs with many small sends that fit the limit in 0.5.0 would fail.
An attempt kept only the error's code once the mailbox was at its limit. The test still failed, and the operator lost the reason, so it was undone.
No charge in advance can be exact, because a controller chooses the text of its veto after the send is committed. The manual promises that the group pauses at the limit, which it does.

Counting an outbox's excess toward its mailbox's backlog was rejected: a mailbox that sends much to itself in one run could then accept nothing.
