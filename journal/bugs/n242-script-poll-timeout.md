# N242: a script's `poll` returned `[]` after 5 s, or 200 ms on a terminal

- **Found by:** three testers (models), independently, on node processes.
- **Symptom:** `poll({timeoutMs: 30_000})` ended early, so a test for "no alert within 30 s" passed falsely. Release 0.6.0 did not have the bug.
- **Cause:** `ProgressBar` redrew after each timed `get` on the call's future. Since the fix of the [abandoned poll](abandoned-poll.md), a `get` that times out ends the poll with an empty page.
- **Fix:** `ProgressBar` waits on `allOf` of the call (at first on a dependent stage, until [N407](n407-abandoned-poll-stage.md)), whose timeouts cannot reach the call. That covers every waiting call of a script, since all go through it. An interrupt cancels the call itself, as before.
- **Rejected:** a latch that `whenComplete` releases. Its callback would count as the report of a sender's failure, also after Ctrl-C ([N15](n15-unobserved-flush.md)).
- **Tests:** `ProgressBarTest.redrawDoesNotEndAPoll` (terminal) and `LongWaitTest` (plain and exclusive polls of 7 s). Both failed without the fix.
- **Cost:** one more future for each call of a script.
