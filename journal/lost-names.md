# Names after a forced recovery

## Problem

`recover --accept-data-loss` from a stale replica forgets arrivals and creations that the directory still lists. In the
black-box check, 40 of 100 names then timed out for ever, also on a forced delete.

## Decision

After 16 redirects, a forced delete asks the directory to release the name. The directory asks the shard, and removes the name
if the shard has neither the mailbox nor a departure, and the location has not changed meanwhile.

| Rejected | Reason |
|---|---|
| Deciding from a `Locate` without a hint | It may read stale state, and the hint table is bounded, so a departed mailbox could lose its name. |
| Releasing names without a delete | A create would silently replace a lost mailbox with an empty one. |

With the check temporarily run on every lookup, 2,000 simulator seeds passed, so it released no live name there.

## Open

A shard that forgot a departure keeps an old copy, which no name reaches. `status` reports neither it nor a lost name.
