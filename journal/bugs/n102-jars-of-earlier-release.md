# The archive did not run when unpacked over 0.4.0

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | `VerifyError` in every command |
| Cause | The launcher put all of `lib/*.jar` on the class path, the older jars first. |
| Fix | The archive has a list of its jars, and the launcher uses only those. |
| Test | `packaging/check-distribution.sh` |
| Cost | None |
