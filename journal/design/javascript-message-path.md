# The JavaScript path of a message

## Problem

A hot mailbox's leader spent more than half of its time per message in the worker, and the two handlers were a tenth of that. A third was
the size bound after each run ([K19](../bugs/k19-transient-briefcase-size.md)), and another third was decoding each body once per group.

## The size bound

A commit can follow any run, so the limit must hold after each, or commit timing decides the verdict.

| Option | Result |
|---|---|
| Check at fixed offsets, and let the commits in between exceed the limit | Rejected. Such a commit meets the heap's limit instead, so timing decides again. |
| Bound the growth by the bytes that a run allocates | Rejected. `new Array(1e9)`, `'x'.repeat(3e8)` and many references to one string allocate almost nothing. |
| Prove from the source text that a handler cannot grow its briefcase | Rejected. `digests[slot] = 0` can, and most handlers have such a statement. |
| **Compile the bound for the briefcases' usual layout** | Chosen. The promise is unchanged. |

The briefcases of one code nearly always have the same keys. The size of such a briefcase is a constant plus the lengths of its strings and arrays. Compiled
code verifies the layout by the number of keys and the types of the fields, most of which V8 folds into one check of the hidden class. Any other
briefcase takes the traversal, and a code adopts a new layout after 32, 64, 128 and so on misses.

## Bodies

- A reader compares the keys of a body with those of the previous one as constants, instead of hashing them and looking up its shape twice. It reads short strings inline.
- Primitive values are immutable, so groups can share them without any analysis of their code. A task copies each body for the next task of the same
  records before its own handler sees it. A body with an object among its values is decoded for each group.
  Freezing a shared body was rejected, because a handler may change its body or keep it in its briefcase.
