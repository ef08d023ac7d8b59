# A briefcase lost the content of a package's object

Found by a tester (a model). `briefcase.fit = fitLine(3)` stored `{slope: 0}` if the package reused its result, and a new package version changed a stored default.

**Cause.** A package's mutable objects were stored as constants, after the run's changes to them had been undone, and a replacement did not compare them.

**Fix.** The briefcase is encoded before the changes are undone. An object that differs from a snapshot of the loaded package is stored as a copy, and a replacement compares the others.
Refusing all such objects was not built, because packages put shared empty values into their instances.

**Cost.** One shallow copy of the packages' mutable data per worker. Code with such data is always encoded after each run. Not measured.

**Test.** `definitions/package-objects.js` in `HandlerModulesTest`.

**A regression.** A tester (a model) found that storing `moment.utc('05 Jan 2027', 'DD MMM YYYY')` now failed. Parsing caches regular expressions in moment's shared locale, and a copy cannot hold them.
Additions to the `_` members of an instance that holds code now count as a cache, so the instance stays a constant. The same test covers it.

**Narrower rule.** That rule also dropped data, such as `this._name = name`. A new `_` property now counts as a cache only if it is code, or an array or plain object of strings and objects
(`HandlerModulesTest.addedPrivatePropertyOfAPackageInstanceIsStored`). A first version required code or an array of strings, and failed for the real moment, which also adds an object of formats.

**Another regression.** A tester (a model) found that a stored zod schema suspended its group: its first use adds members, and no copy can hold its hidden properties. For an object with an accessor or a hidden property,
added objects and the values of lazy getters now count as a cache (`definitions/lazy-prototypes.js`).

**By the holder.** The shape of an addition cannot tell data from a cache, because moment caches month names in arrays of strings. But moment's locale is reached through `_locale`, and the user's data through other names.
An instance that the briefcase holds itself now has no cache: it is stored as a copy, or the run fails with the path of what no copy can hold. An object with an accessor drops only added functions; its copy had turned a getter into a value, and is now refused.
Copying every instance with a storable addition was rejected, because later runs add patterns to the copy of a locale, which fails them. The test is the same, and the real moment and zod still work.
A tester (a model) found that this suspended a group that stores moment's `creationData()`, whose `locale` has no underscore. An instance that keeps code in a `_` property when it loads therefore has a cache for any holder.
A stored schema of zod 3 had become a copy at its first use, unlike in 0.5.0, so a `_cached` that starts as null is a cache too.

**By the name.** Such an instance still dropped a new `_tags = ['oven']`. All of moment's caches of strings have names that end in `Parse`, `Format` or `Cache`, so strings under any other name are now data
(`addedStringsOfAPrivatelyHeldPackageInstanceAreStored`). Eleven uses of the real moment kept their locale identical.

**Two more regressions.** A tester (a model) reported that a stored `z.lazy` of zod 4 failed its run, because its definition gains `_cachedInner`. A comparison of 45 stored schemas with 0.5.0 also showed that an enum of zod 3 became a copy, because it gains `_cache`.
Both now count as caches (`definitions/stored-schemas.js`). A rule for every name that starts with `_cache` was rejected, because it would drop the content of a package's key-value store.

**Still open.** A function or pattern that a run adds to such an instance is dropped as in 0.5.0, also if it is data, and so are strings under the names above. No copy can hold a pattern, and a refusal would fail each stored moment
(`addedPatternOfAPrivatelyHeldPackageInstanceIsStoredOrRefused`, an expected failure). A stored cache of another shape that gains a function or regular expression fails the run,
as does a stored moment after a format with an era (`N`), which rewrites the locale.

**Refusal was not built.** The additions are found during a run, so refusing them would suspend stored groups that hold a moment or a zod schema. Exempting those needs a marker
in new code, which changes every hash, and keeps all of the rules above.

**Refusal with a marker was built and reverted** (82e6321f). For new code it dropped only the caches that moment and zod are known to fill, and failed the run for any other addition. Its marker did not cover the templates of 0.7.0
([N466](k18-undetected-java-state.md#a-failed-attempt-refusals-for-new-code)), so their new mailboxes would have been suspended. It is worth trying again once a template records its format.
