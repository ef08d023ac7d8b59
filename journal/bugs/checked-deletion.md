# Deletes, waits and creates that hid a loss

## Problem

In 0.4.0 an unforced delete of a pipeline delivered 0 of 1,000 outputs: the middle stage went first, and the resulting dead letters
were deleted with their mailboxes. A transitive wait through self-deleting jobs returned after 30 to 40 of 50 verdicts. A send to
such a job could be handled and also be a dead letter. Both reproductions are now exact.

## The order of a bulk delete

| Option | Result |
|---|---|
| Only keep the dead letters and throw | Nothing is lost, but every pipeline would need repair. It remains the safety net. |
| Topological order of the routes | Insufficient: a rig that sends only from `onDetach` has no route yet. |
| Mailboxes with `onDetach` first, then by routes, with a wait between stages | Chosen. Among those with `onDetach`, one that has no event yet or received one during the delete goes later. |

The order is a heuristic where one `onDetach` first addresses another mailbox that has one too. A wrong order throws.

## A send that was handled and a dead letter

The destination accepted the send and deleted itself, and the source lost the acknowledgement or failed over before logging it.

| Option | Result |
|---|---|
| Keep the sequence numbers on the destination's last shard | A new leader of the source cannot find that shard once the name is free. Not built. |
| Let the source wait for a notice | It needs a timeout for notices that never come. Not built. |
| Tell each source before the name is freed | Chosen. It costs one logged operation per source. A forced delete gives up after 3 s, and the letters say `inDoubt`. |

## A wait through deleted mailboxes

| Option | Result |
|---|---|
| A deleted mailbox passes its destinations to its sources | It breaks when two stages of a chain are deleted at once, and a glob of deleted jobs has no source. Not built. |
| Keep a mailbox until its sends are handled | A slow destination would block the name, and a cycle forever. Not built. |
| Tombstones in the directory | Chosen. A source with many routes also replaces those to deleted mailboxes with their tombstones' destinations. |

Tombstones are bounded at 65,536 destinations per cluster. Evicted ones merge into 64 name prefixes per directory shard, so a wait may cover
too much but never too little. An error after an eviction was rejected, because it would break every long-running job workload.

A wait's rounds now repeat only for mailboxes that completed an effect, instead of those that accepted an event.

## Creating again

Comparing with the current groups would fail the rerun of a script that later replaces one, so a mailbox keeps a hash of its
first spec. The current spec and an empty one are accepted too, because the caller then has what it asked for. A create during
a delete throws instead of waiting, because a mailbox that deletes and recreates itself would wait for its own outbox.
