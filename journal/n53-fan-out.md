# One large message to many subscribers halted its leader

Found by a tester (a model): 400 HTTP subscribers waited, and one message of 3 MB ended the leader with an `OutOfMemoryError`.

**Cause.** One task answered all polls and retained every result. Only single responses had a bound, in the leader, its send queues and the gateways.
The results of a forced bulk detach bypassed even that.

**Fix.** A result above 16 KiB counts toward a quota of the node until the socket has taken it. Pages shrink at half the quota, and larger results wait above it.
The gateway reserves memory for a page when it arrives, or else drops it and fetches it again. A poll whose page is delayed does not report an empty mailbox over HTTP.

**Tests.** `LargeResponseTest.allSubscribersReceiveALargeMessage` and `TransportTest.reportsALargeResponseUntilItIsWritten`. The first passed
without the fix until it checked that all nodes were alive, because the next leader had served the polls.

**Cost.** Readers that stop reading can delay other readers' large results on that node until their connections close.
Responses through a relay are bounded only per connection.
