# Handler speed

## Method

The campaign needs 4,000,000 runs a second, so the goal was 0.4 us per run. `WorkerBenchmark` drives one worker with two
groups per mailbox, Zipf traffic, five-field bodies, 1% sends and about 0.1 commits per run, and checks every committed
count. With the node's JVM flags and the `script` module's test class path:

```sh
java -Xms2g -Xmx2g io.postrider.script.WorkerBenchmark js 70000 15
```

Each row is **one JVM on a shared 32-core machine with a load average of 7 to 50**, not an alternated comparison. Ranges
are over one-second intervals after warm-up. Treat differences below 1.5x as unresolved.

## Steady state

70,000 mailboxes, four cores, G1. Each row adds one change.

| Version | ns per run | Evidence from the profile |
|---|---|---|
| Objects built key by key | 2,300-2,800, with outliers to 9,400 | |
| Objects get a learned shape at once | 900-1,350 | 23% in the handler; cache misses suspected |
| Briefcases prefetched for 128 tasks at a time | 720-1,160 | Handler 4%, prefetch 15%, building the message 57% |
| Flat bodies decoded in a Truffle node, with a string cache and deeper prefetch | 280-530, with outliers to 1,180 | Prefetch 35%, decoding and handler 27% |
| Java group | 280-350 | Prefetch 19% |

The gain of prefetching alone is within the noise, and the string cache was not measured separately. With 20,000
mailboxes and Serial GC, most intervals were at 160-250 ns, and at 1,050-1,950 ns without the Graal compiler. What
remains at 70,000 mailboxes is largely memory latency.

The Truffle node covers objects and arrays of up to 16 scalar fields, and four such layouts per definition. Graal inlines
the handler into it. Nested bodies take the path of the third row.

Loading and attaching 140,000 slots on a cold JVM took 0.4 to 1.2 s. An idle slot holds only encoded bytes and takes 120
to 160 bytes of heap.

## Warm-up

On a stock JDK the Graal compiler is itself cold Java code. One core, 20,000 mailboxes, Serial GC:

| Settings | First second, us per run | Seconds until below 0.6 us |
|---|---|---|
| Truffle's defaults | 74 | 14 |
| One tier | 131 | 13 |
| One tier, one compiler thread, fixed threshold of 20,000 | 45 | 8 |
| The same, 200,000 | 36 | 16 |
| The same, 1,000,000 | 18 | 14; 1.5 us after 4 s |
| 200,000, with Graal's own classes excluded from C2 | 14 | 12 |
| No compiler | 21 | Never; 1.4 us after 4 s |

Compiling early slows the first seconds, when HotSpot needs the core, and the interpreter is only about 1 us per run
slower. A node with fewer than four cores therefore compiles after 1,000,000 calls. A larger one compiles after 50,000,
and runs a built-in group past that threshold at start. With 6 s between start and load on four cores, the first seconds
took 3.0, 0.58 and 0.43 us per run. With load at once, reaching 0.6 us took 6 s, against 2 to 5 s for the defaults in
earlier runs under lighter background load; that comparison is unresolved. Excluding Graal from C2 needs a directives
file and showed no clear gain, so it was dropped.

Freezing the globals in JavaScript made `Array.prototype.includes`, `pop` and `push` compete with users' handlers for the
compiler, so that traversal is in Java.

Replacing one of the two groups with new code in a warm JVM cost 581 ns per run in that second, against 530 before it,
and the compilation trace showed no deoptimization.
