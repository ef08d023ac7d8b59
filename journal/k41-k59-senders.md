# K41, K59: Sender names in the heap, and runs for unsaved sends

Earlier checks by models found these. No code was tried, because each of their tests in `SenderNameTest` contradicts the manual. They are expected to fail.

| Id | The test asserts | Why that is not done |
|---|---|---|
| K41 | Closed senders leave the heap after the idle limit. | A named sender's last sequence is promised until the mailbox is deleted, and `ChannelApplierTest.expiredChannelKeepsItsNumberingExceptInLogsOfFormat1` checks it. Without it, a device that resumes after 7 days sends everything again. Keeping it elsewhere needs a table on disk, which is a new feature. A heap shortage refuses new names. |

K59 [is fixed](k59-run-for-unsaved-send.md).
