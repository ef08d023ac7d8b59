# Effects were dropped after a forced recovery

**Found by.** A tester (a model), on real processes.

**Symptom.** A route silently dropped as many new sends as the lost history had delivered, and a new control effect got the result
of a lost one.

**Cause.** The outbox used its sequences, route ids and request ids again.

**Fix.** Effects that the survivor had queued keep their identities. Before any other send, a route reads its channel's last
sequence and continues after it. A new route does the same if its channel already has messages. While the destination is ahead,
the sends of events that precede the recovery become dead letters in doubt, because the lost history may have delivered them. New
control effects get request ids from the number of the recovery.

**Rejected.** A new channel for every route would deliver the sends of a repeated backlog twice. Dead letters for all those sends
would punish a survivor that had lost nothing.

**Incomplete first fix.** A second tester (a model) showed that a route which was reset kept its first uncertain sequence, and so
dropped new sends to a destination that the lost history had created again. The reset now clears it.

**Timers.** That tester also showed that the fix delivered the send of a timer twice, because its second tick counted as a new event.
A recovery now marks the timers that were due before it. The sends of a commit with such an expiration become dead letters in doubt,
up to the number that the lost history delivered on the route. That includes the sends of new messages in the same commit.
`RepeatedEffectTest` shows this.

**Third fix: other orders and control effects.** Sends were matched by one count for each route, so a group that ran first used up the count of another. Each group now
has the whole count (`RepeatCounts`). Control effects were simply repeated. Each history now has its own request session, so a target keeps the last request of the lost one.
The n-th control effect that a group emits again cannot have had a number below n. It becomes a dead letter in doubt if its target has applied that number or a later one.

**Rejected.** Dead letters for all control effects of the old backlog need no query, but such a letter cannot be replayed, and most of those effects never ran.

**Fourth fix: events that a repeated run causes.** A tester (a model) showed that the send of a second timer, of a relay or of a message to the own mailbox arrived twice,
which 0.5.0 had dropped along with the new sends. The doubt now follows the causes:

| Cause | How the doubt passes |
|---|---|
| A timer | It is marked if it is due within the rest of the lost history's duration, so a repeating timer leaves the doubt. |
| A send | The route announces the sequences first (`AnnounceRepeats`). A recovered destination then extends its doubt over them. |
| A retransmission | The first batch on each channel that the survivor has is in doubt, because the lost history may have run it without acknowledging it. |
| An attach, detach or move effect | It is announced too, and its recovered target extends its doubt. At first any effect did that, so a tester (a model) saw an alarm become a dead letter long after the recovery (`onAttachOfANewEffectIsNotInDoubt`). |

We first planned to doubt every message that a recovered mailbox gets from another. That needs no announcement, but the unused count of a route lasts, so an alarm
behind a relay would have become a dead letter days later. Doubting all sends up to the count fails `sendsOfNewMessagesReachAnIntactDestination`.

**Fault of that fix.** A tester (a model) showed that a device's new message, which was in doubt as a possible retransmission, used up the route's count, so that a timer's repeated send passed.
Only the survivor's events have a known order. Each later sender and timer now has its own count (`CommitDoubt`, `newMessageOnAnOpenChannelDoesNotHideTheRepeatedSendOfATimer`). A commit that mixes several cannot
attribute its effects, so the first 1,000 of those do not count. Without that bound, a cycle that never becomes idle would make dead letters for ever. A repeat that follows over 1,000 such new sends can still pass.

**Regression: a second recovery.** Since a recovered route changes to a channel of its own (see [K2](k2-stale-copy-as-second-owner.md)), a second survivor did not see what the lost history had sent
there. A tester (a model) showed that. A route now counts the messages on all later channels of its mailbox (`CountOtherSends`), so it no longer has to guess their ids.
That also covers a history that opened its routes in another order. A route that may have left a channel behind no longer expires, because its successor would count that channel again
(`RecoveryApplierTest.idleRouteExpiresUnlessItKnowsTheChannelsBeforeARecovery`).

