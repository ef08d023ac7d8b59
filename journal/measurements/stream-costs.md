# What pages, entries and small batches cost

## Question

On one-core machines with packed shards, how many points of CPU do [pushed outputs](../design/pushed-outputs.md) and [one entry per batch](../design/one-entry-per-batch.md) save?
What does a small batch cost beyond its packets, and does batching by CPU pressure help or harm, also under overload? Loopback has neither the cost of packets nor their round trips.
