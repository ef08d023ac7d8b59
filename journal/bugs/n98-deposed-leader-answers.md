# N98: a deposed leader redelivered messages and vetoed with a removed controller

A tester (a model) found both over HTTP, just after the owner's machine had been suspended for 3 s.

**Cause.** Polls and the refusals of channels were answered without a quorum. A poll was thought safe because accepted messages
never change, but it starts at the subscription's cursor, which does.

**Fix.** Both wait until a quorum has confirmed the leader.

**Cost.** One round trip to a follower for each poll request. A poll that already waits gets new messages without another.

**Test.** Two cases of `StaleLeaderTest`. They failed without the fix and pass with it, as does the tester's script.
