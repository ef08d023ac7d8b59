# JavaScript on V8 in worker processes

## Problem

GraalJS needed seconds of CPU time before new code was fast, and it shared the node's heap: one `Array.from` with a bad
length stalled a cluster. A prototype on V8 fixed both, but had never run in a node.

## Comparison

Three nodes on four cores of a busy 32-core virtual machine, and the generator on two others. GraalJS is the parent of
`1870c67`. V8 is that commit with the first three changes of the next section. Every run was exact.

| Workload | GraalJS | V8 |
|---|---|---|
| `campaign`, 150,000 messages/s, 8 s of warm-up: p99, two runs | 11,985 and 12,141 ms, not sustained | 372 and 189 ms |
| The same: peak RSS | 3.4 and 3.5 GiB | 1.8 GiB in both |
| `peer`, 800,000 messages/s: messages per CPU second, one run | 202,000 (release 0.4.0: 246,000) | 235,000 |
| The same: cores in handler threads | 0.21 | 0.64 |

A cold node on one core got a mailbox with 50,000 messages/s for 5 s, and then new code. The figures are the longest time from
acceptance to the run, in three alternating runs.

| | Release 0.4.0 | `6d1cb85` |
|---|---|---|
| Cold node | 555, 799, 843 ms | 24, 40, 53 ms |
| New code | 101, 114, 36 ms | 7, 6, 8 ms |

V8 was kept. Its warm path costs three times GraalJS's, mostly in cache misses on briefcases and their boxed numbers.

**Peak throughput fell.** `peer` on 12 cores of an idle machine, offered 6.5 million messages/s; one profiled run each:

| Version | Million handled per second | Cores in handler threads |
|---|---|---|
| Release 0.4.0 | 4.67 | 0.92 |
| V8 | 3.27 | 1.99 |
| V8, without predictions on a saturated shard | 3.49 | 1.84 |
| The same with Java handlers | 5.18 | Not measured |

So the loss lies in the JavaScript path. The worker takes 0.53 us per message instead of 0.20, and each batch is copied three times
on its way there. Not tried: huge pages for V8's heap, shared memory instead of the socket, and decoding only the fields that a handler reads.

The worker's time explains only about half of the gap to Java handlers. The guess that slices of elapsed time defer many tasks was
wrong on four overloaded cores: under 1% of the sampled tasks were deferred. One run each handled 934,000 messages/s as it is, 875,000 with slices of CPU time,
and 886,000 with those and a young generation of 1 MiB. Neither change was kept.

## Changes to the warm path

| Change | Gain |
|---|---|
| Byte arrays above 64 bytes share buffers, if the code never names `buffer`, `byteOffset` or `subarray` | Such an array took 1.8 to 3 us. With the next two changes, `peer`'s workers at 500,000 messages/s went from 1.09 to 0.54 cores. |
| `Array.prototype` is sealed and its methods are added again as read-only | Freezing it made element stores 4 times and filling holes 50 times slower. Making methods read-only in place made `push` 8 times slower. |
| Slots and briefcases are prefetched | About a fifth of the profile samples in the task loop and the handler |
| `ctx` is not a literal with accessors | Not resolved from the noise |

No gain: prefetching fields with `for...in`, generated readers for short arrays, a smaller young generation, more inlining.

## Isolation

`bench isolation` at 30,000 messages/s on five cores, one run each: p99 of the healthy mailboxes. The columns also differ in
the message path, and the release was not yet warm.

| Faulty handler | Release 0.4.0: 1 and 3,000 mailboxes | `6d1cb85` |
|---|---|---|
| None | 337 ms | 48 ms |
| Slow | 614, 644 ms | 62, 54 ms |
| Looping | 368, 678 ms | 51, 101 ms |
| Allocating | 1,482, 2,683 ms | 55, 169 ms |

- **Loop unrolling.** An optimized loop that only called `new Array(1024).fill()` ignored terminations. 50 preemptions replaced
  the process 7 times or more, and none with `--no-turboshaft-loop-unrolling`. The first guesses were garbage collection and page faults.
  Pauses in crowded lanes, `nice` and a collection after each timeout date from then; their own gains were lost in the noise.
- **Reports.** A loop was suspended after 3.7 s, `Array.from` after 4.1 s and unbounded typed arrays after 3.2 s. Saturated cores
  lengthen this, because timeouts count CPU time.
- **Aborts.** `'7'.repeat(2e8).split('')` ends V8's process, and a bystander waited 430 ms for the next. A spare process would cost
  40 MiB per node, and was not built.
- **Lines.** V8 gives no stack for a terminated run, and Javet's inspector waits for the isolate's lock. So the workers of long runs
  record each statement's number (`LineTracer`), at a cost that was not measured.
- Reporting each task's start, to attribute crashes, cost 5 us per run. It now starts after two unexplained crashes.

A worker starts in about 0.3 s of CPU time, mostly class loading. A shorter class path made no difference.
