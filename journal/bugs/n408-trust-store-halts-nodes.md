# N408: an unreadable trust store halted every node at the first post

- **Found by:** a tester (a model), on node processes.
- **Symptom:** Each leader exited with `ExceptionInInitializerError`, again after each restart.
- **Cause:** The HTTP client loaded the store in a static initializer.
- **Fix:** It is loaded for a TLS connection, and a failure is the error of that sink in `status`.
- **Test:** `SinkAddressTest.damagedTrustStoreIsTheErrorOfHttpsSinksOnly`.
