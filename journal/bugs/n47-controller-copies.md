# A snapshot restored one controller copy per mailbox

Found by a tester (a model): 20,000 mailboxes with one 16 kB controller gave 591 MiB of snapshots, and no node with a 256 MiB heap could restart.

**Cause.** Running mailboxes shared the string of their log entry. Each header in a snapshot repeated it, and the reader kept every copy.

**Fix.** Controllers are interned when they are set, restored or moved, which also opens old snapshots. A snapshot stores each once and refers to it
by `controllerNumber`. Params had the same fault if definitions that differ in code or options shared them, and so had the directory's unconfirmed
installations. Both now intern params by their SHA-256 digest.

**Tests.** `LargeStateTest.controllerOfManyMailboxesIsStoredAndRestoredOnce` and `paramsThatDifferentDefinitionsShareAreRestoredOnce`.

**Cost.** One header component, and one digest for each params array from 256 bytes. A snapshot still stores params once per definition.
