# N428: a forward step of a buffered device's clock raised a false alarm

- **Found by:** a tester (a model), on node processes with shifted clocks.
- **Symptom:** A step of 10 s between two messages without `sentAtMs` fired a watchdog of 3 s, without an uncertainty.
- **Cause:** Their default time was the wall clock, whereas other channels use monotonic time.
- **Fix:** A channel reads the wall clock at its first supplied time, and its defaults advance monotonically from there. A later supplied time that is ahead of them moves them along, because they would otherwise stand still and hide a silence.
- **Tests:** As for [N427](n427-clock-step-back.md).
- **Cost:** 8 bytes for each channel. As on other channels, the time for which the device's machine is suspended does not count between two defaults.
