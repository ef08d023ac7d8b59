# The control script runtime

All figures are from a 32-core machine shared with other builds and clusters (load average 45-75), with three local
nodes. Treat differences under 2x as unresolved.

## Where the API lives

The first plan was a JavaScript layer that validates options and batches `sender.send` calls in a typed array. It was
dropped unmeasured, because a script that sends and then computes would have held its messages back. The API is Java
instead, with one host call per message. Results cross as one encoded value, so scripts get native objects.

`help()` parses `postrider.d.ts`, and a test compares its function list with the real globals.

## Compiled or interpreted scripts

Problem: a script that only connects and defines a group took over 3 s. The Graal compiler needs
`--upgrade-module-path`, which turns class data sharing (CDS) off.

| JVM | Wall time | User CPU |
|---|---|---|
| Graal compiler (3 runs) | 3.2-3.7 s | 12.2-14.4 s |
| Interpreter (3 runs) | 2.2-2.4 s | 7.4-7.5 s |
| Interpreter, dynamic CDS archive (2 runs) | 1.3-1.5 s | 4.3-4.5 s |
| Interpreter, AOT cache (3 runs) | 1.9-2.0 s | 4.4-5.0 s |

Both archives were trained on the measured script. The launcher trains on one that does not connect, so it gains less.

`benchmarks/control-script.js`, 200,000 mailboxes, three alternating runs on a warm cluster, in seconds:

| Call | Graal compiler | Interpreter with CDS |
|---|---|---|
| `createMailboxes` | 6.1, 5.4, 3.2 | 2.6, 3.1, 2.8 |
| `attachGroup` | 1.3, 1.1, 1.0 | 1.1, 1.0, 1.0 |
| `replaceGroup` | 0.9, 0.8, 0.6 | 0.8, 0.7, 0.9 |
| `getBriefcases` | 1.6, 2.1, 1.3 | 1.4, 1.4, 1.2 |
| `listMailboxes` | 3.3, 3.2, 2.7 | 3.1, 2.4, 2.3 |
| `detachGroup` | 3.4, 2.7, 1.4 | 3.6, 1.2, 1.4 |
| 2,000,000 sends | 4.7, 3.6, 2.6 | 5.5, 6.7, 6.1 |
| User CPU of the whole script | 76, 90, 95 | 48, 43, 40 |

Wrong guess: that bulk calls need the compiler. They spend their time in Java, and only the compiled runs missed the 5 s
target. A 30,000,000-iteration arithmetic loop took 4.2 s compiled and 8.0 s interpreted (one run each). The interpreter
with CDS is the default; `POSTRIDER_SCRIPT_JIT=1` selects the compiler.

## Pipelined sends

Sends were the one call that the interpreter made slower. A JFR profile put only a third of the script thread's samples
in the host function. Each host function was wrapped as `(...values) => implementation(...values)`; binding it with
`Function.prototype.bind` gives the same named function without an interpreted frame, rest array or spread.

Thousands of messages/s to 1,000 mailboxes, flush included, in three alternating processes:

| Function object | First million | Second to fourth million |
|---|---|---|
| Wrapper | 235, 314, 311 | 358-646 |
| Bound | 484, 393, 537 | 610-1,321 |

## Choices where the interface is open

- `attachGroup`'s `timeoutMs` could mean the call or a handler run. It limits the handler run, so a limit of 200 ms cannot
  make the call time out.
- `succeeded`, `failed` and `unknown` are arrays of names, so they can be passed back as selectors.
- `status` exits with 0 when the cluster is unhealthy, so that exit code 1 means that there was no answer.

## Known gap

An uncaught value that is not an `Error` (`throw 'text'`) has no line: GraalJS evaluates a module through a promise, and
the rejection carries only the value.
