# Positions that outlive their state

| Fault in 0.4.0 | Chosen | Rejected |
|---|---|---|
| After a forced recovery, offsets were used again, and open readers skipped new messages. | Readers' offsets jump by 10^12 (`ReaderOffsets`), and channel ids jump too. No client changes. | An epoch in each poll fails the reader, and plain HTTP readers would omit it. Renumbering the inbox would change the offsets of unread messages. |
| A named channel expired with its numbering, so a loader sent everything again. | The expired channel stays, with its last sequence. The heap budget refuses new channels when they no longer fit. | Any longer period only postpones the fault. An error is impossible, because a forgotten name looks like a new one. |
| A first subscriber took the retained messages from the first group. | Acknowledged messages stay until the leader needs the space. From then on they are only counted, and the attach reports the count. | Keeping all would fill every mailbox that only has subscribers. Refusing the attach would break programs that add a group late. A dead letter for an attach effect would claim that it did not apply. |

Logs of format 1 replay under the earlier rules: their sweeps lack `keepsNumbering`, and their subscriptions lack an owner.
