# N201: messages that waited for an absent sender filled every heap

**Found by** three testers (models). Behind one offline buffered device, 50,000 messages/s filled heaps of 1.5 GiB in 75 s. The outage of one site halted the nodes of another.

**Cause.** A staged body is in the heap, and its only bound was 512 MiB for each mailbox. Sends within a shard bypassed even the backlog's admission of that state.

**Fix.** `MessageAdmission` admits each run and local delivery that may be staged, from 48% of the heap, so that no shortage begins. An input that keeps a refusing stage from advancing for 30 s counts as lost
until it has caught up. The first version left two gaps: [N437](n437-staged-megabytes.md) and [N439](n439-awaited-input-refused.md). See [the design](../design/heap-admission.md).

**Test.** `GrowthAdmissionTest`: `stageStopsBeforeAShortage…`, `stageThatStaysRefusedIsReleased`, `localSendsToAFullStageWaitInTheirOutbox`.

**Cost.** The other senders stall for 30 s, and timers then expire with `'outage'` before `maxLagMs`. Above 48%, each batch is copied once more on the leader.
