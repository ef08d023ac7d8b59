# Mailbox ids repeated after a forced recovery

**Found by.** A tester (a model), on real processes.

**Symptom.** New names led to existing mailboxes on intact shards, and deleting them deleted those.

**Cause.** The directory added a fixed gap for each term. A lost term had added the same gap.

**Fix.** No value that is derived from the surviving state can be safe, so each leader logs a floor from its wall clock
(`CounterFloors`). That covers mailbox ids, sender generations and catalog versions. The number of a forced recovery is the clock
in seconds, and reservation ids, the request ids of effects and the stream ids of moves start from it. Shard ids and channel ids
have only 32 bits, and skip a random gap. Because a clock may be wrong, a recovered directory shard also creates nothing until
every data shard has reported its highest installed id.

**Limits.** After a restore, only the clock separates the ids.

**Test.** `LostHistoryTest.newNameGetsANewMailboxIfTheDirectoryLostATerm`, also with clocks that go back an hour.
`RandomRecoveryTest` loses two machines under random creations, moves and sends. Without the fixes, 5 of its first 40 seeds had
repeated ids, 10 dropped sends, and 8 a missing or second owner. It has its own checks, because the other checkers assume one
history.

**Cost.** A mailbox id takes 7 or 8 bytes in commands instead of 1 to 4.
