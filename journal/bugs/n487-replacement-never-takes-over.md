# A replacement with a later start never took over from a suspended replay

**Found by** a tester, which was a model. After the history had expired, `replaceGroup` with `from: 'start'` and `force` succeeded, but the old code stayed suspended.

**Cause.** Since the fix of N214, a replacement waits until its predecessor has reached it. One that is suspended in the history never does.

**Fix.** A replacement that has run to its limit without an error takes over from such a predecessor, also if it is ahead. As in 0.7.0, neither runs the events between the predecessor's `liveOffset` and the requested start.
`waitUntilHandled` awaits that takeover.

A group that is suspended in the inbox is still not replaced from a later start, as in 0.7.0, because that would discard its backlog.

**Test.** `TakeoverTest.replacementWithALaterStartTakesOverFromAGroupThatIsSuspendedInTheHistory`.

**Cost.** None.
