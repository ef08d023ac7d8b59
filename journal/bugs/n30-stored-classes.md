# A replacement gave stored instances another class

Found by a tester (a model). After `replaceGroup` with one more top-level class, a stored `UpperLimit` was a `LowerLimit`, and a stored constant was a copy.

**Cause.** A briefcase names a class or constant by an id, which in a bundle is the object's index. The replacement looked the old index up in its own table.

**Fix.** The worker now gets the previous definition with a replacement, resolves the stored ids with it, finds each object's counterpart by variable
name and path, and rewrites the pages whose ids would change their meaning. A class must also keep its name. If the new code lacks a stored class or
function and has no `migrateBriefcase`, the replacement fails and names it.

Stable ids were considered and not built: briefcases of format 2 hold indexes, which only the old code can resolve, so they needed this conversion anyway.
The stored format is unchanged. An instance that 0.5.0 has already given another class cannot be recognized.

**Cost.** A replacement scans the encoded briefcase, evaluates the old code if it finds an id, and replicates the rewritten pages. Not measured.

**Test.** `definitions/replacement.js` in `HandlerModulesTest`, and `definitions/differential.js` in `ClusterModulesTest`.

**A missed path.** `resumeGroup` with `skip` installed the new code without a worker's task, so the first fix still changed classes there (`ClusterModulesTest.skippedMigrationKeepsStoredClasses`).
In format 3 it now skips only `migrateBriefcase`, and accepts the loss of a class. If the conversion itself then fails and is skipped too, the ids stay unconverted.

**Shifted elements.** A tester (a model) inserted a rule before a stored one in an array, and the briefcase got the inserted rule, because elements were paired by index and functions compared by name.
Elements with code are now paired by content and source text, then by function name, and by index only if the length and all other positions are unchanged. An ambiguous one counts as missing.
`definitions/replacement.js` has the cases.

**Regressions of that matching.** A tester (a model) found two. Editing `[v > 85, v > 95]` to `[v > 95, v > 105]` silently moved the stored rule to index 0, because equal text outranked the index.
A move of an anonymous element is now refused if the list also has edits, and the error says that the index is ambiguous. A moved regular expression, which was refused, is now found. `definitions/replacement.js` has the cases.

**Closures of one factory.** The second was that appending to `[85, 95].map(createRule)` was refused, although 0.5.0 kept the stored rule, and a swap silently swapped it. The closures have the same text.
The worker now reads their scopes through V8's debug interface, and adds the captured values to the text. Bound arguments and private fields count too. Instrumenting the bundle was rejected: it would change
the code hash, and would not help code that 0.5.0 stored. The first version still moved a rule in `[85, 95]` to `[95, 105]`, because the closures shared a name; a name now counts only if it is unique in its list.
A tester (a model) then found that a table which all closures capture made every element look edited, so an append was refused and a swap gave another rule. Captured values now only break ties: first primitives, then unshared objects, then all.
It costs one host call for each function in a list at a replacement, and a wrapper around `bind`. Neither was measured. The test is `definitions/stored-closures.js`.
