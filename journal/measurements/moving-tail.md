# The tail while a hot mailbox moves

## Problem

On one-core machines the p99 while moving is several times its target of 100 ms. It is the slowest hop or two of a mailbox with 50,000 messages/s.

## Attribution

A temporary patch of 6270324 logged each batch, entry, log write, handler batch and step of a move on 30 machines at 110,000 messages/s.
The kernel's context-switch events gave each thread's time in bins of 20 ms. Percent of the core in one run, with steal time included in the threads' time:

| Consumer | No devices | Devices | Leader of the hot mailbox | Its sender's machine |
|---|---|---|---|---|
| Event loop | 15-23 | 15-22 | 26 | 21 |
| Network tunnels | 10-15 | 16-18 | 15 | 18 |
| Log writer and the kernel's disk threads | 8-10 | 9-11 | 9 | 10 |
| Handlers | 3-4 | 3-5 | 11 | 4 |
| Device process | | 8-16 | | 29 |
| Idle | 44-61 | 23-43 | 31 | 12 |

| Cause | Evidence |
|---|---|
| Fixed costs | At 2,000 messages/s a machine is half busy. The hot mailbox adds only about 20 points, but leaves slow machines 10 to 15% idle. |
| The sender's machine is saturated | In many hops it was under 10% idle. Its interval grew to 67 ms, so hops between machines with headroom still reached 110 to 170 ms. |
| Compilation at an arrival | V8's compiler threads took 4 to 8% of the 2 s after most first visits. In the slowest hop, C1 took 11 to 29% of the saturated source. |
| The host | Saturated machines had 6 to 16% of steal time, in stalls of about 20 ms. |
| Held batches | In the slowest hop, the timeout of one held response released all batches. The source then replicated 490 KB behind `Depart`. |
| Not collections | The median pause was 4 to 12 ms, and the slowest hop had one of 5 ms. |

The loop's profile is flat: system calls 19%, applying entries 10%, interface dispatch 6%.

## Options

- **Size limit.** CPU pressure lengthens no batch or entry beyond 128 KiB. The prototype instead exempted batches of 256 messages, and kept entries at most 20 ms apart.
- **Priority.** The JVM's compiler thread runs at nice 10.
- **Maglev only.** A worker with one core does not use TurboFan. V8's compiler threads then took at most 3% after an arrival.

The builds ran in turn on the same cold machines, with the trace, fresh seeds, and 40 s after 25 s. All runs were exact and sustained. Times are p50 / p99 in milliseconds.
The last three rows are based on 4f851f5, where a timeout also releases only the earlier held batches.

| Build | p99 while moving, first 25 s | All messages | While moving |
|---|---|---|---|
| 6270324, two runs | 516, 230 | 31 / 289, 36 / 199 | 82 / 521, 78 / 340 |
| Batching by CPU pressure | 971, 1,403, 381 | 45 / 637, 43 / 232, 32 / 244 | 217 / 921, 119 / 284, 76 / 438 |
| With the prototype of the size limit, and priority | 927, 2,443, 824 | 44 / 301, 40 / 222, 41 / 511 | 185 / 365, 108 / 354, 98 / 559 |
| Also Maglev only (chosen) | 516, 252, 456 | 38 / 291, 35 / 172, 71 / 890 | 143 / 484, 73 / 253, 318 / 1,028 |

Only Maglev's gain in the first period exceeds the noise. **No variant beat 6270324**, which had given 172 and 395 ms while moving on these machines 90 minutes earlier.
The final size limit has not run with this load, and the gains of it, the priority and the held batches were not measured apart. The machines' own floor under load was not measured.

## Wrong guesses

- We expected the cost per message to saturate the leader. Entries, packets and wake-ups of the ordinary traffic cost more.
- We chose the last row after its first two runs. Its third was the worst of all.

## Not tried

- Running JavaScript groups on sample messages before an arrival.
- Letting timer runs and commits by age join the next handler batch of a stream.

## The second reference

Three runs of 6c70584 on 30 other machines, 60 s after 60 s, were exact and not sustained.

| Handled per second | All messages | While moving |
|---|---|---|
| 76,173 | 1,010 / 70,582 | 42,566 / 70,058 |
| 69,993 | 546 / 84,541 | 71,959 / 84,935 |
| 91,498 | 465 / 60,195 | 54,919 / 60,260 |

## Deoptimization at an arrival

In the slowest hops, the destination's worker took 40 to 60 ms of every 200 instead of 15, and V8's compiler another 12 to 23. `--trace-deopt` showed that nearly every method of the
codecs was discarded with "wrong map". They serve four classes each, and the first briefcase that a node loaded or paged brought a new one.

`type-feedback.js` now runs each class once when an isolate starts. In one run each on 40 machines, deoptimizations fell from 1,733 to 1,119, and the p99 while moving from 199 to 146 ms.
The others come from branches that had not run before, also in handlers. [delegation.md](../design/delegation.md) has the change that relieves the sender's machine.
