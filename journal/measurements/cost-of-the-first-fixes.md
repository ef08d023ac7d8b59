# What the first fixes after 0.7.0 cost, and what the checks found

## Campaign

`bin/postrider bench campaign --warm-up-seconds 25 --duration-seconds 15 --seed 71` on 32 cores, alternating with 501ad1a6. Each cell lists the runs in their order. All twelve were exact.

| Build | p50, ms | p99, ms | p99 while moving, ms | Messages per CPU second, thousands | Wait for the host's CPUs, s |
|---|---|---|---|---|---|
| 501ad1a6 | 28, 27, 25 | 75, 69, 65 | 95, 82, 73 | 157, 168, 158 | 1, 0, 1 |
| ed6fbca4 | 35, 33, 45 | 97, 77, 103 | 112, 95, 118 | 150, 157, 152 | 5, 3, 3 |
| 501ad1a6, busy host | 37, 48, 33 | 108, 148, 76 | 176, 204, 130 | 155, 143, 161 | 30, 46, 10 |
| 028c78e1, busy host | 36, 39, 37 | 97, 99, **2,763** | 112, 107, **3,906** | 155, 147, 138 | 14, 37, 39 |

On the quiet host, the fixes up to ed6fbca4 were slower in every run, with 4% more CPU time per message. That is not traced.
The third run of 028c78e1 was **not sustained**: it handled 1,856,306 of 2,000,000 messages/s. It may be the known collapse on a starved host, but 0.7.0 survived a longer wait, and it is not traced.

Sinks with their new HTTP client, the agent and `bench peer` were not measured.

## Verdicts

`bin/simulate --verdicts` is the [oracle](../../docs/testing.md#verdicts) that the timers lacked.

| Build | Seeds | Failed | Unmarked wrong verdicts |
|---|---|---|---|
| The timers of 0.7.0 | 1,500 | 625 | 8 missed alarms; 251 late messages or alarms and 366 needless marks may hide more |
| 5c6d70ef | 1,200 | 55 | 1 false and 7 missed alarms |
| 43bd685a | 1,200 | 43 | 5 missed alarms |
| 58491f7a | 400 | 17 | 2 missed alarms |

Nearly all other failures are a needless `'blockedClient'` after an outage. The missed alarms need a buffered device with skewed clocks (N401), or a relocation beside a power loss or a partition; they are not traced.

The first version of the oracle was wrong in three ways. A restarted node must observe a dead client's silence again, supplied times are on the wall clock's scale, and a crash at the end excused no earlier silence. It has no cycles, suspended relays, sites or agents yet.

## Random seeds and faults

At 9b1e2949, `bin/simulate --seed 92000000 --count 6000` passes 5,997 seeds. The three others are not traced: 92003563 has a missed alarm, 92005040 fails another check of a timer, and in 92004261 the exclusive readers do not drain a mailbox.
Two runs of `bench faults` for 90 s, with 17 and 15 faults, kept all five promises.

## Attacks on the fixes

Six testers (models) attacked the fixes for about 30 minutes each, and found 37 bugs, of which 24 were regressions. No tester has attacked the repairs of those.
