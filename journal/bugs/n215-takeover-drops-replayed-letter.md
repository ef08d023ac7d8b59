# A takeover dropped a replayed dead letter

**Found by** a tester, which was a model. A group was suspended at a replayed dead letter. After `replaceGroup` with `from`, neither the effect nor the letter existed.

**Cause.** The event of a replayed letter names a group id, so the replacement passed it.

**Fix.** At the takeover, the replacement records the ids whose letters it inherits, and runs those from its `liveOffset`. Appending the events again for the new id needs no new state, but cannot see letters that only the history has.
The new code has then run that message twice: once at its original offset, with recorded effects, and once as the letter. The same holds for a letter that is replayed after the takeover.

**Test.** `TakeoverTest.replacementInheritsAPendingReplayedLetter`. `HandlingChecker` now requires inherited letters in every seed.

**Cost.** A field of format 5, and one pass over the predecessor's backlog at a takeover.
