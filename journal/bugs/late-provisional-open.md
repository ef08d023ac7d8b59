# A dead instance fenced its successor

A tester (a model) cut a site off, and restarted ten HTTP devices there twice, each with a local and two remote mailboxes. After the partition, 2 of the 10
running devices got `SENDER_FENCED`, which is not retryable, although no other instance of their names ran. No message was lost. Python (4 devices) and Java (3) were not affected. With the fix, the same run fenced none.

The node kept the dead instance's open for its `timeoutMs`, 30 s by default. That had been harmless while the directory ordered all generations. A mailbox orders
provisional ones by arrival, and the two opens raced when the link returned.

| Option | Verdict |
|---|---|
| Put the wall clock into the generation | A device whose clock is reset by a reboot would lose to its predecessor every time. |
| Cancel the open when its connection closes | A power loss closes nothing, and the request may already be in a socket's buffer. |
| Wait for the mailbox with a read, and open only if the connection is still open and that took under 3 s | Chosen. A device that is alive repeats the request. It costs a provisional open one round trip. |

What remains is an error, never a loss: the first open of an allocated instance at a mailbox can still arrive after that of its provisional successor,
and so can a request that was in a socket when the partition began.

`UnreachableDirectoryTest.delayedOpenOfAProvisionalInstanceDoesNotFenceItsSuccessor` covers both conditions.
