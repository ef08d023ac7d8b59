# N36: a changed Java constant came back with other classes

A tester (a model) found that a stored `Set.of(7L, 8L)` held `Integer` elements after `replaceGroup` had changed the constant.

**Cause.** The content of a constant was written without type hints. Equality compared only the encoding, which is the same for
`7` and `7L`, and each occurrence became a copy of its own.

**Fix.** The hint `HINTED_CONSTANT` precedes content with hints. The reader compares those too, and keeps one copy per path. The
earlier hint is still read. `Instant.MIN` and `Instant.MAX`, whose milliseconds overflowed, are now stored.

**Test.** `JavaReloadTest.copyOfAChangedConstantKeepsItsClassesAndAliases`. It failed without the fix, as did the reproduction on
node processes; both pass with it.
