# `defineGroup` dropped a function that the script had set in a module

Found by a tester (a model). After `settings.isViolation = ...`, or a new regular expression or instance, handlers used the module's default without an error.

**Cause.** The check compared only the enumerable members of two objects.

**Fix.** It also compares patterns, prototypes, and the name and line of each function. The text of a function cannot be compared, because a bundle edits it.
Two functions of one module with the same name and line, such as two results of a factory, still count as equal.

**Test.** `definitions/module-settings.js` in `HandlerModulesTest`. The check accepts 13 npm packages that were tried.

**Missed cases.** A tester (a model) found that the check ignored symbols, accessors, the bytes of a `DataView`, the entries of a subclass of `Map`, and two functions of one line that swap positions.
It now compares them, the last only if the bundle has not edited both. The same test covers them. Of 16 npm packages that a script had used, only zod is now refused, whose run failed in 0.5.0.
Scripts get a `bind` that records its target and arguments, so those are compared too. The bound `this` is not, because it may be a package's internal state (K16).
