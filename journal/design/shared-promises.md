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

Each batch also carries a `SharedPromise` for all streams of its client, renewed every 25 ms. A stream that is over 50 ms behind is listed as an exception, so one lost shard does not stop the others' promises.
A leader keeps them for 1 s, and adds them to an answer with bounds for their ages.

- A promise without exceptions also covers a mailbox that has just arrived, which needed a query for each channel.
- A promise whose age contradicts the channel's offset is not used. The query that follows aligns the clocks, so a relayed time never changes a clock.
- A shard asks one idle client at a time: every quarter of the tolerance, and every 20 ms once a promise is half a tolerance old. Shortly before the limit ends, it asks all that are still behind.

Two kinds of [blocked time](blocked-senders.md) also voided a client's promises for all its channels, so that each needed a query of its own. Neither can affect an idle channel.

| Block | Now |
|---|---|
| Any acknowledgement that took over 100 ms | It concerns only its own stream, and no channel for which the client has answered that it has nothing to deliver. |
| A slow call of a thread that has never sent, such as a move | It is ignored. |

## Gain

[On 150 VMs](../measurements/census.md), a leader's queries fell from 69 to 15 a second, and its load by 5 points. **Most of that came from the blocks**; the relayed promises took the queries from 24 to 15.
Their purpose is the long run, which only the simulator has shown. The table has queries per shard and second at a tolerance of 400 ms. No message was staged.

| Shards; idle clients of each | Without relayed promises | With them |
|---|--:|--:|
| 4; 8 | 28 | 12 |
| 4; 40 | 143 | 14 |
| 12; 12 | Not run | 30 |
| 12; 48 | Not run | 40 |

Each client streams to only one shard there. The cost with 400 clients is not measured. Each idle channel also still costs its mailbox a step in each scan of its inputs, until it expires after 7 days.

## Wrong guesses

- We expected the relayed promises alone to remove most queries. In the simulator they removed none: a mailbox asked all its idle clients at once, so their promises also aged together.
- On VMs they then removed only a fifth. A count of the queries' reasons showed that nearly all followed a block.
- A fixed 250 ms were first reserved for the direct query, which left no time at the campaign's tolerance of 400 ms. The reserve now follows the measured duration.
- A deferred query first waited for the mailbox's next message, which was then staged: 104 to 157 of 1,200 messages. A timer repeats it now.
- A limit that was raised more often made a bulk delete stall in `StagedDeletionTest`. That was an older bug of paused mailboxes, which is fixed.
