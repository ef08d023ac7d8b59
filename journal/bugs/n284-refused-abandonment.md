# A refused `recover --abandon-site` had already rolled the catalog back (N284)

**Found by.** A tester (a model), on real processes.

**Symptom.** The command failed with "would leave 2 of the 3 machines". A token and a rebalancing policy that the site's quorum had confirmed were gone after the site returned.

**Cause.** Only the catalog counted the remaining machines, and the command forces the catalog's recovery in order to ask it.

**Fix.** The rule is one function, `Refusals.checkRemoval`, which the command applies to its topology before the recovery. Node reports carry the cluster's failure domain for that.

**The same mistake in `drain`.** The catalog counts machines that are down, so the drain of a live machine began, irreversibly, and could not finish. The command now refuses it if fewer than three others respond.
A machine that is down can still be drained, which takes no capacity away. The catalog also repeated its check at each poll, and so could refuse a drain that had begun; it now checks only the first.

A tester (a model) then showed that a node with a cross-site shard needs three responding sites (N490; `CrossSiteMailboxTest.drainOfASitesLastRespondingMachineIsRefused`).

**Limit.** Without a catalog the command's topology is the newest that a node has. It may lack a drain that only the lost site recorded, but the recovered catalog lacks that too.

**Test.** `AbandonedSiteTest.refusalDoesNotRecoverTheCatalog` and `drainThatCannotFinishIsRefusedBeforeItBegins`, which failed without the fix.
