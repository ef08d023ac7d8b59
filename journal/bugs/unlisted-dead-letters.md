# `deleteDeadLetters` returned 0 for unlisted letters

- **Found by:** a tester (a model).
- **Symptom:** A second call with a selector returned 0, although the mailbox had new letters. The manual says that it throws.
- **Cause:** The client still counted the deleted letters as listed.
- **Fix:** If none of the listed letters is left, the call checks for others, like a call without a listing.
- **Test:** `deletion.js` of `ScenarioTest`.
