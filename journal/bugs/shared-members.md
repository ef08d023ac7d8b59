# `defineGroup` took exponential time for a constant with shared members

Found by a tester (a model), also in 0.5.0. A module's plan of 30 steps, each with `next` and `onSkip`, kept `defineGroup` from returning.

**Cause.** The check whether a value is only data followed every path.

**Fix.** It remembers the objects that it has finished. The comparison at a replacement, which expands aliases, has a limit for the same reason.

**Test.** `definitions/member-aliases.js` in `HandlerModulesTest`.
