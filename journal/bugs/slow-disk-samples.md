# `status` sometimes missed a slow disk

**Found by.** A developer (a model), when unrelated log entries changed the schedule of `HealthTest.slowDiskIsReported`.

**Symptom.** With 250 ms added to each write, `status` was healthy in 6 of 30 seeds.

**Cause.** A wait that spanned several samples counted in full only once. The other samples had the part that had elapsed.

**Fix.** Those samples now repeat the previous complete wait. All 30 seeds report the node.

**Test.** `HealthTest.slowDiskIsReported`, unchanged.
