# `safeParse` of zod 4 failed in handlers

Found by a tester (a model). Reading the error of a failed parse threw `Cannot define property toString, object is not extensible`, and a handler that caught errors got that message instead of zod's.

**Cause.** The state guard seals the prototypes of packages, so that no run has to compare them. Zod adds members to a prototype when it creates the first instance.

**Fix.** If a run defines a property on such a prototype, the worker discards the run, also if the handler caught the error. It then loads the code again with extensible prototypes, whose changes are undone after each run.

**Rejected.** Never sealing would give every package mutable data, and so encode every briefcase after each run. Changing the guard's text would change the hash of attached code.

**Cost.** Such code is loaded twice in each worker. A schema that the handler builds itself makes a lasting change, so each run loads zod again: 580 to 680 ms for each of four messages in a test mailbox.

**A regression.** A tester (a model) found that `defineGroup` refused a group once the script had used any zod schema, because it compared the members that this had installed. It now ignores a package's added non-enumerable functions.

**Not changed.** An assignment to a sealed prototype still throws. `defineGroup` still refuses a schema that the script has already used.

**Test.** `definitions/lazy-prototypes.js` in `HandlerModulesTest`. `parse` and `safeParse` of zod 4.7.4 were run in a test mailbox before and after the fix.
