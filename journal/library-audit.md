# The code against its libraries

## Problem

The simulator replaces sockets, files and the script engine, so it cannot find a wrong assumption about them. A model that
had written none of the code read those adapters, looked up doubtful calls in the sources of JDK 25, Netty 4.2.21 and
GraalJS 25.0.3, and used the product from a clean clone with about 150 ordinary mistakes.

## Mismatches

| Library | Assumption | Fact | Effect | Found by |
|---|---|---|---|---|
| Netty | A listener on `register()` runs before the channel's first event. | A listener added to a completed future runs as a later task. | A connection that closed in between had an empty pipeline, and the exception halted the node. | Use: one of five nodes died on a busy machine. Connecting and resetting in a loop reproduced it in 0.4 s. |
| GraalJS | An array's elements are in its storage. | `Object.defineProperty` moves an element into the shape. | The element became a hole in a message. | 51 expressions, each passed through a briefcase, a handler's send and a script's send |
| GraalJS | A plain object is a `JSOrdinaryObject`. | `match.groups` has a class of its own. | It could not be sent or stored. | Use |
| systemd | `/dev/shm` outlives the service. | `DynamicUser` implies `RemoveIPC`. | With one machine down, a process restart on a second would have stopped their shards. The corrected unit was not run. | Reading `systemd.exec(5)` |
| JDK | A full disk says "No space left" or has no usable bytes. | A user quota does neither. | The node would halt. `FileDiskTest` checks the error texts; no test uses a real quota. | Reading |
| JDK | `Files.createDirectories` is enough for a local cluster. | It does not sync the parent. | None seen. `FileDiskTest` observes the syncs with Flight Recorder. | Reading |
| JDK | An `IOException` explains itself. | The common ones carry only a path. | Errors showed class names. | Use |

Reading missed the worst one twice, in the first audit and in this one, minutes before it occurred. The method's comment
stated the assumption, and both readers believed it.

## Assumptions that hold

| Area | What was checked |
|---|---|
| File channels | Every read and write loops on a partial result. The rest of a partial direct write uses the buffered channel. Only script threads are interrupted, and they use none of the store's channels. |
| Durability | Segments, snapshots and metadata sync the file and then its directory. A failed `force` halts the node and is never retried. Start-up syncs what the last process left. |
| Locks and mappings | Only one descriptor opens the lock file. Workers get copies of messages, so closing a scratch file's arena cannot race with them. A page is written before it is used through the mapping. |
| Netty buffers | Inbound buffers are released on every path, and queued ones when a connection closes. |
| Truffle | A context is entered by one thread at a time. A stop request names its run, so a late safepoint does nothing. |

## Third reading

A model that had written none of them read the changes of release 0.2.0 to the runtime modules, from `802ce8f` to `2e2546d`.
It found no way to lose, repeat or reorder a message. It checked library calls from memory of their documentation, and ran
only those that have a test below.

| Finding | Found by | Fix | Test |
|---|---|---|---|
| A create was reported as `DISK_FULL` and `notApplied`, and then applied. The disk filled between the request and its retransmission or retry. | Reading | The directory defers a copy of a request in progress, and answers for existing names on a full disk too. | `CreateRetryTest`, three cases |
| The same happened to an attach when the heap filled. | Looking for the same pattern | A copy of a proposed operation skips the checks. | `HeapLimitsTest` |
| A group committed 230,000 timers at a limit of 209,715. | The black-box check | Commits in flight count. A refusal that rests on that estimate only repeats the task. | `HeapLimitsTest` |
| A starting node deleted the watermarks of running nodes in other mount namespaces. | The black-box check | It deletes only unlocked ones that are a day old. | `WatermarkFileTest` |

Naming the watermark by the directory's inode would also separate containers that use the same path. It was rejected: an old
directory that is renamed back would find its own old watermark, and count as current.

The first test of the timer limit passed without the fix, because the simulated log was faster than the handler. It now delays
replication by 25 ms.

## Left as it is

- A refusal can still overtake an attach whose controllers are running, if a controller changes or the heap fills just then
  and the request is retransmitted within that time.
- An HTTP client that shuts down its output before the response gets none. Netty closes the channel at the end of input.
- A client that closes while it is still dialling does not return that connection's queued buffers to the pool.
- A delete without `force` does not wait for subscriptions. The manual said that it waits for accepted messages; it now says
  what is discarded. Waiting would change how existing logs are applied.
