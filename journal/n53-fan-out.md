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

**Open regressions from 0.5.0.** A tester (a model) found both with a 512 MiB heap. The errors are retryable. Neither has a test yet.

- Six connections polled a 3.8 MB `Int16Array` and stopped reading. For the 100 s of the run, a poll of a 20 KB message in another mailbox and a read of
  a 20 KB briefcase got 503. By the code, only the idle timeout of 120 s releases their `ReplyLease`.
- Without any fault, 10 parallel readers of a 2 MB briefcase got 503 for 6 of 20 requests. `QueryEndpoints.getBriefcase` refuses at once, whereas a poll waits.
