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

## Wrong guesses

- The first profile gave `getClassIndex` 3% and `Arrays.copyOf` 1.5%. In C1 code, samples of a cache miss or a stub land in a neighbouring inlined method.
- The hand-off between threads is not the largest part. Its copy and delivery take about 180 ns, without the lock.

Many producer threads on one client were not timed with the new lock.
