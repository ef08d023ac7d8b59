# Overload fed on itself

On a contended 32-core host, the campaign of `df5aae54` had a p99 of 1 to 17 s, against 0.1 to 0.8 s for release 0.6.0 (`47bc3f33`), and a kill at peak load
[seemed to take far longer](../design/message-cost.md#without-postponed-commits). The workers' CPU time per message had fallen by half. All runs below were exact.

## Wrong guesses

| Guess | Measurement |
|---|---|
| The removal of postponed commits, or the fair queue | On a quiet host, `6767f4f6` had a p99 of 73 ms against 128. With both builds overloaded and the queue disabled, the difference remained. |
| Pauses of the host | Each node and worker was stopped for a quarter of the time, 30 ms on average. The p99 was 496 ms, and 517 without the queue. 0.6.0 had 8,618, but its host was three times as busy. |
| A slower failover | **The comparison was unequal.** `bench failover` has had watchdogs only since 0.6.0. See the next table. |

| A kill at 2,000,000 messages/s, ms | 0.6.0 | Before the fix |
|---|---|---|
| Without watchdogs: acknowledgements resume; highest latency | 472; 1,281 | 515; 1,705 |
| With them, added to the benchmark of 0.6.0 | 610; 3,771 and 465; 5,793 | 475; 3,802 and 556; 2,963 |

## Cause

The difference appeared in every run that offered more than the nodes could handle. Logical time then made each message more expensive:

1. A blocked sending thread gives the next message of **every** channel a block, which the mailbox logs as a postponement of its timers. A postponement ended
   a task. A mailbox with 100 senders needed up to 100 batches of its worker for each wait, and a shard had about 15 a second. That starved the handlers.
2. A block also ended the channel's turn in the client, so a busy channel sent only the messages up to its next block in each round.
3. The senders' promises lagged by seconds, so every timer was overdue. The leaders examined up to 260,000 groups a second in vain, and queried the clients for each.
4. Each replica searched the blocks twice per run, and sorted staged messages, through composed comparators.

## Fix

A task spans postponements: the worker counts each as a run without a handler, and `TaskEffects` applies it between the effects of its neighbours. A turn spans blocks.
A failed attempt to propose a tick occupies `TickWindow` until the proposed entries have applied, so a slow log paces the attempts. The comparisons are written out.

A batch that loads groups no longer starts the estimates of the fair queue. After a failover, they had put busy mailboxes into that queue, and their senders
were refused. Requiring 10 us per run of the queued code did not prevent that.

Three one-core nodes were offered the campaign with 56,000 mailboxes, on a host whose speed varied by a third. Each figure is one run.

| Build | Offered | Handled | Server CPU time per message, ns | The same, relative to the generator | p50 / p99, s |
|---|--:|--:|--:|--:|---|
| 0.6.0 | 560,000 | | 6,508 | 4.2 | 3.0 / 11.0 |
| Before | 560,000 | | 9,530 | 5.7 | 12.3 / 18.3 |
| With the remedies for 3 and 4 | 560,000 | | 8,353 | 4.9 | 14.6 / 18.2 |
| With all | 560,000 | Sustained | 5,160 | 4.1 | 0.1 / 0.6 |
| 0.6.0 | 660,000 | 526,000 | 5,546 | 5.2 | 7.4 / 12.1 |
| Before | 660,000 | 395,000 | 7,397 | 5.9 | 12.3 / 16.2 |
| With all | 660,000 | 565,000 | 4,707 | 3.9 | 5.1 / 9.5 |
| 0.6.0 | 760,000 | | 6,207 | 4.8 | 13.6 / 16.5 |
| With all | 760,000 | | 6,408 | 4.4 | 11.7 / 15.0 |

The rows after "Before" also include `4e749045` and `d0749dc6`, which spare other tasks and queries.

The whole campaign load with `--server-cpus 0-9 --generator-cpus 10-31` overloads ten cores of a quiet host. Each pair is one run, on its own machine.

| Build | Server CPU time per message, ns | p50 / p99, s | 0.6.0 |
|---|--:|---|---|
| Before | 6,620 | 9.2 / 19.6 | 4,892; 2.3 / 8.3 |
| `bb76b5cf` | 4,281 | 4.1 / 9.2 | 6,025; 7.7 / 17.8 |

0.6.0 varied as much between these runs as the builds differ, so they show only that the gap has closed. **A host that withholds enough CPU time still
delays both by seconds**: see [the release's runs](../design/message-cost.md#release-070).

`BlockedSenderTest` fails with a task per block, and `FairnessTest` counts
19,500 queries without the pacing. No test fails without the longer turns or the rule for loads.
