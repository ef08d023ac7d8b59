# The path of a frame

## Problem

A one-core machine idles between packets, so each frame runs with cold caches, in C1's code. Its cost follows the amount of code that it touches. In a profile of 15 virtual machines,
Netty's Java code took 25% of a client's loop and 17% of a node's: a pooled buffer for each of four steps, the TLS handler's queues, and a promise for each write.

## Design

Netty still polls, connects and reads. A connection drives its `SSLEngine` itself, on buffers that all connections of a loop share, and writes to the socket directly.
Only bytes that the socket does not take go through the channel. Tasks and timers are small classes, because C1 allocates a lambda through a call into the JVM.

A connection that rarely writes no longer reads its retransmission count at each write, but at every eighth. That came after the measurement.

## Gain

`bench campaign` on 35 one-core machines in 14 sites, with 151,000 messages/s and 14,000 mailboxes, once for each build on the same machines. Both runs were exact.
Figures are percent of the core over 20 s, without steal time.

| | Client's loop | Node's loop, beside devices | Node's loop, elsewhere | All work, with devices | Without |
|---|--:|--:|--:|--:|--:|
| Before | 10.5 | 7.0 | 16.2 | 39.6 | 35.4 |
| After | 8.1 | 6.0 | 14.4 | 34.6 | 33.4 |

The loops lost 3.4 points beside devices and 1.8 elsewhere. The tunnels and the generator were also up to a tenth cheaper in the second run, so some of that may be the hosts' variation.
The p99 while moving did not change: 146 and 153 ms.

Large frames cost one more copy. On loopback with C2, in three alternating runs on a busy host, a sender needed 0.41 to 0.53 instead of 0.60 to 0.67 ns per byte of 64 KiB frames with TLS, and 0.25 to 0.27
instead of 0.18 to 0.24 without. The receiver's cost did not change. The campaign on one large machine was not repeated.

## What failed

A client sends about eight small batches at each tick, and the tunnel preempts it after each. We expected one system call for all of them to let the tunnel work in batches.
With io_uring, in periods of 4 s that alternated within the second run, the client's loop was scheduled 785 instead of 1,038 times a second. The machine's work was 34.3 against 34.6 points with devices,
and 33.9 against 33.4 without. A C program showed the same: what costs is each packet that *arrives* alone. It was removed. [Datagrams](datagrams.md) failed too.

## Not tried

- On 100 machines, those with devices flushed 71 times a second, and a follower that only gets deferred entries needs about 12. The one such machine that we saw with 10 flushes had 2.4 points less in its node's loop.
  Which of their replicas cause the flushes is not known. A steadier choice of the prompt follower could spare them, but would delay commits while that follower stalls.
- An idle secondary node costs 0.6 points. The archived classes, 52 MB, are in ordinary pages, while the heap and the compiled code are in huge ones.
