# A setting in a closure or a package's variable is lost

Open. A known limitation, which a tester (a model) reproduced: after a script calls a package's `setLimit(50)`, handlers use the default. Nodes evaluate the package again, and `defineGroup` compares only what it exports.

**Failed attempt.** Comparing the top-level variables of ES module packages refused 2 of 13 working scripts that had only called a package: `lodash-es` for `idCounter`, and `fraction.js` for the scratch variable `opN`.
That did not yet cover closures or CommonJS. Nothing distinguishes these from a setting, so it was reverted. Shipping the changed variables would avoid the distinction,
but must copy all hidden state to keep it consistent, and was not tried.

**Test.** The expected failure `HandlerModulesTest.unexportedSettingOfAPackageIsShippedOrRefused`.
