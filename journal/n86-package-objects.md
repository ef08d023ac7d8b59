# A briefcase lost the content of a package's object

Found by a tester (a model). `briefcase.fit = fitLine(3)` stored `{slope: 0}` if the package reused its result, and a new package version changed a stored default.

**Cause.** A package's mutable objects were stored as constants, after the run's changes to them had been undone, and a replacement did not compare them.

**Fix.** The briefcase is encoded before the changes are undone. An object that differs from a snapshot of the loaded package is stored as a copy, and a replacement compares the others.
Refusing all such objects was not built, because packages put shared empty values into their instances.

**Cost.** One shallow copy of the packages' mutable data per worker. Code with such data is always encoded after each run. Not measured.

**Test.** `definitions/package-objects.js` in `HandlerModulesTest`.
