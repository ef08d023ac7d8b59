# N307: a sink tried only the first address of its host name

- **Found by:** a tester (a model), on node processes.
- **Symptom:** With the first of two addresses down, nothing was posted.
- **Cause:** The JDK's client connects to one address, and every retry got the same.
- **Fix:** [Apache HttpClient](n222-sink-repeats-after-204.md) tries each address, for up to 3 s.
- **Test:** `SinkAddressTest`.
