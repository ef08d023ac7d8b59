# A parallel test suite

## Problem

`.ci/run` took 28 minutes on 32 cores, because it was [written for two](test-time.md). Linters, compilation with Error Prone, the
modules, the distribution check and the scenarios ran one after another, and all 120 simulator classes shared one JVM.

## Result

Each test class, scenario, linter and build is a job in one queue. The old script printed no stage times and was not run again.
"Serial" is the sum of a stage's jobs in the first run, which approximates what the stage added to the old script. It overstates
the modules, whose classes shared a JVM and a cluster, `script`, which had four JVMs, and the scenarios, which ran eight at a time.

Both runs used a fresh clone on a machine whose cores all had other work at a lower priority (load average 40 to 60). The first
had 32 cores, no recorded durations and no cached releases. The second had 30 cores, 16 more jobs, the durations and the cache.

| Stage | Jobs | Serial | First run, from and to | Second run, from and to |
|---|---|---|---|---|
| Compilation for the tests, and `lib/` | 2 | 90 s | 0 to 90 s | 0 to 76 s |
| Linters | 7 | 59 s | 0 to 58 s | 0 to 309 s |
| Error Prone and NullAway | 1 | 200 s | 28 to 228 s | 24 to 167 s |
| `protocol`, `routing`, `core`, `replication`, `transport` | 55 | 117 s | 28 to 73 s | 426 to 459 s |
| `script` | 33 | 445 s | 34 to 104 s | 24 to 459 s |
| `server` | 32 | 575 s | 64 to 279 s | 24 to 470 s |
| `bench` | 13 | 112 s | 152 to 244 s | 24 to 473 s |
| `cli` | 18 | 536 s | 162 to 453 s | 24 to 500 s |
| `simulator` | 120 | 2,330 s | 209 to 451 s | 24 to 536 s |
| Earlier releases | 3 | 161 s | 90 to 175 s | 0 s |
| Distribution | 1 | 100 s | 100 to 200 s | 76 to 176 s |
| Scenarios | 46 | 1,276 s | 320 to 566 s | 84 to 545 s |
| All of `.ci/run` | | | 569 s, 2,841 tests | 548 s, 2,982 tests |

Neither run passed. The two failures of the first are described below. The five of the second came from product changes of the
preceding hour; the three that remained on the next commits failed again when run alone, and passed twice after their fixes.

On two cores, reserved cores for every job would take an estimated 85 minutes. So with fewer than eight cores, the simulator's tests
and the linters run at idle priority beside the real-time tests. One such run, without cached releases and on two cores that had some other work, took
53 minutes. Of its 2,898 tests, one failed: a Python test that expected the node to refuse a key of 60,000 characters. A later commit replaced that input, and the test passed twice on the same cores.

## Options

| Option | Measurement | Kept |
|---|---|---|
| Compile without Error Prone for the tests, and analyze in a second directory | Tests start after 28 s instead of 156 s | Yes |
| C2 and the parallel collector for Maven, on three cores | Without analysis 27.4 s against 27.1 s, with 55 CPU s against 31. With analysis 119 s against 156 s, with 269 CPU s against 196. | No: analysis is off the critical path, and CPU time is the limit |
| The parallel collector and a 1 GiB initial heap, with C1 | The same CPU time: 31 s and 194 s | No |
| Analysis of the changed files only (`--since`) | 33 s instead of 156 s | For local runs |
| JUnit's console launcher instead of Maven for each class | A small class takes 1 s. An up-to-date Maven build alone takes 2.7 s. | Yes. The JVM options are read from the poms. |
| Cache the builds of earlier releases | 18, 59 and 84 s on a miss, beside other jobs | Yes |

## Failures and wrong guesses

- **PID namespaces must not share `/tmp`.** A node deletes the socket directories of workers whose process id it cannot find, which
  includes those of every other namespace. The scenarios already had this race. It was found by reading, not by a failure. Each job now has a private `/tmp`.
- **`setsid` defeats `nice`.** The first version started each job in a new session. With `sched_autogroup_enabled`, each session is a
  scheduling group with an equal share. Jobs now have only a process group.
- **Reserved cores would have removed coverage.** On 32 cores a test node had four event loops, and on a share of four cores it has
  one. The Java tests now ask for two on every machine; the scenarios keep the default.
- **`LargeResponseTest` failed under load**: 5,000 `openSubscription` calls timed out after 60 s. Each one compares its name with all
  earlier ones, and the names share 196 characters. One entry blocked the event loops for seconds, so leaders changed and the calls were sent
  again. Comparing hash codes first cut the calls from 12 to 13 s to 2 to 3 s (three runs each, four shared cores, C1). The scan remains quadratic, up to the limit of 10,000 subscriptions.
- **The upgrade from 0.6.0 failed at first**, because the scenario repeated an HTTP sequence with another body. Only earlier releases
  store no hashes of bodies. The scenario now requires `SEQUENCE_CONFLICT` for data of 0.6.0.

## What remains

The queue is limited by reserved cores, not by CPU time: the first run used about 6,450 of 18,100 core-seconds. Cluster tests reserve four
cores and use about 1.4. Two cores for those that mostly wait would save an estimated minute, at the cost of their margin under load.
