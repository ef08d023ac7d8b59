# A failing replacement removed a group that was still replaying

**Found by** a tester, which was a model. `replaceGroup` with `from` during a replay removed the old group at once. The new code failed, and no check ran.

**Cause.** A predecessor in the history was taken to have nothing worth keeping. That was meant for a suspended one, which never reaches the inbox.

**Fix.** The replacement must first reach the offset from which its predecessor delivers. It may take over there inside the history, which still repairs a suspended replay.

**Test.** `TakeoverTest.groupThatIsStillReplayingContinuesIfItsReplacementFails`.

**Cost.** Both groups replay for a while.
