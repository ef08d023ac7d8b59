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

## Fourth reading

A model that had written none of them read the changes from `2e2546d` to `b7b03c0`, and the adapters against library sources.

| Finding | Fix | Test |
|---|---|---|
| A heap shortage refused the retransmission of an attach whose controllers were running. The original was then applied. | A copy waits for the verdict of the first. | `RefusalRetryTest` |
| The reverse, also for a create: the shortage ended between a refusal and a copy. | A leader remembers 4,096 refusals. | The same |
| A former leader's refusal reached the client after the new leader had applied the call. | The client accepts only the answer of the node to which it sent last. | The same |
| A controller that refused a create after over 1.5 s caused a `TIMEOUT`. The third reading's fix answered each copy with `UNAVAILABLE`, so the client never saw the refusal. | A copy shares the response. | The same |
| A 0.2.0 node closes its connection on `ReleaseLostName` or `QueryMailbox`, and the caller repeated them without end. | They fail at the first disconnect. | `ClusterClientTest`, with a model of the old node |

Logging refusals would be exact, but 0.2.0 followers cannot decode a new command. Reporting every refusal of a retransmitted
call as `unknown` would do that to each slow veto. See [refusal-outcome.md](../bugs/refusal-outcome.md) for the final design.

| Source | Read | Result |
|---|---|---|
| Netty 4.2.21 | `SingleThreadIoEventLoop`, registration in `AbstractChannel`, `HttpServerCodec` | The loop's overrides hold: it blocks only if `hasTasks` is false. The codec limits pipelining to 128 requests, which the manual now says. |
| Netty 4.2.20 | `runAllTasks`, scheduling, removal of a `ByteToMessageDecoder` | As assumed |
| Netty 4.2.7 | Writes, failures and close in `SslHandler`; the epoll loop, registration and socket options | As assumed. The repository had no sources of these modules for 4.2.20 or 4.2.21. |
| Truffle 25.0.3 | `Context.enter`, `close` and `interrupt`, thread-local actions, the resource cache | As assumed. A late action on a closed or left context does nothing. |
| JDK 25 | Positional reads and writes in `FileChannelImpl`, and the alignment checks of direct I/O | As assumed |

`duplicates` reported only interface methods, field lists and option declarations. `SendChannel` and `ShardReplica`, the largest
files, were not split: the first is one state machine whose fields are prefetched together, and the second only connects parts.

## Fifth reading

A model compared the remaining adapters with the Linux manual pages and headers, and the sources of JDK 25, Truffle and GraalJS 25.0.3.

| Code | Read | Result |
|---|---|---|
| `CompilerPriority` | `getpriority(2)`, `linux/resource.h` | The signature, `PRIO_PROCESS` and the nice value per thread hold. One mismatch: with `CAP_SYS_NICE`, the call does not fail on a thread of lower priority, so a node that root started with `nice` raised its compilers' priority. It now reads the value first. |
| `HugePageBuffer` | `madvise(2)`, `mman-common.h`, `SegmentFactories` | The constants hold. The JDK aligns the segment within a larger allocation and zeroes it, so `MADV_DONTNEED` discards only zeros and no allocator data. |
| `FileDisk`, `MetadataFile` | `fsync(2)`, `FileChannelImpl.force`, `UnixFileSystem.move` | As assumed. `force` needs no writable channel and repeats after `EINTR`. `ATOMIC_MOVE` is one `rename`. The file is synced before it, and the directory after it. |
| `ObjectTemplate` | `LocationImpl.set`, `ExtLocations`, `DynamicObjectSupport.grow` | As assumed. The first `set` allocates the whole shape's storage. A value of another type throws the checked exception before any write, and object locations update their type assumptions. |
| `ObjectFactory` | `JSOrdinary`, `JSNonProxy`, `JSObjectFactory` | As assumed. GraalJS also makes a hash table of an object whose first key is an index, and such a sample yields no template. The prototype is a field only in an engine with several contexts. |
| `ObjectLayout` | `JSShapeData`, `PropertyGetter`, `Shape.makePropertyGetter` | As assumed. A getter checks the shape. A shape without a prototype property would have no getter for it, but no expression below produced one. |
| `FlatMessageNode` | `JSArray.createZeroBasedObjectArray`, `canStore` of each location | As assumed. The array takes ownership of its argument, which is new for each message. |

Thirty-one expressions with null or changed prototypes, index keys, up to 1,100 keys and changing field types went through a briefcase
and a message on a running cluster. Each came back with equal JSON or was refused with a reason.

`duplicates` again reported no repeated logic among its 40 largest pairs, or among the identical ones of the first 200.
`RecentRefusals`, `RecentCache` and `Locator` share only a three-line eviction, with different orders or locking, and stay separate.

## Sixth reading: V8, format 2 and references

A model that had written none of them read the adapters of the libraries added since `031e356`, and fuzzed the new decoders.
It found no mismatch with a library. The faults were in our own traversals.

| Library | Read | Result |
|---|---|---|
| Javet 6.0.5, Java | `V8Runtime`, `V8Host`, `JavetLibLoader` | Only primitives cross per request, so no handle accumulates, and `close` releases the rest. `terminateExecution` needs no isolate lock and excludes `close`. The heap callback is registered once; a second registration would abort. Nothing is extracted or purged at run time. |
| Javet, JNI | The first half of `javet_jni_core_v8.cpp`, and `javet_exceptions.cpp`, from earlier versions | Cancelling a termination takes no lock. A Java exception in a host function becomes a JavaScript `Error`. |
| Closure Compiler | `jdeps` on the parser package | It needs only Guava and one annotation, so the other exclusions are safe. |

