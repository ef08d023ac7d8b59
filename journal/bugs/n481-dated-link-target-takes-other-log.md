# A link to a dated log took the logs of other devices

- **Found by:** a tester (a model), on real processes, after [the follower's redesign](../design/followed-logs.md).
- **How it showed:** With links to `console-DATE-1.log` and `console-DATE-2.log`, each mailbox got the lines of both rigs.
- **Cause:** The pattern for a date included all numbers after it.
- **Fix:** Those numbers are literal, unless they have two digits or more and have varied among the link's own targets, as a time does. Other files are skipped, and logged unless another followed link explains them.
- **Test:** `SimilarFilesTest.datedTargetOfAnotherDeviceIsNeverSent` and `linkMovesThroughTimestampedTargetsDuringAStop`.
- **Cost:** Targets with a one-digit run counter that the link passes during a stop are logged as gaps. A link that is moved from device `-12` to `-13` makes that number look like a time; only a followed link of the same form prevents that.
