# K41, K59: Sender names in the heap, and runs for unsaved sends

Earlier checks by models found these. The test of K41 in `SenderNameTest` contradicts the manual, and is expected to fail.

| Id | The test asserts | Why that is not done |
|---|---|---|
| K41 | Closed senders leave the heap after the idle limit. | A named sender's last sequence is promised until the mailbox is deleted, and `ChannelApplierTest.expiredChannelKeepsItsNumberingExceptInLogsOfFormat1` checks it. Without it, a device that resumes after 7 days sends everything again. Keeping it elsewhere needs a table on disk, which is a new feature. A heap shortage refuses new names. |

**Failed attempt for K41.** Removing a named channel at its expiry passed that test, and failed four cases of `ChannelApplierTest`: the sender's numbering restarted, an older instance was no longer fenced,
and a name no longer passed correctly between tokens. Any store that keeps these promises grows with the number of names. Moving it to disk was not attempted.

K59 [is fixed](k59-run-for-unsaved-send.md).
