# The time of the test suite

Superseded by [parallel-test-suite.md](parallel-test-suite.md).

## Problem

`.ci/run` must finish in 15 minutes on two cores, and took 12.5 to 13.3. Its steps ran one after another. Compilation and
most simulator tests use one core, and the tests with real clusters often wait.

## Options

The two cores were shared with other jobs, and each figure is one run.

| Change | Before | After | Kept |
|---|---|---|---|
| Run the simulator's tests at the lowest priority beside the other tests | 219 s after the others | 54 s after the others | Yes |
| Compile the modules in parallel, before any test | 156 s | 118 s | Yes |
| Two JVMs with the serial collector, on four simulator test classes | 76 s | 63 s | Only the collector, with a 1 GiB heap. Its own gain is unknown. |
| The optimizing compiler in those two JVMs | 63 s | 80 s | No |
| An initial heap of 1 GiB for Maven | 9.2 s of collections | 8.7 s | No |
| Test nodes without bytecode verification and huge pages | 21 and 25 CPU seconds per cluster start | 23 and 22 | No |
| The whole of `.ci/run` | 756 s, 1,003 Java tests | 628 s, 1,036 Java tests | |

Running the modules with real clusters in parallel was not tried, because it would change the timing of their fault tests.
A profile of the simulator's tests is flat: no project method has more than 5%. The cores were idle for 7% of the second
run, so a further gain needs less work.
