# K5: A first group missed messages, and its attach succeeded

| | |
|---|---|
| Found by | The manual listed it. |
| Symptom | Beyond 1 MiB, a mailbox without a group discards what its subscribers have acknowledged. `attachGroup` then returned a count, which a script can ignore, and `ctx.attachGroup` reported nothing. |
| Cause | Nothing tells a mailbox that a group will come. |
| Fix | The attach fails with `MISSED_MESSAGES` and the number, unless it has `force`. An effect attaches the group, and leaves a dead letter with the number. |
| Test | `FirstGroupTest` |
| Cost | A script that attaches the first group to a mailbox with a busy subscriber must pass `force`. |

Keeping the messages up to the backlog limit was tried. `FirstGroupTest` still lost all 1,000, and a sender got `BACKLOG_FULL` for messages that were acknowledged. With the default limit,
each mailbox that has only subscribers would keep 1 GiB on three disks, and copy it in each move. Any finite bound has this effect, so the expected failure that required all messages is
replaced by a test of the refusal.

Refusing the effect too was rejected: a handler cannot react, and the group would miss all that arrives until an operator does.
