# N320: `f.bind()` was refused with a SyntaxError

Found by a tester (a model) in 0.7.0. Packages that Babel has compiled contain such calls.

**Cause.** `SourceEditor.wrapRange` put the suffix of an empty range before its prefix. It now inserts both as one text, so no other bundle changes.

**Test.** `definitions/empty-bind.js`.
