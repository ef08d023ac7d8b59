# N250: a first upload that a relay forwarded from `onTimer` raised no alarm

**Found by** a tester (a model). A debouncer hid all six gaps of an upload.

**Cause.** The send of an expiration had the mark of its trigger, but not `TimeFlags.SUPPLIED`, so the next mailbox gave all readings its last event time.

**Fix.** It has that flag if the message before which it runs has, or if it runs at a tick of a mailbox with a buffered device.

**Test.** `RelayedVerdictTest.firstUploadThatARelayForwardsFromATimerRaisesItsAlarms`.
