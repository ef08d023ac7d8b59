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

**Regressions from 0.5.0.** A tester (a model) found both with a 512 MiB heap.

| Symptom | Cause | Fix | Test in `LargeResponseTest` |
|---|---|---|---|
| Six connections polled a 3.8 MB `Int16Array` and stopped reading. For 100 s, reads of 20 KB values got 503. | Only the idle timeout of 120 s released their `ReplyLease`. | Small replies have their own pool. While a reader waits for a pool, `ReplyWriter` closes its connections that have made no progress for 10 s. | `stalledReadersLoseTheirConnectionsToOtherReadersButSlowOnesDoNot` |
| 10 parallel readers of a 2 MB briefcase got 503 for 6 of 20 requests. | A briefcase read was refused at once, as was any read whose JSON outgrew its reservation. | Both wait up to their `timeoutMs`. The second then runs again. | `parallelReadersReceiveALargeBriefcase` |

Replies may now take a 32nd of the heap more. Slow readers that do progress keep their memory, so enough of them still make other large reads wait.

The first version, with 5 s, also closed readers that took 100 KB/s without a pause, as a tester (a model) showed. The kernel buffers up to 4 MiB, and reports
space only after a third of that has left. `TCP_NOTSENT_LOWAT` now bounds that. The first test above now has such a reader.
