# Commits by replay work (rejected twice)

## Problem

Almost every group of the campaign commits once in 2 s, most of them after a few runs. An age limit of 10 s for all groups had saved 10% of the
servers' CPU time in release 0.6.0, but it [doubles the delay after a crash](failover-time.md#bounds-for-the-deferred-commit).

## The first design (rejected)

The commit "Postpone the commits of groups with few runs" has the code and its tests, and the next one removes them.

At its age limit, a group with at most 16 uncommitted runs gets another 2 s, up to 6 s in total. The shard's work since the oldest such run must stay within
300,000 runs, 250 ms of handler time and 24 MiB of messages, so a shard at peak load commits as before. Nothing is postponed on a quiet shard, or during checkpoints
and handovers. Neither is a run that sets a timer outside logical time, because `TimerStarts` assumes that it is at most 2 s old.

## Results

`bench campaign` with 6,000 mailboxes and 60,000 messages/s on three one-core nodes with C1, TLS and fixed pacing. All runs were exact. The host's speed varied by more
than the gain, so the third row divides by the generator's CPU time, whose code was the same. Three more pairs, beside a test suite on the same cores, gave -11%, +6% and -1%.

| Four alternating pairs of 18 s | By age | By replay work |
|---|---|---|
| Commits per message | 0.102 to 0.108 | 0.050 to 0.064; 0.105 in one last interval |
| Servers' CPU time per message, us | 14.0, 14.1, 13.0, 12.1 | 12.6, 13.9, 13.8, 13.7 |
| The same, relative to the generator | 5.18, 5.21, 5.31, 5.22 | 5.13, 5.06, 5.12, 5.06 |
| Commits, stored codecs and compaction in the nodes' profile, one run | 11.0% | 10.0% |

`bench failover --faults kill,kill,kill` with the same sizes, two alternating runs each on a busy host. Higher loads were not run.

| ms | By age | By replay work |
|---|---|---|
| Acknowledgements resume | 66, 76, 109, 80, 173, 75 | 90, 98, 120, 109, 114, 119 |
| Highest output latency | 290, 106, 192, 182, 257, 170 | 169, 109, 209, 188, 177, 273 |

## Why it was rejected

The age limit stayed. The gain is 2 to 3%, and the median outage rose from 78 to 111 ms, against a target of 100. Six kills do not prove that rise, but the gain does not
justify the risk or six more settings. It would be smaller still on 499 machines, where a shard has a fifth of these groups.

The wrong guess was that a commit's cost is fixed. With 45% fewer commits, `CommitApplier` fell only from 4.5 to 3.9% of the profile. The suspects, not confirmed, are the release of each message
and the commits with effects, which both remain. Pages also lived long enough to be compacted, which raised `Inbox.compact` from 0.2 to 0.45%.

## The second design (rejected)

Commit `6c060157` has the code and its tests.

With C2 and a large shard, commits are a larger share. An age of 12 s for all groups took 7,161 ns per message against 8,204, in one simultaneous pair with 10,000 groups per shard.

Nearly all groups of such a shard have an uncommitted run at any time, so its successor loads them all whatever the age. The wrong guess was that a few more runs add little to that.
`PostponementRule` gives a commit up to three more periods if it has at most 24 runs, which at the shard's mean take at most 32 us. It does so only on a shard with
8,192 uncommitted groups and spare memory for pages, and not during checkpoints or handovers. A timer that counts from its run prevents it.
Pages are compacted after four sweeps instead of two, unless their memory is scarce.

| Two alternating runs of three kills, with the sizes above and a threshold of 2,048 groups | By age | Postponed |
|---|---|---|
| Acknowledgements resume, ms | 142, 111, 102, 107, 117, 123 | 123, 116, 144, 136, 119, 131 |
| Highest output latency, ms | 181, 153, 160, 157, 166, 148 | 187, 188, 245, 198, 176, 295 |

So the first trial's suspicion was right: on one core, a failover takes about 13 ms longer, and its outputs 35 ms. That is why the threshold is 8,192, twice the groups of a shard when the main job runs on 100 machines.

**It costs memory.** One uncommitted message keeps its page, so the peak resident memory of the campaign on 32 cores rose from 13 to 17 GiB.
After the removal, it was 14.6 GiB in a run that sustained its rate, and 16.8 and 18.4 GiB in two that did not.

On that machine, in three alternating runs of `bench failover --faults kill --rate 2000000 --warm-up-seconds 20 --duration-seconds 8`, all exact:

| ms | `47bc3f33` | `5d3b05c0`, with the postponement |
|---|---|---|
| Acknowledgements resume | 376, 423, 332 | 688, 690, 879 |
| Highest output latency | 897, 1,302, 959 | 2,643, 2,021, 2,570 |

**The postponement was removed**, because a failover matters more than at most 13% of the CPU time. The two commits differ in much else, and
**[a measurement after the removal](message-cost.md#without-postponed-commits) did not confirm it as the cause.** On a contended host, acknowledgements resumed after 657 ms in the one run
of three that finished, against 560 and 681 ms for 0.6.0. The highest output latency was 11,520 ms against 2,204 and 2,221, so a slower recovery also occurs without the postponement.

[The comparison was unequal](../bugs/overload-collapse.md#wrong-guesses): only the later commits had watchdogs in this benchmark. The postponement stays removed, because the lowest
CPU time per message is the same without it, and it needs more memory.

A design that could keep both would log the offset up to which runs had no effect, and repeat those runs only when their group is next needed.

## What else the first profile showed

No method has over 2.2% of these nodes' time. C1's calls through interfaces take 4.2%, spread over dozens of callers, and its allocation of capturing lambdas
through `Unsafe.allocateInstance` takes 2.5%. LZ4 takes 2.5%, and 6.4% with a mailbox of 150,000 messages/s.
