# A failed detach stayed in effect

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | `onDetach` threw, and `detachGroup` reported `notApplied`. The repair completed the detach, and no call got the final briefcase. |
| Cause | The suspension failed the requests, but kept the detach offset. |
| Fix | The detach is cancelled, and the group is active again after the repair. If a deletion or an effect needs the detach too, it stays, and the outcome is `unknown`. |
| Test | `GroupLifecycleTest.detachWhoseHandlerFailsIsCancelledAndItsRepeatGetsTheBriefcase` |
| Cost | Two stored fields per group |

Clearing the offset alone would let `resumeGroup` with `skip` discard the next message. The group therefore records that its error is that of `onDetach`,
and the skip applies to the next detach. Only reporting `unknown` would have been true, but would still lose the briefcase.

A group that 0.5.0 left in this state looks like one that an effect detaches, and we first kept its detach. The mailbox's request log tells them apart:
it keeps the last request of each outbox for `idleChannelMinutes`. Without such an entry, the upgrade cancels the detach (`DetachRepair`,
`GroupLifecycleTest.migrationCancelsAFailedDetachUnlessAnEffectMayNeedIt`). With one, the stored state cannot tell, and the detach stays
(`migrationCancelsTheFailedDetachOfACallAfterAnUnrelatedEffect`, an expected failure).
An effect's detach that was suspended for longer than that period before the upgrade is cancelled too.
