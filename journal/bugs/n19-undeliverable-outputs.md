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

An endless loop of own sends must not keep a mailbox forever. The deletion accepts 1,024 of them, and 16 per waiting event. Replaying the refused one renews that limit.

## Faults of the first fix

A second tester (a model) found the first four, three of which were regressions. The tests are in `StagedDeletionTest`.

| Symptom | Cause | Fix |
|---|---|---|
| A delete threw `MAILBOX_NOT_FOUND` if the backlog deleted the mailbox. | The wait did not record that the mailbox had existed. | It does, and later steps address that mailbox id. |
| The delete of an overloaded mailbox that had once sent to itself did not begin in 80 s. | The wait repeated up to 256 times, over a growing backlog. | The last mailbox gets one round. Others are paused from the third round on. |
| The delete of a mailbox that keeps moving itself timed out. | A redirect lost the target offset of the wait. | The first attempt returns that offset at once. |
| Rigs that report on a timer to a hub that replies left dead letters. | The members of a stage were not paused. | Those of a cycle are. That alone failed the test: timers that were due before the pause still expired. They now wait too. |
| The pause ended after 10 s, a move or a failover. | Only the leader knew it, and nothing renewed it. | It is replicated, and the caller renews it every 2.5 s. |

## First sends and lost pauses

| Symptom | Cause | Fix |
|---|---|---|
| A timer's first send during a bulk delete found its destination deleted, in 6 of 24 runs. A client's message could do the same. | Only known senders were paused. | All selected mailboxes are paused after the check, and awaited again (`firstSendDuringAnEarlierStageIsNoDeadLetter`). |
| A caller that was cut off for 10 s lost the pause. | The pause was short, because it also had to end after a failed call. | A failed or cancelled call ends it, so it can last 45 s. No stage begins before expired pauses are renewed (`callerThatIsCutOffCausesNoDeadLetter`). |
| After a failed delete, a mailbox that kept moving stayed paused. A tester (a model) found this regression. | Each owner restarted the duration. | It counts on the mailbox's clock (`pauseOfADeadCallerExpires`). |
| A timeout during the pause listed a mailbox as both `failed` and `unknown`. The same tester found this. | An unanswered pause counted as doubt about the deletion. | It is `failed` (`timeoutOfThePauseIsNotApplied`). The first fix did that in all steps, so a repeated call denied a deletion that had begun. A black-box scenario found this (`deletionThatHasBegunIsUnknownInEachCall`). |
| After Ctrl-C of a script, a watchdog downstream of a paused relay raised a false alarm. Another tester (a model) found this regression. | The longer pause exceeded the 30 s after which a relay counts as stuck. | A pause restarts that timeout (`WatchdogPathTest.relayThatAKilledBulkDeleteHasPausedRaisesNoAlarm`). |

Deleting 30,000 mailboxes on four cores took 2.8 to 3.7 s in three runs, and 1.5 to 2.2 s on 0.5.0. The mailboxes of a killed caller now wait 45 s instead of 10 s.
We first chose 60 s, but sends with the default timeout would have failed.

A pause must expire, because a dead caller cannot be told from one that is cut off. If the caller is away for 45 s after a destination was deleted,
a send can therefore still become a dead letter. The failure of one delete also ends the pauses of a concurrent one, until its renewal within 5 s.
Mailboxes outside the selection are not paused, so one that overloads a selected cycle can still cause 256 rounds.
`StagedDeletionTest.callerOutageLongerThanThePauseCausesNoDeadLetter` shows the expired pause, and is expected to fail.

**Failed attempt.** With a pause that does not expire, that test passed, but `pauseOfADeadCallerExpires` failed: the mailboxes of a killed script would accept nothing again.
A node that completes the delete for its caller would satisfy both. It needs the stages in replicated state, and was not built.
