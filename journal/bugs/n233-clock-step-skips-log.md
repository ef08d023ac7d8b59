# After the clock was set back, rotated logs counted as sent

- **Found by:** a tester (a model), on real processes.
- **How it showed:** The middle one of three files was missing.
- **Cause:** Every file before a modification time counted as sent.
- **Fix:** A file is sent unless it has a record, and names order the new ones. See [the design](../design/followed-logs.md), which has the costs.
- **Test:** `RotationTest.clockThatIsSetBackHidesNoFile`.
