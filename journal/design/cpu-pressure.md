# Batches under CPU pressure

## Problem

The main job on 100 one-core machines was not sustained. Batches grew only once a client's timers were late, which happens after the core is
saturated, and the interval of log entries never exceeded 15 ms.

Percent of the core at 20,000 messages/s per machine, from `/proc`. A device process sends about 50,000 messages/s.

| | 25 machines, 6270324: with devices | Without | 100 machines, this design: with devices | Without |
|---|---|---|---|---|
| Generator thread, including the client's check and copy | 8 | | 8 | |
| Client's event loop | 17 | | 15 | |
| Node's event loop | 20 | 33 | 20 | 27 |
| Handlers | 3 | 9 | 3 | 5 |
| Network tunnels | 21 | 18 | 21 | 18 |
| Log writer and the kernel's I/O threads | 6 | 8 | 6 | 8 |
| Taken by the host (steal) | 10 | 2 | 13 | 3 |
| **Busy** | **91** | **75** | **92** | **65** |
| Packets sent/s; disk flushes/s | 1,311; 106 | 861; 168 | 1,299; 66 | 802; 134 |

The profiles are flat. From their shares, a message costs about 3 us in the device process, 6 in its leader and handlers, and 1.5 in each follower.
That is a quarter of the mean core. The rest follows packets, entries and 11,000 context switches a second. On connections with small batches,
45% of the packets are bare TCP acknowledgements.

## Design

`CpuPressure` reads the idle time of the process's CPUs at most every 150 ms. With over 0.35 idle cores it has no effect, so large machines rarely see it.
On one core its delay is 6 ms at 70% load, 34 at 80% and 120 at 100%. It replaces the lateness of timers, and does not see a container's CPU quota.

| User of the delay | Rule |
|---|---|
| A client's streams | The interval is at least the delay, rounded down to a power of two, up to 67 ms. |
| Batches under 12 KiB | An eighth of the delay apart, up to 6 ms. The largest product of size and age goes first, and none waits over 750 ms. This rule was [removed later](../measurements/stream-costs.md). |
| Log entries | The interval is at least the delay, up to 50 ms. Below 1 MB/s of messages it applies in proportion. |
| A client's answers to timers' queries | Three delays apart, up to 40 ms, [since messages wait for them](../measurements/slowest-moves.md). It was 24 delays and 360 ms, and [earlier three](../measurements/latency-floor.md). Repeating timers had made such answers about as frequent as batches. |
| A slow leader | Tolerates four more delays before it resigns. |

## Measurements

Each row is **one** run of `bench campaign --remote-devices` on cold machines with two nodes each, seed 1, and 40 s before a window of 30 or 40 s.
Times are p50 / p99 in milliseconds.

| Machines | Build | Sustained | First 40 s | Window | While moving | Resignations |
|---|---|---|---|---|---|---|
| 25 | 6270324, profiled | no | 121 / 2,171 | 88 / 4,813 | 321 / 4,203 | |
| 25 | 6270324 | yes | 103 / 982 | 78 / 2,216 | 252 / 3,072 | |
| 25 | 6270324 with C2 after 20,000 calls | no | 356 / 6,885 | 108 / 13,124 | 669 / 6,566 | |
| 25 | e17251e with the first three rules | yes | 101 / 2,390 | 90 / 829 | 213 / 1,023 | 21 |
| 25 | The same from 50% load, profiled | yes | 109 / 1,303 | 91 / 998 | 233 / 996 | 17 |
| 25 | The same from 65%, with C2 only for code that runs per message | **not exact**: late timers | | | | 63 |
| 100 | 7a42dc7 with all rules and the fix of 4f851f5 | **not exact**: late timers | | | | 40 |
| 100 | All rules, and no mailboxes beside a client (1e82c5c) | no | 172 / 15,114 | 146 / 11,928 | 2,726 / 18,416 | |

The last two rules were not measured alone.

Three runs of 4f07e54 on 100 machines, with fresh seeds and without class archives, were **not exact**. They handled about the offered rate, but
the p99 of their 10 s periods was 8 to 24 s. Two had timers over 60 s late, which fd1c6bc addresses; they were not repeated. Seed 1691941406 had false alarms of two rigs
whose devices had changed sites. The probable cause is a new channel's late first message; it was not traced.

## What remains

The host allows about 82% of a core. On 100 machines, one that led no shard was saturated by its devices (33%), its followers (21%), tunnels (24%)
and kernel threads (6%). The devices of a site with a hot mailbox take 32 to 35%. Such machines cause the tail, whatever leads where.
This is a floor of the present design, not of the hardware. Not built: keeping followers off those machines, and relays that merge the small batches of many sites.

## Failures and wrong guesses

- C2 saves a quarter of the node's loop and 40% of the device process once it has finished. It needs 9 and 4 s of CPU for that, under the first load.
  Restricting it to a few classes did not help; the other methods are then compiled twice by C1.
- Avoiding a node whose only core also runs a client lowered the machines with devices from 92 to 83%, and raised the others from 65 to 74%. Several of those saturated
  instead, and some machines with devices still led busy shards. The next commit removed it.
- We expected the delay to hold machines near 75%. Starting it at 50% load saved only 1 to 3 more points, because other machines decide most of a machine's packets.
