# A failing replacement took over, and its dead letters repeated effects

**Found by** a tester, which was a model. With `onError: 'deadLetter'`, a replacement with `from` skipped every message, and took over with an empty briefcase. After a repair, `replayDeadLetters` delivered each effect again.

**Cause.** The replacement inherited `onError`, so the takeover saw no error. Its letters were filed under the shared name, without a sign that the old code had delivered those effects.

**Fix.** A replacement is suspended instead, until it has taken over. A message that it skips on request, or in the short range that it repeats after the takeover, is a letter with `inDoubt`, which only `force` replays.
Skipping by itself where the old code has a letter too was considered. It would need a second letter to stay visible, and letters can have been deleted.

**Test.** `TakeoverTest.replacementThatWouldSkipAMessageIsSuspendedInstead` and `letterThatAReplacementHasSkippedIsReplayedOnlyByForce`.

**Cost.** New code must tolerate the bad messages of the history, or the operator skips each one.
