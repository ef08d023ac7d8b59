# New messages hid repeated sends at a recovered relay

**Found by.** A tester (a model), on real processes. Release 0.5.0 repeats these sends too.

**Symptom.** After a forced recovery, a timer's repeated sends passed a relay that was recovered too, and an intact mailbox handled them twice. As many new messages became dead letters.

**Cause.** The relay counted all messages of one sender as [one ordered source](n7-dropped-effects.md). But that sender mixed its timer's repeats with new messages, which fell into the doubt and used up the count.

**Fix.** A recovered outbox records whether all its sends have had one source, and its announcements say so. After one that says otherwise, the relay counts its messages in doubt like mixed commits.

**Rejected.** Counting every channel of an outbox as mixed needs no state, but makes a dead letter of each tick in doubt even without new messages. Exact ranges with their sources would not help, because the relay's commits mix them again.

**Test.** `RepeatedEffectTest.newMessagesDoNotHideTheRepeatedSendsOfATimerAtARelay`.

**Cost.** Up to 1,000 more dead letters in doubt for each group of such a relay and each destination to which the lost history sent.
