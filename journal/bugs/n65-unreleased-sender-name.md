# N65: A closed operator sender locked a device out

- **Found by:** a tester (a model).
- **Symptom:** An issued token got `UNAUTHORIZED` for its own sender name.
- **Cause:** `getLastSequence` opened a channel that `close` did not know, and HTTP could not close one.
- **Fix:** The session remembers up to 262,144 such channels. Python calls the new `DELETE /v1/channels`.
- **Test:** `DeviceTokenTest.operatorThatOnlyReadsTheLastSequenceReleasesTheName`, and `test_closed_sender_of_an_operator_releases_its_name`
  in `python/tests/test_failures.py`.
- **Limit:** A channel that no close reaches stays open until it expires.
