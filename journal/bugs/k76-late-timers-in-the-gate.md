# The benchmark's gate tolerated late timers

- **Found by:** a review of the tests by models.
- **How it showed:** The gate bounded the mean gap between a repeating timer's expirations, and the last gap. In a run of 100 s, one expiration could be 40 s late.
- **Fix:** Partial. The handler records its longest gap, and the gate applies the bound to that.
- **Test:** `VerdictCheckerTest.detectsOneLateExpirationAmongPunctualOnes`.
- **Still open:** The bound is still 10 s plus twice the highest latency, and the gate does not cover the crash of a machine with devices.

The product does not meet a strict bound such as 100 ms, and does not promise one. A stall of 200 ms holds timers for at least 2 s, and need not delay a sampled message.
A bound that the holds can exceed would fail correct runs.

| `campaign --rate 5000 --mailboxes 500 --duration-seconds 30 --warm-up-seconds 10 --watchdog-seconds 4` | Highest latency | Longest delay of a timer, in ms |
|---|---|---|
| Without a fault, two runs | 307 and 240 ms | 919 and 333 |
| With `--crashes 1`, one run | 257 ms | 2,577 |

All were exact. Commit bf4f6603 reported that delay, but the record of verdicts belongs to the released schema, so the figure was removed. They ran on four hardware threads of a machine at a load average of about 60.
