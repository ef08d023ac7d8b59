# N88: a jar's services and resources were invisible

A tester (a model) found that `ServiceLoader` found none of a jar's rules, so failing readings passed.

**Cause.** The class loader overrode only `getResourceAsStream`, and was not the context class loader.

**Fix.** It returns URLs for the jar's files, and is the context class loader of each run.

**Test.** `JavaJarTest.servicesAndResourcesAreVisible`. It failed without the fix, and passes with it,
as does the tester's script.
