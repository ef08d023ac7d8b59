# A log behind a symbolic link lost rotated lines

- **Found by:** a tester (a model), on real processes.
- **How it showed:** Of four lines, one or two were missing.
- **Cause:** The agent searched the link's directory for the link's name.
- **Fix:** Each poll resolves the link, also a dangling one, and each scan covers both directories and names. See [the design](../design/followed-logs.md), which has the costs.
- **Test:** `RotationTest.linkLeadsToTheRotatedFilesOfItsTarget` and `RotationTest.linkMovesThroughDatedFilesAndBack`.
