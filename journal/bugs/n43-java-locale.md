# N43: a Java handler used the locale of its node

A tester (a model) found that `String.format` wrote a decimal comma after a move to a node with a German locale.

**Cause.** Workers inherited `LANG` and `LC_*`.

**Fix.** Java workers start with the locale `en_US`.

**Test.** `JavaIsolationTest.localeDoesNotComeFromTheEnvironment`, which cannot fail on a host whose locale is `en_US`. It failed
without the fix, as did the reproduction on node processes; both pass with it.
