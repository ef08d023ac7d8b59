# Devices can supply their times

## Problem

A device that buffers its readings for minutes looked silent, and its upload then hid the real gaps.

## Decision

A supplied time replaces the stamp. Such messages travel in batches of their own (`ClientTime.SUPPLIED`), whose clock is the leader's wall clock, so the binding and
alignment of [logical time](logical-time.md) apply unchanged. The channel's promise is its greatest time, which `PromiseTime` also raises. It is replicated, needs no query,
and passes to the next generation of a named sender. The record has the exact time in a longer extension, for `message.sentAtMs`.

| Choice | Why |
|---|---|
| The first message decides whether a channel supplies times | A flag per run needs a lookup for each run, and a plain message before a buffered one is a step backwards anyway. |
| The sender refuses a bad time, and the owner clamps one | A refusal by the owner would discard the buffer of a pipelined sender. Plain HTTP has no buffer, so its claim is refused. |
| These runs are never predicted | It keeps the common path unchanged, and costs such a message one more commit of latency. |
| The greatest `maxLagMs` of the groups applies | The frontier belongs to the mailbox. |

## Faults of the first version

A tester (a model) found these with real processes. The first three were unmarked wrong verdicts.

| Case | Cause | Fix |
|---|---|---|
| A first upload after another sender's message raised 0 of 3 alarms. | A mailbox with several inputs gives a late message its present time. | The mailbox's order starts again at the upload (`rewindTime`). |
| So did one through a relay. | The relay stamps its sends only after it has learnt of timers downstream. | A mailbox that has had supplied times always stamps them. |
| Behind a second relay, or beside a live sender, it got false alarms or none. | The next mailbox kept the relay's earlier promise, or had no event times. | The stamp has the flag `SUPPLIED`, which withdraws that promise and rewinds each mailbox on the path. |
| An alarm followed each `close`. | It released an operator's named channel. | Such a channel stays. |
| Each move took 15 s. | It waited for a timer that was behind by design. | Such a timer is not starved, and no problem in the status. |
| A request through another node could run backwards. | A new gateway reset the channel's last time. | Supplied times do not depend on the client. |

## Limits

- A tick that was proposed just before a first upload can follow it, and expire its timers early.
- A first upload follows the messages of its relay that are already staged downstream, and takes their time.
- A sender that keeps delivering ever older times is awaited forever.
- Subscriptions and history do not show `sentAtMs`.
- `BufferedDeviceTest` runs ten minutes of readings through random faults and moves. The random workload has no such device.
