# N416: an exception of a listener made calls hang

- **Found by:** a tester (a model), on node processes.
- **Symptom:** An `Error` in a progress listener left its call unfinished. A checked exception in an acknowledgement listener dropped the acknowledgements of other channels.
- **Cause:** The callers caught only some kinds of `Throwable`, and `CountdownProgress` none.
- **Fix:** `Call.reportProgress` fails the call with whatever the listener throws. `Channel` logs any `Throwable`.
- **Test:** `ListenerFailureTest`.
- **Cost:** None.
