# A setting in a closure or a package's variable is lost

A known limitation, which a tester (a model) reproduced: after a script calls a package's `setLimit(50)`, handlers use the default. Nodes evaluate the package again, and `defineGroup` compared only what it exports.

**Failed attempt.** Comparing the top-level variables of ES module packages refused 2 of 13 working scripts that had only called a package: `lodash-es` for `idCounter`, and `fraction.js` for the scratch variable `opN`.
Their values do not distinguish these from a setting.

**Rejected.** Shipping the changed variables would make the code hash depend on the script's caches, so a rerun would conflict with its own group. It would also have to copy all hidden state, including new closures, to keep it consistent.

**Fix.** The script's text does distinguish them: a setter is called in a statement that discards its result. `HiddenStateCheck` compares the variables that such a function assigns or uses, and those that its direct callees assign,
and `defineGroup` refuses a difference. In the user's own modules it compares every closure that `LoadScopes` reports and that a shipped function uses; a tester (a model) found that comparing the others refused a counter that only the script used. Another found that the first search for used closures stopped two properties deep, and confused equal names; it now follows all members and helpers, and tells scopes apart by their line. A first version accepted `z.config(...)`, because the copy that the console evaluates found zod's settings in the script's global object.

Of 17 scripts with 12 packages, `defineGroup` refuses the 5 that configure moment, dayjs, date-fns, bignumber.js or zod. Of the 12 that only call a package it refuses one, as 0.5.0 does: `lodash-es` exports its cache of paths.

**Reading a closure.** The first version read the frames of GraalJS, which `ArchitectureTest` forbids because it pins that library's version. `LoadScopes` now makes a module report its top level and the functions that it calls while it loads.
Instrumenting all functions would change the text that a self-contained definition ships.

**Cost.** Loading a module and `defineGroup` do more work, which was not measured. A tester (a model) found the first comparison of scopes quadratic in the number of closures; it now groups them once.

**Still open.** A setting stays unnoticed if the script uses the result of its call, if the assignment is two or more calls deep, if handlers call the same function, or if a function of another module created the closure.

**Test.** `HandlerModulesTest.unexportedSettingOfAPackageIsShippedOrRefused`. The expected failures are `settingWhoseCallReturnsAValueIsRefused` and `reorderedClosuresOfAModuleAreRefused`.
The version with frames passed the latter, but reported scopes do not say which function has which. That case was first dropped from the test, which a tester (a model) noticed.
