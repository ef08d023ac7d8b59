# Warm nodes

## Problem

When a site's mailboxes share one shard, most machines lead none. Such a machine had no worker process and no compiled leader code.
A hot mailbox or a failover that landed on it gave a p99 of 2,382 ms while moving, and `Reserve` took up to 1.2 s.

Three mechanisms each covered one case: a move between in-memory shards with a stub instead of a worker, sample runs of Java code before an arrival,
and other sample runs before a return of leadership. Nothing preceded a failover, and an arrival ran no JavaScript.

## Design

The runtime's code is the same for every user, and a group's code is known only from the log. So there are two steps.

- **The runtime.** When a primary node first serves, it runs the synthetic load through its real worker, which it then keeps.
- **A group's code.** One kind of sample, a committed briefcase with the messages after it, is run until the code is optimized. A follower takes it from its own state,
  and a destination gets it with `Reserve`. The results are discarded, and effects exist only in results.

| Option | Verdict |
|---|---|
| Run the users' groups in the in-memory shards, as the only mechanism | Not built. Faulty code would go through all the lanes and start their processes on every follower. |
| Repeat messages on a new briefcase, as Java code did | Only for briefcases above 8 KiB. A handler that checks sequences takes other branches then, and V8 discards its code at the first real message. |
| One resident isolate per event loop on large machines too | Not built. V8 has spare cores to compile on there, and the built-in group would spoil the call sites' feedback for TurboFan. |
| Warm Java code on followers too | Removed. A tester, which was a model, showed that a handler that writes a file then wrote it 10,000 times on each follower, without any fault or move. |
| Start the synthetic load with the process | It competes with forming the cluster. |

## Measurements

Three nodes on one core each, on loopback with TLS, on a host that other work kept busy. "Before" is 0.6.0. All runs were exact. Times are in milliseconds.

A mailbox with 50,000 messages/s made ten moves on a fresh cluster. Each cell has the move's duration and the longest gap between outputs. The client is cold at its first move too.

| Run | Build | First move | Second | Median of the last seven |
|---|---|---|---|---|
| Three sites | Before | 223; 139 | 696; 118 | 100; 39 |
| | After | 140; 31 | 136; 24 | 38; 13 |
| Three sites, on a later build | Before | 498; 64 | 191; 99 | 46; 19 |
| | After | 172; 82 | 224; 53 | 45; 28 |
| Two sites, so the second move is a return | Before | 517; 79 | 44; 21 | 47; 21 |
| | After | 144; 76 | 106; 26 | 41; 20 |

A first move takes about 170 instead of 500 ms, but **not what the tenth takes**, and its gap was shorter in only one run of three. Three more runs of three moves on two sites, without a comparison, had first gaps of 127, 28 and 25. A log of one such move showed few class
initializations, but about 280 compilations. We guessed that the JVM had dropped them from its queue during the synthetic load, but `TieredCompileTaskTimeout` changed nothing.
The TLS handshakes and the client's own cold code were not timed apart.

The leader of 1,000 mailboxes with 30,000 messages/s was killed, and a follower that had led none took over. In one run each, the highest latency was 1,162 before and 333 after.
The later build also has other changes of this release.

The synthetic load costs a node about 1.5 CPU seconds after it serves. Three nodes served after 4 s with and without it, in steps of 2 s. From 20 s later, an idle node and its worker took 0.3 to 1.3% of a core.

## The paths of real traffic

A trace of 270 virtual machines showed that a hot mailbox's first arrival on a node still had a median highest latency of 88 ms, against 40 for later ones. C1 ran for 45 ms of the first 200.
We listed the methods that two leaders had compiled after 20 s of a campaign on loopback, and that a node which had only followed had not. There were about 1,050, for two reasons:

- The synthetic load came from a node's router. It had no stamps, expiring timers, second group, paged briefcase or subscription. It now has them.
- The JVM multiplies its thresholds by the length of its compiler's queue. The hops ran while that was long, so even a move's own methods were first compiled in a real move. Each hop now waits for the compiler.

| Change, one run each | Methods that only the leaders had compiled |
|---|--:|
| None | 1,045; 1,031 |
| `TieredCompileTaskTimeout` of ten minutes | 1,075; 1,051 |
| Also without the queue's feedback (`Tier3LoadFeedback`) | Rejected: on a busy host, all nodes had compiled a third fewer methods when the run ended |
| The wider load, with the waits, before it got the paged briefcase | 672; 868 |

A mailbox with 30,000 messages/s then moved to two such followers. The figures are C1's CPU time in the 300 ms after each arrival, on a busy host, so they are weak evidence. Latency on virtual machines was not measured with this change alone.
Alone on a core, in four simultaneous pairs, the hops that must precede a leadership took 1.8 to 2.1 s instead of 1.8, and the whole warm-up 3.8 to 4.5 s instead of 2.7.
A node and its worker used 5.0 instead of 4.0 CPU seconds in their first 22 s, on builds that also differ in other changes.

| Before | The wider load | With the paged briefcase, and traffic until the move ends |
|---|---|---|
| 29, 44, 3, 18 | 0, 11, 0, 9 | 13, 22 |

V8 still discarded code at two of the four first arrivals that we traced, mostly because a sample had not taken a branch of the user's handler. That cost the worker about 20 ms.
The leader's side of Raft with large entries, and TLS handshakes, are still cold.

## A node that returns to a backlog

In a full-size run, a restarted node got its shard back 8 s after its start, and ran its last hops for another 6 s on a saturated core. The hops that
only serve the compilers now wait until 30% of the machine is idle, and end with the warm-up's timeout. The gain was not measured alone.
