# The JavaScript path of a message

## Problem

A hot mailbox's leader spent more than half of its time per message in the worker, and the two handlers were a tenth of that. A third was
the size bound after each run ([K19](../bugs/k19-transient-briefcase-size.md)), and another third was decoding each body once per group.

## The size bound

A commit can follow any run, so the limit must hold after each, or commit timing decides the verdict.

| Option | Result |
|---|---|
| Check at fixed offsets, and let the commits in between exceed the limit | Rejected. Such a commit meets the heap's limit instead, so timing decides again. |
| Bound the growth by the bytes that a run allocates | Rejected. `new Array(1e9)`, `'x'.repeat(3e8)` and many references to one string allocate almost nothing. |
| Prove from the source text that a handler cannot grow its briefcase | Rejected. `digests[slot] = 0` can, and most handlers have such a statement. |
| **Compile the bound for the briefcases' usual layout** | Chosen. The promise is unchanged. |

The briefcases of one code nearly always have the same keys. The size of such a briefcase is a constant plus the lengths of its strings and arrays. Compiled
code verifies the layout by the number of keys and the types of the fields, most of which V8 folds into one check of the hidden class. Any other
briefcase takes the traversal, and a code adopts a new layout after 32, 64, 128 and so on misses.

## Bodies

- A reader compares the keys of a body with those of the previous one as constants, instead of hashing them and looking up its shape twice. It reads short strings inline.
- Primitive values are immutable, so groups can share them without any analysis of their code. A task copies each body for the next task of the same
  records before its own handler sees it. A body with an object among its values is decoded for each group.
  Freezing a shared body was rejected, because a handler may change its body or keep it in its briefcase.

## Results

The campaign's two groups ran on batches of 850 messages of one mailbox, in a worker on one core (Maglev only), with 1% sends. These are ns of the worker
process's CPU time per message: the median of 6 to 14 intervals of one run each, on a host so busy that the unchanged build took 1,760 to 2,311 ns, against 1,200 in its profile.
Each row adds one change.

| Change | Senders | Before | After |
|---|--:|--:|--:|
| The compiled bound | 4 | 2,228 | 1,292 |
| That, and the compiled check of the keys | 100 | 1,881 | 1,070 |
| Shared bodies | 100 | 1,070 | 714 to 787 |
| All, at the same time on two cores | 100 | 1,760 | 785 |

With 100 senders, the second group's briefcase has more than 16 values and is not checked.

The handlers are now a quarter of the profile. The rest is flat: the loop and the message object 13%, reading the body 12%, its two strings 9%, the checks after a run 12%,
calls 5%, and the hand-off and V8's collections 15%. The disassembly shows straight-line code with Maglev's checks of bounds and hidden classes.

**TurboFan** gave 628 instead of 785 ns in the same run, and 2,084 instead of 1,465 in the first half second. It stays off on one core, where that
half second is when a mailbox arrives.

Two builds on one core at the same time gave no clear gain for a young generation of 1 MiB (774 against 814 ns), or for Maglev's inlining depth or size alone. Both together gave
7%, and were not kept, because each deoptimization would then discard more code.

## Deoptimizations when a hot mailbox arrives

`--log-deopt` showed that a worker's first hot mailbox discarded 14 compiled functions at once, and 6 more when a group's briefcase became paged. The first result above 16 KiB discarded 23 to 28, because
V8 had taken the output buffer for a constant. `type-feedback.js` now takes these paths before anything is compiled: maps, long arrays in the size check, partial pages and a growing buffer.
In the same run, the arrival then discarded 5 functions, and the paged briefcase 1. Most of those are handlers and readers that meet a new type. The effect on latency was not resolved on one host.

## In a cluster

Three one-core nodes with TLS and fixed pacing had 6,000 messages/s and one mailbox with 50,000. Release 0.6.0 and that release with the compiled bound, the
readers and the [store's write buffer](hot-message-copies.md) ran at the same time on the same cores, three times. All runs were exact. These are percent of a core:

| | 0.6.0 | Changed |
|---|---|---|
| The hot leader's worker | 12.0, 12.2, 12.0 | 7.1, 7.0, 7.0 |
| Another worker | 2.8 | 2.6 |
| The hot leader's loop | 15.3, 15.6, 16.3 | 14.8, 15.0, 15.2 |
| p99, ms | 83, 37, 34 | 82, 51, 49 |

So a hot message costs its worker about 890 instead of 1,860 ns, and the leader's two threads take 21% less. No core was saturated, and the p99 did not improve.
