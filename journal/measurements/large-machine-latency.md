# Latency of the campaign with timers on one large machine

## Problem

The target is a p99 of 20 ms, and 30 ms while moving. With watchdogs it was 80 to 135 ms, against 35 to 40 ms without them.

## Evidence

Each row is **one** run of 15 s after 22 s at 2,000,000 messages/s on 32 cores, with commit b32c6a1 and a sender interval of at most 4 ms.
Collections are those of three nodes in 13 s. Without timers there are also no heartbeats, which visit every mailbox within 2 s.

| Load | p50 / p99, ms | Cores of the nodes | Of which card refinement | Collections | Steal time, cores |
|---|---|---|---|---|---|
| With timers | 58 / 135 | 16.0 | 0.93 | 193 of 15 ms | 0.4 |
| Without | 14 / 52 | 12.0 | 0.07 | 86 of 8 ms | 0.3 |

## Timers change in place

Each commit replaced a timer object on three replicas, and a tree node on the leader. Those objects were promoted, and their stores dirtied cards.
Committed timers are now mutable, and the leader keeps a group's first four outside the sorted set.

With that (25d275a), half the load on 20 cores needed 0.09 cores for refinement and 85 collections of 6 ms. No run of the same size preceded
the change, so its own gain in latency is **not measured**.

## Pacing

One run each with 25d275a at half the load on 20 shared cores, with two loops per node, which keeps the load per loop.

| Longest sender interval, ms | Entries apart, % of their duration | p50 / p99 | Moving p99 | Busiest loop, % | Cores of the nodes |
|---|---|---|---|---|---|
| 17 (default) | 150 (default) | 54 / 114 | 148 | 77 | 7.6 |
| 4 | 50 | 25 / 85 | 143 | 92 | 9.5 |
| 2 | 0 | 24 / 108 | 139 | 95 | 10.0 |
| 4, without predicted messages | 50 | 40 / 111 | 196 | 90 | 8.9 |

Shorter intervals halve the median, but cost a quarter more CPU and leave the moving p99 as it is, so the defaults stay.

## What remains

A loop needs 4.4 us per message. In its profile, applying entries takes 43%, planning tasks 20% and completing them 12%. No method exceeds 6%, and the
largest are loads that miss the cache. That is not a floor: a commit of each group after every heartbeat is avoidable work, but a longer commit age
would lengthen a failover. It was not tried.

## Failures

- Twelve further runs at the full load had 1.1 to 12.6 cores of steal time, and p99s from 0.3 to 16 s. Two more, with over 10 cores of it, reported
  no latency, and their output was not kept.
- Among those were ZGC and Shenandoah, which did not keep up with 2.2 to 9.1 cores of steal time. Those runs decide nothing.
- Six or seven loops per node waited four cores' worth of time for a CPU, against under one with four loops.
