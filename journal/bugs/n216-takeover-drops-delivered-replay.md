# A takeover dropped the rest of a replay that delivers

**Found by** a tester, which was a model. A group with `replayEffects: 'deliver'` failed at the third of five old messages. Its replacement with `from` only recorded the effects of the other three.

**Cause.** The takeover assumed that a replay delivers only from its `liveOffset`.

**Fix.** `replaceGroup` with `from` is refused with `GROUP_CONFLICT` until such a replay has finished. The error names the repair: without `from`, the new code continues the replay and delivers the rest.

Taking over at the predecessor's cursor was rejected. The rest of the history would run as live messages, with the present `ctx.location` and with timers that count from now, and so give another briefcase without a sign.
A second boundary, for effects only, would avoid that, but each rule for the first would be needed twice.

**Test.** `TakeoverTest.replayThatHasYetToDeliverItsEffectsIsNotReplacedFromTheStart`.

**Cost.** Rebuilding the briefcase of such a group takes two calls.
