# `copytruncate` split a line into two messages

- **Found by:** a tester (a model), on real processes.
- **How it showed:** `reading 0157 c` and `elsius=91.5` arrived.
- **Cause:** The unterminated end of a copy was sent as a line.
- **Fix:** It moves into the next generation's record, so it also survives the copy's compression. See [the design](../design/followed-logs.md), which has the costs.
- **Test:** `RotationTest.lineContinuesAcrossATruncation`.
