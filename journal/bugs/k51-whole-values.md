# K51: some small changes are replicated whole

A known limitation, which the manual lists. Not attempted, because it is only speed work.

| Case | What a commit does | What would avoid it |
|---|---|---|
| A long string changes | Replicates all of it | Pages for strings, with boundaries that depend on their content |
| A collection is reassigned | Replicates the new collection | Matching its pages with those of the old one |
| A large typed array is used | Compares all its pages | Tracking writes, which V8 does not report |
| The code has a package with mutable data | Encodes the briefcase after each run | Tracking which package objects a run stores |
| A Java briefcase changes | Writes all of it, and replicates the changed top-level keys | An interface through which a codec writes changes |

In each case the stored value and every result are correct, and `maxBriefcaseBytes` bounds the commit. The cost is time and traffic in proportion to the value, where the design wants it in proportion to the change.
Each remedy is a new mechanism, and the first two change the stored pages.

**Test.** The expected failures are `appendToALongStringCommitsOnlyTheChange` and `reassignedCollectionCommitsOnlyTheChange` in `PagedBriefcaseTest`.
