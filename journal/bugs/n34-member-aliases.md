# Members of a definition lost their shared objects

Found by a tester (a model). In `{phases, limits: new Map([[phases.heating, 250]])}`, a handler's `this.limits.get(this.phases.heating)` was undefined.

**Cause.** A self-contained definition was printed as a tree.

**Fix.** A second reference to an object makes it a bundle, which keeps each object once. A function that is several handlers does not count, so that such a group keeps its text.

**Cost.** Such a definition has a new source text, so attaching it again is a conflict, and its state is checked after each run like that of any bundle.

**Test.** `definitions/member-aliases.js` in `HandlerModulesTest`.
