# Starved machines

## Problem

The p99 while moving is decided by [a few episodes](../measurements/time-budget-divisible-load.md). The question for the cluster: of which kinds are they, and which can software remove?
A temporary patch logged each request, entry, batch of handlers and step of a move, and a sampler logged each machine's threads and steal time every 25 or 50 ms.
It took about one point of each core. Times are in milliseconds.
