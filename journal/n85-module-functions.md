# `defineGroup` dropped a function that the script had set in a module

Found by a tester (a model). After `settings.isViolation = ...`, or a new regular expression or instance, handlers used the module's default without an error.

**Cause.** The check compared only the enumerable members of two objects.

**Fix.** It also compares patterns, prototypes, and the name and line of each function. The text of a function cannot be compared, because a bundle edits it.
Two functions of one module with the same name and line, such as two results of a factory, still count as equal.

**Test.** `definitions/module-settings.js` in `HandlerModulesTest`. The check accepts 13 npm packages that were tried.
