# N134: Scripts refused params of exactly `maxNestingDepth`

- **Found by:** a tester (a model).
- **Symptom:** A create, attach or replace threw `LIMIT_EXCEEDED` for 64 nested arrays, which `setParams` accepted.
- **Cause:** The objects around the params counted toward the limit.
- **Fix:** After that refusal, the call is encoded with three more levels, and the params are checked by themselves.
- **Test:** The end of the scenario `mailboxes.js`.
- **Limit:** With the highest `maxNestingDepth`, 256, those objects still count.
