# setParams read its params once per mailbox

Found by a tester (a model): `setParams` with 3 MB on 6,000 mailboxes blocked the event loops for about 20 s and caused failovers.

**Cause.** The interner hashed and compared the params for each mailbox of a log entry. A repeated attach or creation compared them for each mailbox too.

**Fix.** The interner computes one digest per array, and caches comparisons by digest.

**Test.** `InternerTest.largeParamsOfOneRequestAreReadOnce`.
