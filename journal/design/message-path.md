# The cost of a message in the node

## Problem

A campaign message took 6.9 us of server CPU time on a 32-core machine. Most of that is spent waiting for memory: a dependent cache miss takes about 300 ns on
these virtual machines, and an overlapped one 20 ns.

## Changes

| Change | Before, ns | After, ns |
|---|--:|--:|
| A group's fields for each task are adjacent. Prefetching covers them, the committed timers, the last event time and the sender's name. | 4,759 | 4,594 |
