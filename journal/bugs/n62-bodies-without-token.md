# N62: Requests without a token blocked all HTTP sends

- **Found by:** a tester (a model).
- **Symptom:** Six connections per node made 30 of 30 authorized sends fail with 503.
- **Cause:** The bodies of public routes were buffered in the shared budget.
- **Fix:** They are discarded.
- **Test:** `DeviceTokenTest.bodyWithoutATokenIsNotBuffered`.
