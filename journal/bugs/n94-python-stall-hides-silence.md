# A short stall hid a long silence in Python

- **Found by:** a tester (a model).
- **How it showed:** A `flush` waited 350 ms for another mailbox, and a watchdog of 1 s missed a silence of 4 s.
- **Cause:** `Channel.add_body` measured the silence from the last stall, [like the Java client](n76-stall-hides-silence.md).
- **Fix:** It subtracts the stalled time from the silence's duration, and the waits for other mailboxes from its end.
- **Test:** `test_short_stall_does_not_hide_a_long_silence` in `test_channel.py`.
