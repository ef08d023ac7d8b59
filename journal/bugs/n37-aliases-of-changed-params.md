# New params split the aliases of a stored param

Found by a tester (a model). A briefcase held one param as a property and as a `Map` key. After `setParams` changed it, the `Map` got a second entry.

**Cause.** Each occurrence of a constant is stored with its own content, from which each was decoded to a copy of its own.

**Fix.** The [conversion at a replacement](n30-stored-classes.md) makes one copy per changed object, from the previous definition. Parts of it that did not change stay constants.
Writing references between occurrences would have missed an occurrence inside another constant, and all briefcases of format 2.

**Test.** `definitions/params-aliases.js` in `HandlerModulesTest`.
