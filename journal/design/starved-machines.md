# Starved machines

## Problem

The p99 while moving is decided by [a few episodes](../measurements/time-budget-divisible-load.md). The question for the cluster: of which kinds are they, and which can software remove?
A temporary patch logged each request, entry, batch of handlers and step of a move. A sampler logged each machine's threads and steal time every 25 or 50 ms, and took about one point of its core.
All runs were exact and sustained, with one-core machines at the density of 500 and three hot mailboxes. Times are in milliseconds, and pairs are p50 / p99.

| Run | Build | Machines | Busy; steal | All messages | While moving |
|---|---|---|---|---|---|
| A: 50 s after 30, with two power losses | 6767f4f6 | 100 | 42.2; 4.5 | 24 / 177 | 34 / 314 |
| B: 75 s after 45, with two power losses | With the first four changes below | 495 | 42.6; 3.0 | 23 / 106 | 38 / **960** |
| C: 110 s after 20, with a program that took 20% of some leaders' cores | With all, at four rates of moves | 100 | 43.7; 4.2 | 24 / 104 | 34 / 139 |

Each run had other machines, so **the rows do not measure a gain.** [The runs at each site's load](../measurements/site-load-runs.md) have one pair on the same machines.

## Kinds of episode

| Kind | Evidence | Change |
|---|---|---|
| The host starves a leader | In A, a quarter of the machines had 30 to 60% of steal time for a while, mostly 10 to 30 s. A leader's outputs then took 120 to 400, and it needed 8 to 12 s to decide on moves. Such leaders caused three quarters of the hot moves' messages above 100. | Steal time of 25% over two samples counts at once, for the balancer and for the choice of a destination. |
| | The first round found no gain, because the steal time had only begun. The next was 8 s later. | A round without a plan repeats when the demand has risen by 10 points. |
| | From the code: steal time that left with the mailboxes made the machine count as up to 2.5 times slower for ten minutes. | Slowness is measured only below 10% of steal time. |
| A restarted machine gets its shard while it compiles | In A it was 100% busy from before the transfer until 10 s after it, with latencies up to 945. One without a busy shard was below 35% about 15 s after its start. | A busy shard waits up to 20 s until a one-core machine is within 70%. In B the highest latencies around two returns were 164 and 202. |
| The balancer's own moves | B had 66 rounds that moved a whole shard's mailboxes, in 3.1 s at the median. The destination was 88% busy meanwhile. The site's third-highest latency per second was 95 before, and then 219, 166, 122 and 90. | On one core they start at 160 per second, unless the shard's own work fills it. |
| A move from a saturated source | In B, two rigs of about 40,000 messages/s had 41,800 and 19,800 messages above 100. Each move waited for three serial entries of 100 to 250: its request, its runs' commits, and `Depart`. The source also ran handlers after it had proposed `Depart`. | If entries take 40, the source refuses a costly mailbox's messages from the request on. It neither awaits nor starts short runs, and the reservation awaits no connection. |
| The same, where entries are fast | Four such moves in B had 143 to 176, of which 43 to 66 were the wait for the reservation. The source could have served the mailbox meanwhile. | The source accepts messages until it has the reservation. |
| The host starves a hot mailbox's sender | In C one sender had 36 to 64% of steal time. Its moves had 86% of the hot moves' messages above 100. | None. It leads nothing, and the [hosts' floor](../measurements/host-floor.md) applies. |
| A site has more traffic than its machines can take | In B the worst source led its site and a rig of 40,000 messages/s, and was 2 s behind before the move. Its site's other machines were 63 and 73% busy. | None |
| A message of 1 MiB precedes the departure | One move in C, with 443 | None |

The two changes for saturated sources were not measured alone. C had no move from a source with slow entries, so only simulated tests cover that path.
Of the seconds in which a machine had 30% of steal time, it led a site's traffic in 29% in A, and in 11% in C.

## When steal time counts

Each rule was applied to the samples of A's 100 machines. A trigger is useless if under two of the next 15 s have 25% of steal time.

| Rule | Triggers | Useless | Starved seconds that moves could avoid |
|---|--:|--:|--:|
| Two samples above 15% | 77 | 39 | 309 |
| Two samples above 20% | 54 | 21 | 280 |
| One sample above 25% | 54 | 20 | 290 |
| **The mean of two above 25%** | 45 | 14 | 269 |

## The rate of the balancer's moves

In C each rate ran at a quarter of the sites. The table has rounds whose source had no devices and two neighbors. It counts the site's pages of outputs in the next 18 s, as median and highest.

| Moves per second | Rounds | Duration in seconds | Pages above 60 | Above 100 | Highest latency |
|---|--:|--:|---|---|---|
| Unlimited, 32 at a time | 4 | 2.1 to 2.6 | 46; 55 | 7; 19 | 182; 493 |
| 240 | 7 | 4 | 24; 64 | 8; 10 | 154; 362 |
| 120 | 8 | 8 | 42; 202 | 7; 38 | 166; 253 |
| 60 | 7 | 16 | 37; 105 | 5; 31 | 141; 382 |

**No rate is clearly best here.** A low one prolongs the stay on a starved source. At full size the unlimited moves reached only about 300 per second, and a destination accepts 2.5 times as many
connections, so we chose 160. That choice was not measured.

## Costs

- A move to a named one-core machine waits with its busy shard, which is up to 20 s longer while that machine stays above 70%. Machines with several cores are unaffected.
- About a third of the triggers are for steal time that ends before the moves do. On hosts with 8 to 12% of steal time, 32 sites had 13 to 27 rounds a minute. Whether those gain more than they cost was not measured.

## Not built

- **Passing a starved leader's shard on.** One transfer costs less than 1,000 moves of about a millisecond on each side. But the old leader then has no shard, [as before](divisible-load.md).
- **Keeping hot mailboxes out of a site that has lost a machine.** The caller has named that site. In B its survivor was 70 to 90% busy as the leader, with latencies of 100 to 180 for 25 s.
- **A shorter failover at full size.** The two power losses in B caused 1,310 and 1,990. The callers' handshakes and pings saturated a follower before the election, and the new leader's first batches of handlers took up to 220.
- **Priority for a move's frames.** The waits were for entries, which apply in the order of the log.

## Wrong guesses

- We expected pauses of the collector and snapshots among the kinds. Neither explained any of the episodes that we read.
- We expected a crash to load the whole cluster with requests for the topology. Their rate did not change.
