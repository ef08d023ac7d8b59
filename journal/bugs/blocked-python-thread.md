# N132: A blocked Python `flush` raised a false alarm for another sender

- **Found by:** a tester (a model).
- **Symptom:** One thread used two senders. While it waited in one's `flush`, a watchdog of the other expired without `ctx.uncertainty`.
- **Cause:** Each sender counted only the waits in its own methods.
- **Fix:** A wait also counts for each sender through which that thread was the last to send.
- **Tests:** `test_blocked_flush_is_no_silence_of_another_sender_of_its_thread`, `StallTimesTest`.
- **Not built:** One counter for the client would hide the silences of devices that have their own thread and sender.
