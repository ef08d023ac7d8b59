# N144: A commit failed when it reused the id of a page that it had deleted

Found by a tester (a model), also in 0.5.0. After a move, a run that popped one paged array and pushed to another suspended its group with a `RangeError`, and so did each retry.

**Cause.** Ids start at 0 again after a load, so a new page took the id of one that the same commit had deleted. `storeLink` tested the id, took the deleted page for a live one, and wrote into its empty buffer.

**Fix.** It compares the page itself.

**Test.** `PagedBriefcaseTest.commitMayReuseTheIdOfAPageThatItDeletes`.
