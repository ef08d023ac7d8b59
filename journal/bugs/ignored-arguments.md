# `writeTextFile` ignored `{append: true}` and overwrote the file

- **Found by:** a tester (a model).
- **Cause:** Only the functions that had options checked them. Any other argument was ignored, as were unknown HTTP parameters and unknown keys of a group value.
- **Fix:** `Namespace` takes each function's parameter count and refuses further arguments; `Routes` does the same with each request's parameter names.
  `writeTextFile` has `append`. Python's signatures already refused unknown arguments.
- **Handlers:** `ContextCalls` checks the calls on `ctx` in the text, at `defineGroup`. It misses a context under another name in a helper, and source text that a Java client attaches.
- **Not built:** A check in each run would suspend stored groups that pass a surplus argument. A marker in new code would exempt them, but it changes
  the hash of every group, so that a repeated script would conflict with its own groups.
- **Tests:** `ApiReferenceTest.everyFunctionTakesExactlyItsDeclaredArgumentCount`, `definitions/surplus-arguments.js`, `RepeatedRequestTest.requestWithAnUnknownParameterIsRefusedAsAWhole`.
