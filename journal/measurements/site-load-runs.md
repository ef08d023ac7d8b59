# Six runs at each site's load

The question for the cluster: does the build meet the targets at the densities of 1,000 and 500 machines?

**It does not. The p99 while moving was 228 to 743 ms against 100, and that of all messages 89 to 494 against 60.** All runs were exact and sustained. The set-up plus the last verdict met its 6 s.

## Method

`bench campaign --remote-devices` ran on the same 80 one-core machines in 32 sites, with two nodes each, in the order of the table. Each run had one hot mailbox and `--moves-per-minute 800`, and measured 60 s after 30 s.
The runs at 346,000 messages/s had 32,000 mailboxes, and cut the power of a site's only machine without devices for 10 s. Those at 210,000 had 16,000 and no fault.
The build is c07cd956, except in the second row, whose devices also lack the hand-over at a relocation. Pairs are p50 / p99 in milliseconds.

| Messages/s | Seed | Busy; of that, steal | All messages | While moving | Its p99 for ordinary mailboxes | First 30 s: p99 of all; while moving | A move | Set-up plus last verdict, s | Rounds of balancing; elections |
|---|---|---|---|---|--:|---|---|--:|---|
| 346,000 | 300172 | 42.7; 5.4 | 23 / 89 | 39 / **234** | 129 | 175; 468 | 42 / 185 | 3.6 | 10; 6 |
| 346,000 with 6767f4f6 | 300172 | 41.9; 5.7 | 23 / 102 | 42 / 288 | 209 | 194; 188 | 44 / 270 | 4.3 | 6; 4 |
| 346,000 | 511089 | 46.7; 7.6 | 26 / 382 | 132 / **537** | 421 | 263; 380 | 54 / 294 | 5.7 | 18; 7 |
| 346,000 | 860411 | 47.6; 7.7 | 26 / 162 | 47 / **298** | 219 | 276; 239 | 53 / 320 | 4.5 | 27; 4 |
| 210,000 | 275739 | 41.2; 8.9 | 25 / 188 | 68 / **228** | 129 | 310; 333 | 48 / 240 | 5.6 | 18; 0 |
| 210,000 | 366514 | 42.6; 10.5 | 26 / 291 | 131 / **504** | 214 | 300; 450 | 52 / 290 | 5.0 | 15; 0 |
| 210,000 | 187686 | 44.7; 12.2 | 28 / 494 | 133 / **743** | 262 | 611; 816 | 57 / 296 | 5.0 | 13; 0 |

At 210,000 the mean load missed its target of 35%. Without steal time it was 32%.

## Why

The steal time rose from run to run, and **from the third run on the host starved the hot mailbox's only sender.** In the three moves with the most slow messages of each of those runs, its machine had 19 to 67% of steal time,
and over 45% in eleven of the fifteen. That machine has a quarter of all messages at 210,000, so it decides both p99s. No placement helps, because the sender cannot move.
[A program without Postrider](host-floor.md) has a p99 of 78 to 121 ms on chains with 30% of steal time, with batches of 1 KiB. This sender also needs about 40% of a core, which such a host does not give it.

The first run's sender had little steal time, and its p99 was 234. One move of 343 ms had 10,300 of the slow messages, with no machine above 60%. That run had no trace, so the cause is unknown.

## The comparison

The first two rows are the only pair on the same machines, and the builds differ in more than [the changes for starved machines](../design/starved-machines.md). One pair cannot rank them.
The crashed site's highest latency was 551 at the failover, against 1,348 at the return of the shard. The newer build had more rounds of balancing, and a worse first 30 s while moving.

In the run of 860411, the crashed site reached 1,291 ms two seconds after its restarted machine had got a shard while 100% busy. Its other machine had 37% of steal time then.
The wait for headroom should prevent this if that shard was the busy one; the logs were not kept.
