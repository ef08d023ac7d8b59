# The hand-off to the JavaScript worker

## Problem

On a lightly loaded one-core machine, the worker took 2.2% of the core for 50 batches a second, and its handlers a twentieth of that. Each batch woke the
watchdog twice: at its start, and for a tick 8 ms later, when it had long ended.

## Decision

The watchdog polls every 32 ms while requests are short. It ticks every 8 ms once it finds one running, for 250 ms after a long one, and for
probes and long-run lanes. A poll's sample of the handlers' time counts four times, and its share of a time slice once.

**Cost.** The first runaway run after short batches is preempted up to 24 ms later. The following ones are not.

| Option | Why not |
|---|---|
| A timer of the kernel, armed by each request | It needs a foreign function call, whose linker would lengthen each worker's start, and two system calls per batch. |
| The node's loop reports an overdue batch | Short batches would give no samples of the handlers' time, so the poll would remain. |

The call into V8 now passes its sizes in the control block, because Javet allocates and releases an object for each value.

## Result

Two builds ran at the same time on the same three cores, with 2,000 messages/s per node and fixed pacing; one run.

| Each worker | Before | After |
|---|--:|--:|
| Share of the core | 2.2% | 1.8 to 1.9% |
| Context switches per second | 302 to 306 | 198 to 202 |

The remaining switches are three per batch in the isolate's thread, and 32 polls.

`bench isolation` ran with both intervals at the same time on four saturated cores, once. With polls and without, the p99 was 182 and 174 ms beside one slow group, 129 and 128 beside one looping group, and 127 and 114 beside
one allocating group. Beside 300 of each it was 251 and 333, 481 and 344, and 3,025 and 2,832.
