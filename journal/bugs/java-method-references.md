# Java collections from method references failed the commit

Found by a tester (a model), also in 0.5.0. `Set::of` and `Map::of` gave the JDK's classes, whose order no briefcase can restore, and two `Arrays.asList` views of one array became separate lists at a move.

**Cause.** Only references with the signature of a substitute were redirected, and aliases were found by the view's identity.

**Fix.** References with up to two arguments are redirected, and the substitutes are serializable. Views of one array are restored as one list, so `==` becomes true for them.
A `HashMap` that was created by reflection is still refused, now with that reason: its order depends on a capacity that cannot be read.

**Test.** `collectionsFromMethodReferencesAreRestored` and `viewsOfOneArrayShareTheirElementsAfterAReload` in `JavaReloadTest`.