| Finding | Found by | Fix | Test |
|---|---|---|---|
| A create with cyclic params overflowed the event loop's stack in `SpecHash`, which halts a node. | Reading, then random requests | Params with references are hashed and compared as bytes. | `RandomRequestTest`, `StoredDataFuzzTest` |
| Java copied a buffer for each view, without limit in a cyclic value or in nested views. | Reading | Copies have the limit of references. | `ReferenceLimitsTest` |
| JSON repeated a buffer of a cyclic value without limit, and followed a chain of references to any depth. | Reading | The same limit, and 256 levels | The same |
| A circular list of briefcase pages would fill the heap. | Reading | A page is read once. | The same |
| In format 2, one byte decodes to about 70, so a device's 9 MiB frame could take 600 MiB. | Calculation | The role limits the list elements of a request. | `CodecTest` |
| A malformed frame from a worker would halt the node, and results for more runs than the task had were accepted. | Reading | The node discards the results and the isolate. | `ResultReaderFuzzTest`; none for the discarded isolate |
| The value decoders disagreed on named properties that are no object, and on the range of a view of type `ArrayBuffer`. | Jazzer | All refuse both. | `ScriptCodecTest` |

Jazzer ran after the other fixes, and found only the last. Its inputs had at most 4 KiB, too small to show amplification.

| Jazzer target | Inputs | Seconds |
|---|---|---|
| `StoredDataFuzzTest`: five stored types in formats 1 and 2, pages, params | 605,435 | 81 |
| `WireFuzzTest`'s check, and JSON to values | 57,263 | 71 |
| `ResultReaderFuzzTest` | 4,324,290 | 51 |
| `ValueDecoderFuzzer` | 177,324 | 122 |
| `ParsedSource.parse` | 115,932 | 51 |

`RandomRequestTest` passed 40 seeds of 4,000 requests from a device and an operator, sent directly and through relays.

## Seventh reading: the remaining libraries and decoders

| Library | Read | Result |
|---|---|---|
| V8 15.9 | Javet's `V8Flags`; excerpts of `flag-definitions.h`, `flags.cc` and `heap.cc` from earlier versions | An unknown flag makes V8 print an error and ignore the later ones. The library contains the names of all seven, and workers print no such error. Javet adds `--use-strict`, which the manual promises anyway. |
| V8's immutable `ArrayBuffer`, which is experimental | Only tested | None of 29 ways to write changed a constant, also after 400,000 calls on a mutable array (`ImmutableBufferTest`). |
| uPlot 1.6.30 | `setData`, the ranges of scales and the legend's values in `uPlot.esm.js` | Null ranges and values are handled, and it writes no HTML. One mismatch: it searches the times by bisection, but they came from the wall clock. Samples from before a step back are now dropped. |
| Playwright | The documentation of `Clock`; the repository had no sources | `install` does not pause time, so refreshes also occur by themselves. No assertion depends on their absence. |
| Guava 33.8 | `jdeps` on Closure's parser | Only the parser uses it: `Preconditions`, `Splitter`, `Strings` and collections, which all resolve. Its source was not read. |

| Finding | Fix | Test |
|---|---|---|
| HTTP accepted a `clientId` with any shard. Timers would wait 10 minutes for one that does not exist, and the gateway kept a route for each. | The id is signed for the token's name. | `ClientQueryTest` |
| An answer with too few sequences counted as a client that is gone, so its watchdog could raise a false alarm. | It is refused, and the query stays open. | The same |
| The limit on expansion applied to each body of a page. 2,000 bodies of 100 bytes stood for 10 GB of JSON, and its tree was built in the node's heap. | Repetitions share their nodes, and a page ends after 4 MiB of JSON. | `HttpApiTest`, `ReferenceLimitsTest` |

Reading found all three. The seeded tests ran after the fixes:

| Test | Inputs | Result |
|---|---|---|
| `RandomHttpRequestTest`: mutated requests to 12 endpoints, and mutated signed tokens | 12,000 | No `INTERNAL`, and no accepted token |
| `BindingFuzzTest`: mutated briefcases, pages and bodies in V8 | 3,000 | Each run ended, and the next valid one committed. |
| `IsolateTest`: mutated requests to the binding | 100,000 | Each returned or threw, and the next valid one had the same result. |
| `BindingFuzzTest`: generated source text for `projection.js`, which `escape-analysis.js` also scans | 1,500 | No hidden read and no exception |

Malformed bodies, which a device can send, always failed with their cause. In a run with larger briefcases, a third of the corrupt pages cost the isolate or
a timeout. Pages come only from the binding's own encoder, through checksummed logs, so the decoder stays without those checks.

Not covered:

- No test checks that `escape-analysis.js` flags all that it should.
- Nodes trust each other. Random requests of the node role hung the catalog with a huge loop count, and halted nodes with an empty list of voters. Both
  are now refused, and 40 seeds of 500 catalog requests pass. With well-formed but false lists of voters, 35 of them leave a shard unreachable. The node role's requests to other shards are not fuzzed.
- The node trusts the length of a worker's frame, up to 2 GiB, and the briefcase bytes in it.
- The wire format accepts a client id with any shard. A device can thereby delay its mailbox's timers, as it can with a false answer.

## Left as it is

- `RunMonitor` ends a run with a release store and then reads the stop request, which the processor may reorder. A Java run that
  ends within nanoseconds of its stop can leave the interrupt to the next run, which may fail and is retried. This was not
  observed. A fence would cost every run.
- An HTTP client that shuts down its output before the response gets none. Netty closes the channel at the end of input.
- A client that closes while it is still dialling does not return that connection's queued buffers to the pool.
- A delete without `force` does not wait for subscriptions. The manual said that it waits for accepted messages; it now says
  what is discarded. Waiting would change how existing logs are applied.
