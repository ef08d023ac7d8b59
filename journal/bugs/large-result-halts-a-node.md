# A large result can halt a node

Open. `scenario/heap.test_results_of_any_size_halt_no_node` gives twenty groups a briefcase of 20 MiB each. In some runs a node halts with an `OutOfMemoryError`.

| Commit | Failed runs, several at a time on 32 cores |
|---|---|
| 2112a0a4 | 3 of 34 |
| b97f9f94 | 1 of 24, and once in a whole `bin/verify` |

The two stacks that were read, both of 2112a0a4, end in `ResultReader.readChange`, which copies an admitted result out of its frame. So the admission probably counts too few copies of the result,
or the heap has no contiguous space for it. Neither guess was tested. The scenario is unchanged, and right to fail.
