# The outcome of a refused call

## Problem

A leader refuses a create or attach for a full heap, a full disk or a veto without logging that. If one transmission of the
request was delayed until after a change of leader or a move, the next leader checked it anew and could apply it, although
the caller had got `notApplied`. Three cases of `RefusalRetryTest` reproduce this.

## Options

| Option | Result |
|---|---|
| Log refusals | Exact, but 0.3.0 followers cannot decode a new command, and a full disk would need a write to refuse. Not built. |
| Log an existing command without effect under the request's id or token | A copy would get that command's result instead of the refusal. For a create, that is success. Not built. |
| `unknown` for every retransmitted call | It would cover each redirect to another leader, and each veto or compile error that takes over 1.5 s. Not built. |
| `unknown` unless every transmission was answered | Chosen. No format changes. |

## Design

`ShardRoute` counts a call's unanswered transmissions. The count survives the retries of `ShardCaller`, `Locator` and `OperationCall`.

- A refusal waits up to 1.5 s for the responses to the other transmissions to that leader, which must be equal to it.
  `RecentRefusals` stays, because it makes them equal and protects older clients. The outcome no longer depends on its capacity.
- `NotLeader` answers a transmission. Its node may have proposed the request, but a later leader has applied or discarded that
  entry before it serves. This needs the refusing leader to be current, so it now confirms its leadership first, as the directory did.

The first version confirmed leadership also when a controller answered after the term had ended, which halted the node.
Seeds 1 to 5,000 and a black-box run passed; 6 of 20,000 seeds failed.

The same reading found a delete that had begun, and whose next attempt met a suspended group and reported `notApplied`.
`ShardStateTest` covers the fix.

## Open

- The rule is conservative. A transmission to a dead node counts as unanswered, so the first refusal after a failover can be `unknown`.
  In a black-box run with 11 faults, 1 of 227 vetoes was marked so.
- The count relies on TCP delivering each transmission at most once.
- An outbox does not know what its mailbox's earlier owner sent. A delayed copy from there can apply an effect that became a dead letter.
