# N143: A field's arrow function has no name in handlers

Open. Found by a developer (a model), also in 0.5.0. In a module's `class Limit { isAbove = (value) => value > this.max }`, a handler reads `new Limit().isAbove.name` as an empty string.

**Cause.** `StateTracker` wraps an initializer that captures `this` in a comma expression, and JavaScript infers no name through one.

**Failed attempt.** Wrapping the function in `{ isAbove: ... }['isAbove']` restored its name. But it changed the text of each bundle with such a class: on a real cluster, a script that ran again was refused with `is attached ... with other code`.
Correcting the text in the worker would keep the hash, but was not built: a briefcase stores a function with its name, and by the code a stored one would no longer match after the upgrade.

**Test.** `HandlerModulesTest.arrowFunctionOfAFieldHasItsName`, an expected failure.
