# N271: After a move, a cached frozen instance was a plain object

Found by a tester (a model) in 0.7.0. The cause and the fix are those of [N270](n270-shifted-class-ids.md): a table that was built during a run took the new entry of a package's cache for a constant.
An instance that 0.7.0 stored in that way has no class in its bytes, and opens as its data.

**Test.** `definitions/changed-package-ids.js`.
