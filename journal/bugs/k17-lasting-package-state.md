# Changes to a package outlasted their run

A known limitation, which a tester (a model) reproduced: the next run saw a package's `Object.freeze`, non-configurable property and `WeakMap.prototype.set.call`, but a run after a move did not.

**Cause.** The first two cannot be undone, and the third bypassed the methods that `state-guard.js` adds to a weak collection.

**Fix.** The binding observes these built-in functions, so stored bundles get the fix and keep their text. It undoes changes to weak collections. After any of the others, it commits the run,
evaluates the code again, and has the uncommitted runs of other groups with that code repeated. Throwing instead would have broken packages that work.

**Cost.** One evaluation of the bundle per such run. Not measured.

**Test.** `ClusterModulesTest.runSeesNoChangeThatAnEarlierRunMadeInAPackage`.
