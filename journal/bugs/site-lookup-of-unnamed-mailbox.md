# A site lookup returned a mailbox that had lost its name

A site lookup relies on one rule: a leader that serves a name has the mailbox that the directory lists. A tester (a model) read the table of forced recoveries against it, and found
an exception. If the directory has lost a creation and lists another mailbox under that name, the first keeps running without a name.

A caller whose directory shard was silent for 1.2 s then got that mailbox, and all others the listed one. Its messages were acknowledged, but not by the mailbox of that name.
If both were on one shard, the index kept only one, and lost the name with its deletion.

The shard already stored the ids of such mailboxes for `status`. Its index now omits them, and is rebuilt when a recovery changes the set.
`LostHistoryTest.siteLookupFindsAMailboxOnlyWhileItHasItsName` failed before.

A shard that was down during the recovery learns of the conflict only when the command is repeated, which `status` asks for. Until then the old behaviour remains.
