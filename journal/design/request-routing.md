# Request routing

## Problem

A client must find a new leader within tens of milliseconds of its election, also when the old one is frozen and its
connection stays open. It must not resend large batches to a leader that is only slow, and 400 sites that lose a link
must not flood the cluster. Nodes have the same needs for outboxes and moves, so both use one `Router`.

The choices below come from reasoning, not from compared implementations. The figures are bounds that
`SendChannelTest` asserts in virtual time, with a round trip of 1 ms.

| Question | Choice | Rejected | Checked |
|---|---|---|---|
| Is a silent leader dead or slow? | After 250 ms, ping it; then ping all voters. Calls move only when another node says that it leads. | A short request timeout, which adds load exactly when the leader is overloaded. | A 256 KiB batch that takes 5 s is sent once. |
| How often to ping? | Every 1/40 of the outage so far, between 20 ms and 1 s, with jitter. | Doubling, which can add as much delay as the outage itself. | After a 1 s outage, the acknowledgement follows the election within 50 ms. After a minute, at most 250 requests a minute. |
| Follow the leader id in `NotLeader`? | No, ping all voters. It costs one more round trip. | Followers name the dead leader until the election ends. | |
| A frame lost without a disconnect? | Retransmit after 1.5 s plus 1 s per 64 KB, to a responsive leader only, with the same call id. | A new id, with which a response slower than the timeout never counts. | 150 seeds with loss, duplication, reordering, moves and failovers deliver once and in order. |
| The cached shard is unreachable, so no redirect comes? | After 3 s, its waiting channels and operations ask the directory. | Waiting, which never ends if the mailbox has left a site that is now cut off. | Delivery within 5 s. |
| Long polls? | Each has its own request. Other operations share lanes by shard and kind. | One lane per shard: the leader holds a response while any item waits. | |
| Which shards serve a target? | Ping as many as the call can use, least assigned first. Prefer those whose preferred leader also matches. | Trusting the catalog, which does not know which nodes are up; pinging all, which connects every node to every other. | `ClusterClientTest` |

## Corrections

- A move first returned whatever node served the destination shard. After a failover that node can be outside the
  target, so the client now checks the result and chooses again, as it does after `MOVE_ABORTED`.
- `close` first failed if a mailbox did not confirm the release of its channel, although every message was saved. The
  release now gives up after 3 s without progress, and the channel expires.
