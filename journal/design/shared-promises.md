# Promises that leaders pass on

## Problem

A mailbox with timers needs a recent [promise](logical-time.md) from each open channel. When a rig's devices change sites, the old client's channel stays open, so its shard asked that client
up to four times per tolerance for the rest of the run. On 120 VMs those queries rose from 12 to 43 per site and second within 80 s. After a night, each of 400 shards would ask each of 400 clients.

## Options

| Option | Verdict |
|---|---|
| A client retires an idle channel, and opens it again with its next message | No cost, but a wrong verdict: a console that cancels a timer during a fault is no longer awaited. |
| A lease, which promises a future time | The same, because the application may send at any time. |
| A dormant input holds the limit only at the next due time | It hides a silence after that input's first message, and each period still costs a query per idle channel. |
| A tree of hubs that collects all promises | Exact, but a new topology whose hubs get over 100 requests a second. |
| **Leaders pass promises on with the answers that they exchange anyway** | Chosen. It is exact, and has no new request, timer or role. |

An exact answer needs some message from each client in each tolerance, because a partition can hide its next send. That message need not be addressed to each shard.

## Design

Each batch also carries a `SharedPromise` for all streams of its client, renewed every 50 ms. A stream that is over 100 ms behind is listed as an exception, so one lost shard does not stop the others' promises.
A leader keeps them for 1 s. It adds all of them to at most one answer in 50 ms for each asking shard, with bounds for their ages.

- A promise without exceptions also covers a mailbox that has just arrived, which needed a query for each channel.
- A promise whose age contradicts the channel's offset is not used. The query that follows aligns the clocks, so a relayed time never changes a clock.
- A mailbox asks nobody until a promise is half a tolerance old. Until 250 ms before the limit ends, its shard then asks one client at a time. The direct query remains the fallback.

## Wrong guess

We expected the relayed promises alone to remove most queries. They removed none: a mailbox asked all its idle clients at once, so their promises also aged together.
With one query at a time, `SharedPromiseTest` has 5.5 queries per shard and second with 8 idle clients and 5.2 with 40, against 12 and 60.
