# Groups stalled after the upgrade from format 1

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | 40 of 60 active groups kept their backlog until a call touched them. |
| Cause | The migration discarded the task that the new leader had started, and nothing scheduled the group again. |
| Fix | `HandlerScheduler.resetGroup` schedules the mailbox, whatever has caused the reset. |
| Test | `EarlierFormatTest.groupOfFormat1HandlesItsBacklog` |
| Cost | None |
