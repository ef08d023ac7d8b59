# The outcome of a refused call

## Problem

A leader refused a create or attach for a full heap, a full disk or a veto without logging that. If one transmission of the
request was delayed until after a change of leader or a move, the next leader checked it anew and could apply it, although
the caller had got `notApplied` or the effect was a dead letter. `RefusalRetryTest` reproduces this.

## Options

| Option | Result |
|---|---|
| Log an existing command without effect under the request's id | A copy would get that command's result instead of the refusal. Not built. |
| `unknown` for every retransmitted call | It would cover each redirect, and each veto that takes over 1.5 s. Not built. |
| `unknown` unless every transmission was answered | Release 0.4.0, whose format was frozen. Five classes passed the count along. In a run with 11 faults, 1 of 227 vetoes was `unknown`. An outbox could not know what its earlier owner had sent. |
| Log refusals | Chosen. The first copy in the log decides for all. |

## Design

- A data shard logs `Refuse` under the request's id, so the mailbox's request log holds the refusal and moves with it. A delete
  needs a request id for that. Its absence identifies the deletes of format 1, which replay under the old rules.
- The directory keeps, for each token, the items that created nothing and why. That also tells a retry whether its own request
  or another one created the name, which the comparison of specs needs.
- An outbox that finds no live node for a move or create logs that refusal at the target before it records a dead letter.
- A client's `DISK_FULL` refusal is written to the disk's reserve. An effect's is not, because it is retried without a deadline.

The simulator now fails if a refused create or attach ever takes effect.

## Mistakes

- 0.4.0 at first confirmed leadership after the term had ended, which halted the node. Only 6 of 20,000 seeds found it.
- The first logged version left the delete effect without a request id, so each one became a dead letter. `DeleteEffectTest` found it.

## Open

A deleted mailbox takes its request log with it. A change that applied, and whose answer was lost, then fails with `MAILBOX_NOT_FOUND`.
