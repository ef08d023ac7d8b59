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
`RepeatedEffectTest` shows this, and the first two limits.

**Limits.** A handler that runs again repeats its control effects. Its sends are matched by count, so those of several groups can
be delivered twice if the groups run in another order. So can the send of a timer that is queued behind a new send before the route has
read its channel, or whose mailbox arrives again.

**Test.** `LostHistoryTest`: `sendsOfNewMessagesReachAnIntactDestination`, `sendsOfMessagesThatRunAgainBecomeDeadLettersInDoubt`
and `controlEffectOfANewMessageApplies`.

**Cost.** One read and one command for each route, and an empty outbox for each recovered mailbox.
