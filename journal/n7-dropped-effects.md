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

**Open.** A tester (a model) showed that a repeated run can cause a new event, such as a second timer or a message to a relay, whose sends are then delivered twice
(`sendOfAMessageThatARepeatedRunSendsAgainIsNotRepeated`, an expected failure). A fix must carry the doubt along with messages and timers, and was not attempted.

**Regression.** Since a recovered route changes to a channel of its own (see [K2](k2-stale-copy-as-second-owner.md)), a second recovery whose survivor lacks that change does not see what the lost history sent
there, and repeats it (`sendIsNotRepeatedAfterASecondRecovery`, an expected failure). A tester (a model) showed that. The change stays, because without it sends were lost. A fix must also read the channel with the previous offset.

**Limits.** The others rest on evidence at the destination, and have no test. A create or delete is repeated if the name was deleted or created again in between, because the evidence went with
the mailbox. A send is repeated if the lost history opened its route under another id, which needs groups that first send to different destinations in another order.

**Test.** `RepeatedEffectTest`, and in `LostHistoryTest` `sendsOfNewMessagesReachAnIntactDestination`, `sendsOfMessagesThatRunAgainBecomeDeadLettersInDoubt`
and `controlEffectOfANewMessageApplies`.

**Cost.** One read and one command for each route, and an empty outbox for each recovered mailbox. With several groups, more sends are in doubt than were delivered.
