# A second writer's line in a renamed log was lost or repeated the file

- **Found by:** a tester (a model), on real processes.
- **How it showed:** A line that came 300 ms after the rename was missing, or its whole file arrived again.
- **Cause:** A finished file was remembered only by its modification time.
- **Fix:** A finished file keeps its offset, and continues there when it grows. See [the design](../design/followed-logs.md), which has the costs.
- **Test:** `RotationTest.lateLineOfASecondWriterArrivesOnce`.
