# N427: a buffered device's sends were refused after its clock stepped back

- **Found by:** a tester (a model), on node processes with shifted clocks.
- **Symptom:** After a step of -120 s, each `send` without `sentAtMs` threw `INVALID_ARGUMENT` for a minute, in Java, scripts and Python.
- **Cause:** The client chose the greater of the wall clock and the last time, and then refused its own choice as too far ahead.
- **Fix:** The default time is monotonic, as for [N428](n428-clock-step-forward.md), and is not checked.
- **Tests:** `DeviceClockTest.defaultTimeIgnoresAStep`, and Python's `test_default_time_ignores_steps_of_the_wall_clock`.
- **Cost:** None.
