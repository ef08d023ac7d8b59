# A device hands over when it changes its client

## Problem

In [four regions](../measurements/four-regions.md#faults), a cut of 30 s failed at least 20 good devices. Each had left one site and continued at another, across the cut, on a channel that could not open.
The old channel was idle and promised so, and the watchdog expired without a mark (K15).

## Without a declaration the case is undecidable

A mailbox and its device are at site A, with a watchdog of 8 s. At time 0 all packets between A and B stop.

| History | At time 1 | Required |
|---|---|---|
| 1. B is lost for good | The device dies. | An alarm at 9, because the mailbox is not at B and no sender of it is (R7) |
| 2. B is cut off for 30 s | The device continues through a client at B. | No alarm, because it kept sending (R2) |

Every process at A has the same inputs in both until 30. So the mailbox acts alike in both, and breaks one rule. No protocol between the sites helps, since none of its packets arrives.
The histories can differ only by something that the device does at A before it leaves.

## Options

| Option | Verdict |
|---|---|
| Timers wait while any site with clients is unreachable | Exact, but breaks R7. One lost site delays every alarm by 10 minutes, and a site that is cut off has no watchdogs at all. |
| The same, for a shorter time | It breaks R7 for that time and R2 beyond it. The limit would only fit the benchmark's fault. |
| Mark all expirations while a site is unreachable | A remote fault would then change the true verdicts of a site that serves alone. |
| The device flushes on its new client before it leaves | The manual's earlier advice. The flush cannot finish during the cut. |
| Open every possible channel in advance (`--open-all-channels`, removed) | It needs the device's future sites, and hides the cost of new channels. |
| A hand-over to a site | A channel of another client there would end the wait too early, and a site can be reachable while its lookup is not. |
| **A hand-over to a named sender** | Chosen. It needs only the old client's own link, and delays only a mailbox to which the other site does send. |

## Design

- `HandOver` is replicated and counts as an input, whose promise is the time of the call. The mailbox therefore merges, and other senders cannot run its timers.
- The old channel promises nothing later until the mailbox has saved it (`HandOverCall`). If that link is the cut one, the mailbox awaits the old client anyway.
- The leader logs `EndHandOver` once the successor's channel has a message or a promise after that time. An open channel is not enough: it can belong to an earlier instance whose client is dead.
- The close of a channel that opened after the hand-over ends it too. At first it did not, so a successor without a message held all messages for 10 minutes and marked later alarms for 7 days.
- A later message of the old sender does not cancel it, because a gateway's other devices share that channel.
- After `maxLagMs` timers expire with `outage`, as for a lost site. A device that dies in transit, or a misspelt name, costs that wait.

**A device that declares nothing still raises the alarm, but it can be taken back.** A client's message that is more than a tolerance behind the mailbox's last event now has its send time in `sentAtMs`.
A relay does not pass that on.

The campaign's device with heartbeats makes the call at the moment of its relocation, and opens its new channel at the same moment. It awaits neither.
**This changes the load:** that sender has a name, each relocation costs two more commands, and that device's first message no longer waits for the opening. `--no-hand-over` runs the earlier load.

## Evidence

`bench failover --machines 9 --faults region-cut --rate 1500 --mailboxes 600 --moves-per-minute 200 --seed 1505449852`, on four cores, now relocates devices across the cut. Each row is one run.

| Devices | Result |
|---|---|
| Without hand-overs | At least 20 false alarms, which is as many as the gate lists |
| With them | Exact, with all 12 true alarms. The load had caught up 0.3 s after the cut. |

The default campaign then ran once on 31cd6aeb, on the [80 machines in four regions](../measurements/four-regions.md#method), for 110 s. Region D was cut off for 30 s, and later two machines of a site were down for 20 s.

- **The gate passed**, with 317 true alarms. The load was not sustained.
- **It excused 17 further alarms**, of devices whose generator was late. The hot mailbox did not catch up after the cut, so the one sender thread of its site stayed 14 to 30 s behind.
  About as many devices relocate to one site in that time, and their first message there would be that late. We did not trace them.

**The earlier load, `--no-hand-over`, still fails through a cut**, and by the argument above it must.

`HandOverTest` has a move, a failover, a power loss, a close and another sender during the wait. Three of ten random seeds relocate devices, and `PlantedBugTest` shows that `TimerChecker` finds an ignored hand-over.
