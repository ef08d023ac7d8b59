# A short stall hid a long silence

- **Found by:** a tester (a model).
- **How it showed:** A stall of 350 ms on another channel hid a silence of 4 s.
- **Cause:** The Java and Python clients measured a silence from their last stall.
- **Fix:** They subtract the stalled time from its duration and from its end.
- **Test:** `ClientStallTest.shortStallDoesNotHideALongSilence`, and its namesake in `test_channel.py`.
