# A migration inherited the failures of `onDetach`

| | |
|---|---|
| Found by | The simulator: seed 5001331 at commit 90c202f8 |
| Symptom | A group was suspended after two failures of `migrateBriefcase` instead of three. The checker reported it when the step was skipped. |
| Cause | `onDetach` had failed once when a replacement arrived. The migration became due before the next attempt, and the group kept its failure count. |
| Fix | From format 3 on, a replacement that becomes the due step resets the count. |
| Test | `GroupLifecycleTest.failuresOfOnDetachDoNotCountAgainstALaterMigration` |
| Cost | None known |
