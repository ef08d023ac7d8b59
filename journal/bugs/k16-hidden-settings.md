# A setting in a closure or a package's variable is lost

**Current rule.** `defineGroup` compares every reported variable of a shipped package, and refuses any difference. The analysis of settings and of discarded calls
that the rest of this entry describes is deleted, because each of its rules missed another form of setter. Sixteen real packages, each with one expression:

| Before `defineGroup`, the script has | Refused by 0.6.0 | Refused now |
|---|---|---|
| Only imported the package | 0 | 0 |
| Evaluated the handler's expression | 1 (`lodash-es`) | 8: also moment, zod, mustache, pako, d3-format, fraction.js and semver |
| Then also configured it (9 packages) | 7; zod and d3-format passed | 9 |

The second row is the cost: such a script must define its groups first. The `this` of a bound function is compared too.
A first version still accepted a script that only configured d3-format, which replaces a closure by one with the same text; the identity of those is now compared too.
Fourteen modules that configure or use one of these packages while they load are accepted, and give the script's values. 

**Methods and nested functions** (`settingInTheClosureOfAPackagesMethodIsRefused`). Comparing every scope with a changing variable with its shipped copy refused an unused lodash,
whose `shortOut` counter depends on the clock. Such scopes are now compared only with their own values at the end of loading. Of fourteen real packages, none is refused after a mere import.
After one use by the script, six are refused instead of five: the new one is lodash after `_.curry`. Loading took about as long, in single runs on a busy machine.

A known limitation, which a tester (a model) reproduced: after a script calls a package's `setLimit(50)`, handlers use the default. Nodes evaluate the package again, and `defineGroup` compared only what it exports.

**Failed attempt.** Comparing the top-level variables of ES module packages refused 2 of 13 working scripts that had only called a package: `lodash-es` for `idCounter`, and `fraction.js` for the scratch variable `opN`.
Their values do not distinguish these from a setting.

**Rejected.** Shipping the changed variables would make the code hash depend on the script's caches, so a rerun would conflict with its own group. It would also have to copy all hidden state, including new closures, to keep it consistent.

**Fix.** The script's text does distinguish them: a setter is called in a statement that discards its result. `HiddenStateCheck` compares the variables that such a function assigns or uses, and those that its direct callees assign,
and `defineGroup` refuses a difference. In the user's own modules it compares every closure that `LoadScopes` reports and that a shipped function uses; a tester (a model) found that comparing the others refused a counter that only the script used. Another found that the first search for used closures stopped two properties deep, and confused equal names; it now follows all members and helpers, and tells scopes apart. A first version accepted `z.config(...)`, because the copy that the console evaluates found zod's settings in the script's global object.

Of 17 scripts with 12 packages, `defineGroup` refuses the 5 that configure moment, dayjs, date-fns, bignumber.js or zod. Of the 12 that only call a package it refuses one, as 0.5.0 does: `lodash-es` exports its cache of paths.

**Reading a closure.** The first version read the frames of GraalJS, which `ArchitectureTest` forbids because it pins that library's version. `LoadScopes` now makes a module report its top level and the functions that it calls while it loads.
Instrumenting all functions would change the text that a self-contained definition ships.

**Cost.** Loading a module and `defineGroup` do more work, which was not measured. A tester (a model) found the first comparison of scopes quadratic in the number of closures; it now groups them once.

**Settings by their use.** That rule missed a setter whose result the script uses, one that assigns two calls deep, and one that a handler may call too. `SettingAnalysis` now finds settings in the package's own text:
a function that nothing in the file calls reads the variable, and reaches no function that writes it. Each use of a cache, counter or scratch variable does reach one. Calls are matched by name, so doubt means no refusal.
Three scripts that used the result of configuring bignumber.js or moment, or passed date-fns's setter as a callback, had given wrong values and are now refused. Eleven new scripts that only call a package still work.
One earlier script is now refused although its handler was right: it imports `moment/locale/de.js`, which handlers lack.

**Closures.** Reordered closures of one factory look alike, and the scopes that a factory creates for other modules cannot be matched with their copies, because a bundle evaluates modules in another order.
`LoadSnapshot` therefore compares both with the script's own values at the end of loading. Recording them at the end of each module was rejected, because a later module may configure them.

**Regressions.** A tester (a model) found two. Mustache and pako were refused after plain use: the first has a cache inside an object that has a setter, and the second fills a table in a function without parameters.
Members that were added below the first level no longer count, and a setter needs a parameter. Also, each function with a result and an assigning callback counted as a factory, which changed its text and the definition's hash.
The result must now hold a function (`ClusterModulesTest.importedFunctionsAreShippedWithoutInstrumentation`).

`Mustache.parse(text);` as a statement was still refused, so additions inside a `_` property never count.

Scopes were told apart by their line, so two factories on one line caused a false refusal. Each scope now reports its offset (`definitions/one-line-scopes.js`).

A tester (a model) found that d3-format was refused after plain use, because the reader of a scratch variable calls its writer through a table. A lookup with a computed key now counts as a call of the functions that the table's literal names (`definitions/returned-setting.js`).
Another found that this hid the setting of a package that exports its functions with `exports[name] = api[name]`, because each reader then had a caller. Such a copy no longer counts as a call.
A first version exempted a copy into any object, and a tester (a model) showed that it refused a package that calls the copy. Only `exports` is exempt now.
A copy in another form, such as behind a `typeof` test or through `bind`, still hides the setting, as in 0.5.0 (`settingOfAPackageThatFiltersItsExportsIsRefused`, an expected failure). No fix was tried for those.
Ignoring tables in the search for entry points was rejected, because a function that only a table reaches may read a scratch variable of its caller.

**Two more kinds.** A variable that is only assigned `true` or `false` needs no parameter (`settingWithoutAParameterIsRefused`). One that is only assigned an optional argument is a setting if its file also calls that function without one
(`settingWhoseReaderAlsoAssignsItIsRefused`). Scripts that call one of 23 real packages and then use it in a handler all still work.

**Still open.** If the script uses the call's result, the rules miss a setter that adds below the first level (`settingInANestedObjectIsRefused`, an expected failure). Comparing those additions is what refused mustache: a registry and a cache inside an object are written alike.
They also miss other setters without a parameter, and an accessor that only handlers call as a getter. A setting stays unnoticed in the `this` of a bound function, in a closure of a factory that is no top-level function,
and in a closure whose module omits a `/* @__PURE__ */` call of a factory with the same variables.

**Test.** In `HandlerModulesTest`: `unexportedSettingOfAPackageIsShippedOrRefused`, `settingWhoseCallReturnsAValueIsRefused`, `reorderedClosuresOfAModuleAreRefused` and `closureOfAnotherModulesFactoryIsCompared`.

**Blocks, getters and aliases** (`definitions/inner-settings.js`). Every scope of a package now reports all its captured variables, and so do the blocks outside functions in the user's modules.
The snapshot also missed a primitive that became an object, members below `_`, typed arrays and additions to instances. Sixteen real packages are accepted after an import, as before.
Blocks inside the functions of the user's modules stay unreported, because their text is part of the code's hash.
