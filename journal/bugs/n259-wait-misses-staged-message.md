# N259: after a restart, `waitUntilHandled` missed a staged message

**Found by** a tester (a model). It returned at a buffered device's upload, 8 s before the message ran.

**Cause.** The wait remembered the stage's last event time, and a step of the mailbox's clock moved the message past it.

**Fix.** The remembered position excludes the steps (`Mailbox.getStageEnd`).

**Test.** `BlockIntervalTest.waitForHandlersCoversAStagedMessageThatAStepOfTheClockHasMoved`.
