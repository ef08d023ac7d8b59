# N421: a new sender's message after an outage changed the verdicts of uploads

**Found by** a tester (a model). It had the effect of [N405](n405-long-outage-buffered-verdicts.md) after only 20 minutes.

**Cause.** Above 10 minutes, a new channel made the mailbox take the wall clock's lead for a jump. Nothing was then left to confirm the step at the upload.

**Fix.** A mailbox that has had supplied times keeps that lead until an older input has explained it.

**Test.** `LongTimeSpanTest.uploadAfterALongOutageRaisesTheAlarmOfItsSilence`.
