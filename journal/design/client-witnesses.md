# A client's own site judges whether it is alive

## Problem

A client polled the shard of its first channel, and that shard declared it gone after 6 s. If the shard was across a partition, the client looked
dead: 30 of 150 working devices raised an alarm in a 30 s cut. If the shard was local and lost its quorum, the client's timers at other sites
were 42 to 50 s late. A local shard avoids the first fault and causes the second, so no choice of shard fixes both. A model found both, with real processes.

## Decision

A client also polls up to three nodes on different machines of its first sender's site, its witnesses, if that site has at least two machines. Their ids are part of its `ClientId`.
`ClientQueryServer` logs nothing, so each event loop of a node runs one, without a leader or a quorum.

| The owner's query | Result |
|---|---|
| The shard answers within 0.7 s | No witness is asked. |
| The shard or any witness relays an answer | That answer counts. |
| A witness reports a timeout | The client is gone: at once if all servers agree, after 1 s if another witness is silent, and after 8 s if the shard is. |
| The shard reports a timeout, and only other nodes of the site respond, for 8 s | The client is gone, because no partition explains that. [One response](../bugs/timeout-after-a-partition.md) was not enough. |
| No node of the site responds | The site may be lost or cut off. Timers wait for 10 minutes, and expire with `outage`. |
| All witnesses have left the cluster | The shard decides. |

## Options

| Option | Why not |
|---|---|
| Only witnesses, and no shard | A site of one machine has no failover. Its crash would stop the timers of clients that merely carry its label. |
| Poll the witnesses only while the shard is silent | It costs nothing without a fault. But a witness without polls then says nothing about a client whose shard only the owner cannot reach. |
| A single witness | It was the first version. The loss of that one machine looked like a partition, so a dead client stopped all timers of its mailboxes for 10 minutes, also those of other senders. |
| Find the site by round trips | It needs a probe of every site at each start. |

## Cost and limits

- A client with a site has up to three more connections, and one more poll a second on each.
- A sender without a site of two machines, Python and plain HTTP have no witnesses, and keep both faults.
- A device that dies together with all nodes of its site raises its alarm after 10 minutes instead of 6 s. A group sets that limit with `maxLagMs`.

## Evidence

`ClientWitnessTest` covers the rows in the simulator, except that of departed witnesses; `WitnessPeerTest` has that of other nodes. With real processes, the 30 s cut gave 0 false alarms of 150 and
one alarm for each of 30 silent devices. Without the site's quorum, alarms were at most 1.4 s late, and repeating timers 0.1 s. Each is one run.