**"A later request of the session superseded".** The script `recover_drops_outputs.py` once stopped at this dead letter. The survivor still had a control effect queued that the
lost history had completed, and followed by another. The target keeps only the last result, so the letter is right, but it denied that the effect had applied. It is now in doubt, and names the recovery
(`controlEffectWhoseResultWasLostIsInDoubt`).

**Deleted names.** The evidence of a control effect went with its target, so a repeated delete removed a later mailbox of that name, and a repeated create revived a deleted one.
A tombstone now keeps the last effects of four outboxes, and the directory checks those and its log of creations (`CheckRepeat`).

**Evicted tombstones.** That evidence ended with the tombstone. Each directory shard now also keeps the last effect of 4,096 outboxes on evicted names (`EvictedEffects`, up to about 400 KB).
It lacks the names, so a new effect that is in doubt can be refused for a lost one on another mailbox. We did not extend this to creations: their log ends soon after the tombstones.

**Fifth fix: a lost creation.** If the directory and the data shard had both lost a creation, the repeated effect created a mailbox that knew of no recovery, and that repeated its sends. A tester (a model) showed this.
A create effect in doubt now carries the lost history's duration through the directory, because `onAttach` runs before any later announcement. The new mailbox starts as a recovered one without an offset gap, and its routes
count the channels that its name has at each destination (`mailboxThatARepeatedRunCreatesAgainRepeatsNoSend`). A deleted mailbox closes its channels, so earlier mailboxes of that name cause no dead letter.

**Concurrent announcements.** A mailbox kept one flag for all announced control effects, so the first effect of any source cleared it, and a second one's `onAttach` was not in doubt. We found this by reading the code.
It now keeps the request ids of up to 1,024 announcements (`RecoveryApplierTest.eachAnnouncedControlEffectExtendsTheDoubt`).

**Open.** Each of these has an expected failure.

| Case | Why it remains |
|---|---|
| The lost history created and deleted the mailbox (`mailboxThatTheLostHistoryCreatedAndDeletedRepeatsNoSend`). | Its channel is closed, so no surviving shard knows of it. Destinations would have to keep a channel for each finished job, or every repeated creation would have to be refused. The second fails `mailboxThatOnlyTheRecoveredHistoryCreatesDeliversItsSends`. |
| A repeat follows over 1,000 new sends of mixed commits (`RecoveryApplierTest.repeatedSendIsMatchedAfterManyNewSendsOfMixedCommits`). | Any bound has this case. Without one, this test and `RepeatedEffectTest` passed, but nothing would end the dead letters of a busy cycle, so that was not kept. The scheduler would have to end a commit at each change of sender, which was not attempted. |
| Over 4,096 other outboxes have addressed deleted mailboxes of the directory shard since (`DirectoryStateTest.effectIsKnownAfterTheEffectsOfManyOtherOutboxes`). | Any bounded table has this case, unless it refuses all effects in doubt. |

A burst shows the second case end to end. In the simulator, a channel took 3 s to open after the recovery, and then delivered 3,000 messages behind a timer's repeated send. A recovered relay committed them together,
and five later repeats passed. `newMessagesDoNotHideTheRepeatedSendsOfATimerAtARelay` ran into this when an unrelated change shifted its timing. It now opens its channel first, and still fails without its own fix.
Ending the doubt at the announced sequence would not suffice: a retransmitted batch is in doubt as a whole, and predicted runs begin before the doubt is known.

**Limits.** The evidence of a creation ends with its tombstone, unless the repeat has the same number as in the lost history. A mailbox that is created again has a new request session, so its own attach, detach, move and delete effects are not compared. Two histories of a handler that decides by chance or by the clock can have different effects, of which only the number is compared.

**Test.** `RepeatedEffectTest`, and in `LostHistoryTest` `sendsOfNewMessagesReachAnIntactDestination`, `sendsOfMessagesThatRunAgainBecomeDeadLettersInDoubt`
and `controlEffectOfANewMessageApplies`.

**Cost.** Two reads and one command for each route of a recovered mailbox, also for later routes, and an empty outbox for each. With several groups, more sends are in doubt than were delivered.
A commit with one event in doubt puts all its sends in doubt. Each batch of such sends to another shard waits for one more log entry, which in a ring of recovered mailboxes lasts until the ring is idle.
