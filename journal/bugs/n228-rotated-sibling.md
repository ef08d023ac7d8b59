# The rotated log of `rig10` was sent to the mailbox of `rig1`

- **Found by:** a tester (a model), on real processes.
- **How it showed:** Both logs began with the same banner, and `rig1` got the `FAIL` of `rig10`. The same happened with `rig1-left.log` (K100).
- **Cause:** Any name that began with the stem was a candidate for the copy, except a list of known shapes.
- **Fix:** `RotationNames` lists the shapes that may be a copy instead, and the files of other followed logs are never candidates. See [the design](../design/followed-logs.md), which has the costs.
- **Test:** `FileFollowerTest.logOfAnotherDeviceWithTheSameStartIsNoCopy` and `RotationTest.followedLogWithARotatedNameIsNeverSent`.
