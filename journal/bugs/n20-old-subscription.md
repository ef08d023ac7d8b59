# A subscription of format 1 kept messages from the first group

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | After the upgrade, a first group got 1 of 4 new messages, and no missed count. |
| Cause | The rule of format 1, which the replay of its logs needs, stayed in force until the subscription was opened again. |
| Fix | The migration to format 3 ends the rule, and retains messages from the cursor of the slowest such subscription. |
| Test | `GroupLifecycleTest.firstGroupGetsTheMessagesThatASubscriptionOfFormat1HasNotAcknowledged` |
| Cost | One stored flag per subscription |
