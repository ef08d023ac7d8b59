# A delete made outputs undeliverable

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | A mailbox that sends to itself delivered 6 of 100 outputs. A hub with `onDetach` was deleted before 200 rigs whose timers sent to it. |
| Cause | A deletion refused the mailbox's own sends. Mailboxes with `onDetach` go first, whoever sends to them. |
| Fix | A delete of one mailbox also waits until it is idle. A deletion accepts its own sends until the groups have handled everything (`DeletionDrain`). A bulk delete pauses the timers and clients of senders that outlast their destination (`InputPauses`). |
| Test | `IncompleteOperationTest.deletionDeliversTheSendsOfItsBacklogToItself` and `bulkDeletePausesTheSendersOfAnEarlierStage` |
| Cost | One more round trip per delete. After a failed bulk delete, paused senders wait up to 12 s. |

Deleting the rigs first was rejected: a coordinator also sends to its workers, and must outlast them to get the reports of their `onDetach`.

A pause lasts 10 s from the start of each stage, and only on the current leader, so a dead caller leaves nothing behind. After a longer stage, a move or a
failover, a send can still become a dead letter, and the call throws.

An endless loop of own sends must not keep a mailbox forever. The deletion accepts 1,024 of them, and 16 per waiting event. Replaying the refused one renews that limit.
