# Which run a worker's end fails

## Problem

In the black-box check, a healthy controller answered `VETOED` after a SIGKILL of the worker process. The run that had last
reported progress was blamed at once, also in the shared process, which any group can abort. The same rule refused valid
definitions, and cost a long handler run one of its attempts.

## Decision

No run is blamed when its isolate in the shared process is lost. Hooks and code checks then use a process of their own for 10 s.
In such a process, as in a long-run lane, a run fails when the third process ends during the same handler, code and mailbox, or the
same hook call. The count is kept for an hour after its last crash, so further attempts cost one process each.

A SIGTERM is not counted, nor is a SIGKILL while `oom_kill` in `/proc/vmstat` is unchanged since the process started. The exit
status arrives after the socket closes, so the correction happens at the next crash.

| Rejected | Reason |
|---|---|
| Repeating the hook in the shared process | A handler that keeps aborting that process would still decide the verdict. |
| Never blaming a run for a SIGKILL | The kernel's out-of-memory killer sends it too, so a faulty run would repeat for ever. |
| Answering `UNAVAILABLE` | A refusal is logged, and is then the result of every copy of the request. |

## Open

If ten attempts lose their process or cannot start one, the request is still refused with `VETOED` or `INVALID_ARGUMENT`. The
message says that the worker process is not available.

## Connections to a dead process

On two cores, `WorkerIsolationTest` once saw a healthy batch evicted three times after a crash. By the code, the pool offers a process until its monitor notices the end, and each connection to it
cost an eviction. A refused connection to a process that had been ready now goes to the next one. The cause is inferred. `RemoteWorkerTest.refusedConnectionCostsNoEviction` forces that order, and fails without the fix.
