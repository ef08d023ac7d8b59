# A timer waited for a message that a forced recovery had lost

| | |
|---|---|
| Found by | A tester (a model), on real processes, also with 0.5.0 |
| Symptom | No timer of a recovered mailbox expired while an idle client stayed connected, for up to 10 minutes. |
| Cause | The client answered the timer's query with its last sequence, which had been acknowledged and lost. |
| Fix | A channel without unacknowledged messages reports that nothing is to be awaited. |
| Test | `RepeatedEffectTest.timerDoesNotWaitForAnAcknowledgedMessageThatWasLost` |
| Cost | Up to 9 more bytes in such an answer |

The first fix answered 0, which also means that the client no longer has the channel. A device could then take the name of an idle operator (`SenderNameTest`).

It also covered only the Java client, as two testers (models) showed. The Python client now gives the same answer, -2, and HTTP accepts it
(`test_timers_do_not_wait_for_an_acknowledged_message`, `ClientQueryTest.answerCanSayThatAllMessagesAreAcknowledged`).
A deposed leader of a relay might trust this answer for a message that only its successor has. In 62 simulated partitions, with the relay's messages delayed, that raised no false alarm.
A device that still answers an acknowledged sequence delays the timers as before, because the owner cannot tell that from an undelivered message.
