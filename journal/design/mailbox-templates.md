# Each directory shard has all mailbox templates

## Problem

A device could send only after a script had created its mailbox. `setMailboxTemplate` creates it at the first message, and a device must not gain the right to choose code or a shard.

## Decision

A lookup of a missing name returns the version of its template. Every opening of a channel by name, from a client, the HTTP gateway or an outbox, then sends `CreateFromTemplate`.
The directory checks the token's scope, chooses the shards, and passes an ordinary `Create` to itself, with the sender's token and ticket. Controllers, heap checks and the protection from late copies therefore apply unchanged.

| Rejected | Why |
|---|---|
| Templates in the catalog | Each send to a missing name would wait for the catalog, or use a cache that can miss a template that was just set. |
| The directory calls `createMailbox` like an effect | It retries with new tickets after its sender has gone, and so can bring a deleted mailbox back. |
| The lookup itself creates | Lookups are merged by relays under a node's credentials, and a late copy has no ticket. |

A change goes to the eight shards in turn, with a version from the first. If it fails halfway, its outcome is `unknown` and a repeat completes it.

## Limits

- Opening a channel creates the mailbox, so `getLastSequence` of a named sender does too, and so does a sender that `allowSender` then refuses.
- `listMailboxTemplates` reads the first shard. It does not show a change that stopped halfway, or what a forced recovery of another shard has lost.
- The random workload's templates have exact names and no fixed site. With the lookup's template ignored, its checker fails in 5 of 300 seeds.
