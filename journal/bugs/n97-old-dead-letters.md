# A replay repeated sends of 0.4.0

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | After the upgrade, `replayDeadLetters` without `force` delivered 71 and 369 handled sends again. |
| Cause | In 0.4.0, a send that a deleted mailbox had accepted could become a dead letter. Format 1 has no `inDoubt`, which was read as false. |
| Fix | The migration to format 3 sets it for each failed send of a mailbox from format 1. |
| Test | `DeadLetterMigrationTest` |
| Cost | Nothing identifies the delivered ones, so all these letters need `force`, even those that 0.5.0 added to such a mailbox. |
