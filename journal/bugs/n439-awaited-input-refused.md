# N439: one staged message for each mailbox blocked the awaited input

**Found by** a tester (a model) who attacked the fix of [N201](n201-staged-messages-halt-nodes.md). 4,000 first messages filled the heap to 79%, and the returning device's upload was refused.

**Cause.** Every channel without a staged message counted as possibly awaited, and used the level that the awaited one needs.

**Fix.** Only the input that holds the frontier gets that level. The leader records it while the mailbox refuses.

**Test.** `GrowthAdmissionTest.oneLargeStagedMessageForEachMailboxCausesNoShortageAndTheAwaitedInputPasses`.

**Cost.** The awaited input can be refused once before it is recognized.
