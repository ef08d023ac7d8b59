# Blocked time is measured per channel

## Problem

A device that awaits the cluster sends its next message later, and must not look silent. The first version of [logical time](logical-time.md) stopped one
clock per client. That cannot describe a client with several devices, so a client that subscribed, waited for handlers or used several threads
left logical time for good, and [two false alarms](../bugs/logical-time-waits.md) remained.

## Rule

Stamps and promises are on a clock that never stops. Each message reports its **blocked time**: the part of the gap before it in which the application
waited for that channel, or the thread of the previous message waited. Time is pending until the wait makes progress, and a message before that discards it.
A promise reports the pending time too, so a timer waits, and the owner learns from the next message whether the silence was real.

| Class | Job |
|---|---|
| `ChannelClock` | The channel's own wait, and its share of the thread's |
| `Producer` | A thread's open waits, in two generations, so that a message discards the old ones in constant time |
| `ClientClock` | The check every 50 ms, and pauses of the process, which are silences |
| `ReplyWaits` | While a poll is open, asks whether an idle thread's last message is handled (`AwaitOutputs`) |
| `RemoteClock` | Lets the gateway pass on Python's stamps in batches of their own, so that the owner sees an ordinary client |

## Options and wrong guesses

| Option | Result |
|---|---|
| A blocked client holds its promise | `waitUntilHandled` follows staged messages, which would await that promise: a deadlock. A blocked console would also delay every other sender. |
| A cumulative lag per channel, subtracted from the stamps | A released and reopened channel forgets it, and timers then expire early. A difference is applied exactly once, with its message. |
| Only a mark, and no credit | It is the least code, but every failover then fails each synchronous device with a marked alarm. |
| A message ends every overdue wait of its thread | A client with a window sends on and waits later, which raised a false alarm. Never ending them would let one stuck channel hold all alarms of an idle client. |
| Every poll blocks | A script that awaits an alarm would never get it. |
| A poll is credited with the lateness of the delivered message | The promise is given before the delivery, so the owner must be asked in any case. |
| `waitUntilHandled` blocks every channel of its thread | A lease of 3 s in another mailbox would be late by a whole backlog. With only the selected mailboxes, a failover fails the thread's other devices. The second message of a channel separates the two. |
| Every such wait blocks the thread's other devices | A missed alarm: a script that feeds and awaits one rig in rounds hid the silence of another. Once a channel has sent both before and after a blocking wait, those that were idle throughout share no more waits. |
| The probe of a reply ends 100 ms after the subscription has a message | A false alarm at one of three seeds: after an outage, the subscription's own stream was still in its backoff. |
| A linear search for a run's block | Under overload most runs have one. It took 97 of 1,318 ns per message on the leader, and is a binary search now. |
| Python pushes promises without being asked | After one block, each of its idle channels would be listed in every push. |

## Cost

At 150,000 messages/s to 50,000 mailboxes with acknowledgement listeners, the three clock classes had 65 of the generator's 7,141 profile samples, about 25 ns per message.
The whole generator process took 2.5 and 2.8 us per message before the change and 2.8 to 3.3 us after it, on a busy machine and while both mechanisms ran.
Its JIT compiler and its monitor dominate those figures.

A thread that is idle for 100 ms while its client polls costs one `AwaitOutputs`, which forces a commit, and one fetch.

## Evidence

`BlockedTimeChecker` compares each reported time with the simulator's true flushes, and judges the alarms before such messages. The random workload varies `ClockSettings`.
`PlantedBugTest` shows that it finds too little and too much blocked time, and an owner that ignores it. Listeners, threads, replies and `waitUntilHandled` have only the scripted `BlockedSenderTest`.

With real processes, in one run each: `moving_acknowledgement_wait.py` measured 9, 10 and 6 ms in its three variants, for a limit of 75 ms. `bench failover` on 9 machines
at 1,500 messages/s gave exact verdicts for a region's cut, the loss of two machines, a kill and a freeze, with no excused alarm. It has not run at full size.

## Not decided

These give an alarm without a mark:

- A thread keeps sending for over 15 s beside an overdue acknowledgement, and then waits for it in a listener. Its other channels may get no credit.
- A thread waits in a call that can wait by design, such as `drain`. The list of calls that block was inverted, because a slow `getBriefcases` raised an alarm.
- A thread waits for the handlers of other devices, after it has skipped this one in a whole round.
- A reply that passes through a further mailbox is delayed there.
- One thread awaits a reply behind a backlog, without blocking, while it sends for other devices.

A client with a listener that does not wait for it loses the part of a silence that lies inside an outage.
