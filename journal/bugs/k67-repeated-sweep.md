# A move repeated a sweep

| | |
|---|---|
| Found by | The manual listed it. |
| Symptom | In the simulator, a mailbox forgot its traffic within a minute after a move to a clock that was 10 s behind. |
| Cause | The destination ran the sweep that the source had just run, so any skew could shorten all retention periods by a minute. |
| Fix | A sweep names its period, and a mailbox skips a repeat of its last one. Earlier entries have no period, and apply as before. |
| Test | `SkewedSweepTest` |
| Cost | One stored number per mailbox. A move to a clock that is ahead still shortens the periods by that difference. |
