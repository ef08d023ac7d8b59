# The Java client's cost per message

## Problem

On a one-core machine the client has only the C1 compiler, and the sender of a hot mailbox saturates before its leader.

## Each change's own gain

`bench campaign` with 150,000 messages/s to one mailbox and 6,000 to 599 others, TLS, and the generator on one core with C1. Two profiled runs
of 10 s for each cumulative step, on a busy host. The figures are ns per message, from the samples of the method that each change affects.

| Change | Method | Before | After |
|---|---|---|---|
| `PlainValues` recognizes typical bodies in one pass, without a reader, a thread-local or a shape cache | `checkBody` | 348, 391 | 121, 122 |
| An array of channels in each segment, instead of a list | `deliverMessages` | 311, 297 | 279, 283 |
| `ReentrantLock` instead of a monitor, which C1 enters through the runtime once it has been contended | `offerMessage` | 242, 277 | 178, 154 |
| The block pool keeps a weak reference to the array that it drops. Each acknowledgement had emptied the pool, and the next batch grew it again. | `acquireBlock` | 66, 79 | 1, 1 |
| Rejected: a table instead of `numberOfTrailingZeros` for a block's size class | `deliverMessage` | 233, 208 | 225, 237 |

Validation is as strict as before: `PlainValues` can only accept, the full validator decides on everything else, and `PlainValuesTest` compares
the two on mutated values. A body with a length or count above 127 takes both paths.

## Together

The whole generator's CPU time in ns per message, which includes building the bodies. All runs were exact.

| Compiler and hot rate | Before | After | Relative to the servers' time in the same run |
|---|---|---|---|
| C1, 150,000/s, profiled | 2,134, 2,144 | 1,316, 1,339 on a quieter host | 0.42 and 0.44, then 0.32 and 0.32 |
| C1, 50,000/s, alternating | 2,041, 2,745, 2,556 | 2,297, 2,334, 2,182 | 0.28 to 0.29, then 0.24 to 0.25 |
| C2, 150,000/s, alternating | 1,246, 1,296 | 1,320, 1,154 | 0.37 and 0.38, then 0.36 and 0.34 |

In the last row, the median latency fell from 43 and 59 ms to 17 and 16, and the p99 from 78 and 85 to 35 and 30. The suspect, not confirmed,
is that the generator's core no longer came under the [pressure](../design/cpu-pressure.md) that lengthens batches.

## Wrong guesses

- The first profile gave `getClassIndex` 3% and `Arrays.copyOf` 1.5%. In C1 code, samples of a cache miss or a stub land in a neighbouring inlined method.
- The hand-off between threads is not the largest part. Its copy and delivery take about 180 ns, without the lock.

Many producer threads on one client were not timed with the new lock.
