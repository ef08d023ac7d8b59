# N129: A signal handler's `flush` or `close` stranded a Python message

- **Found by:** a model, in the code. The test reproduced it on node processes.
- **Symptom:** If the handler ran inside `send`, that message stayed in the buffer until the next one, and `flush` timed out. After `close`, `send` returned and the message was never sent.
- **Cause:** The sender's lock is reentrant, and a wait releases it entirely. The sending thread then found the channel empty, just before `send` added the message.
- **Fix:** `send` schedules the channel again afterwards, and raises `CANCELLED` if the channel was closed in between.
- **Test:** `test_signal_handler_that_flushes_or_closes_within_a_send_loses_nothing`.
- **Remainder:** A tester (a model) sent real signals, and one ran between the notification of the sending thread and the queueing of the channel. A second notification now follows that.
  Test: `test_signal_handler_that_flushes_after_the_notification_of_a_send_loses_nothing`.
