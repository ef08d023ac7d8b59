# Replacing a definition of 0.5.0 by itself broke its stored constants

Found by a tester (a model) in the upgrade step that calls `replaceGroup` once. A stored `this.phases.idle` became a copy if the briefcase also held its alias, and a stored arrow function suspended the group.

**Cause.** Release 0.5.0 printed a definition as a tree, so an alias was two objects, and an arrow function had the name of its key. The replacement never let two objects become one, and compared functions by name.

**Fix.** Two stored constants may become one unless both are keys of a `Map` or `Set`, which would lose an entry. The comparison ignores aliases, and the name of an anonymous function; in a bundle, its text must then be equal.

**Cost.** One more scan of the briefcase if two constants have the same counterpart. Not measured.

**Test.** `definitions/tree-definitions.js` in `HandlerModulesTest`.
