# Script engine

## Problem

Users attach unfinished handlers to a live cluster. The engine must accept modern syntax, stop any run, deny access to
the host, and still handle millions of runs a second.

## Engines

Figures from the prototypes that preceded the implementation: one core, 50,000 briefcases, one message per briefcase at
a time. Differences below 2x were within their noise.

| Engine | ns per run | Why not |
|---|---|---|
| Java | 295 | No sandbox; offered as an explicit option |
| GraalJS 25.0.3, compiled | 1,379 | Chosen; took 22 s to warm up on one core |
| GraalJS, interpreted | 3,272 | The fallback when the compiler is absent |
| Nashorn | 1,465 | A loop cannot be stopped; no destructuring or classes |
| Rhino | 3,391 | Wrong results for `const` and `let` in loops |
| Groovy, dynamic | 1,245 | Reads files by default |

The 25.0 line is the last whose compiler runs on a stock JDK, so the version is pinned.

## The worker is Java code over GraalJS's object model

The plan was a loop and a codec in JavaScript, with one host call per batch. Its prototype reached 435 ns per message,
but cost 1,546 us per message in the first second on one core, and 20 handlers made it 2.3 times slower: the runtime's
own code waited for the Graal compiler and shared its type profiles among all groups.

In Java, HotSpot compiles that code once, a new group does not invalidate it, and Java groups share the loop. The first
second on one core measured 14 to 170 us per run, depending on compiler settings, on a similar workload. The price is a
dependency on `com.oracle.truffle.js.*`, which is not a stable API. It is confined to `io.postrider.script.js`, and
needs the jars on the class path.

## Stopping a run

- `Context.interrupt` hit an innocent run in 53 of 300 prototype trials. A stop request now names its run, and a Truffle
  thread-local action throws only if that run is still current. The error skips `catch` and `finally`.
- Timeouts use thread CPU time. Ticks on which the JVM loaded classes are discounted, up to 2 s.
- Wrong guess: that safepoints cover regular expressions. A backtracking match stopped only once the thread was
  interrupted too.
- `const f = () => { try { f(); } catch { f(); } }` could not be stopped: it stays at the stack limit, where no request
  was delivered. Repeating the request on each tick failed, and so did guarding the action. A poll inserted at the start
  of each `catch` and `finally` block works.
- BigInt arithmetic has no safepoint. The thread is abandoned and replaced, at most eight at a time.
- With the compiler on, GraalJS's stack trace gave the function's line instead of the loop's. Truffle's frames are used
  instead. Interpreted test runs had not shown this.

## Memory

Counting a run's allocations would punish garbage. Old-generation usage included garbage, and stopped a run that held 56
of 768 MiB. The watchdog now compares heap usage after collections with the run's own allocation. ZGC's figure includes
what was allocated during the cycle (a false 500 MiB in a test), so an estimate of that is subtracted.

Nine allocation patterns, on G1 and Serial with 256 MiB and 2 GiB, all failed their run, and a second allocating thread
saw no `OutOfMemoryError`. Its longest stall was 223 ms on G1 and 947 ms on Serial with 2 GiB, on a loaded machine.

Replacing a group's code 6,000 times, the heap after each 1,000 was 46, 47, 53, 53, 54 and 54 MiB.

## Hidden state

Globals, definitions and params are frozen, and `eval`, promises and weak references are removed. `Object.freeze` does
not cover `Map`, `Set` and `Date`, whose mutators are wrapped to refuse a non-extensible receiver, or `Uint8Array`, which
gets a read-only buffer. The first design gave constants a prototype whose mutators throw, which
`Map.prototype.set.call(constant, ...)` bypassed. In one run on saturated cores, a loop of `Map.set` took 2,100-2,600 ns
per call before it was compiled, against 550 ns without the wrapper, and at best 165 ns against 113 ns afterwards.

Each thread has one `ctx` object. A test showed that `Object.freeze(ctx)` broke other groups, so its shape is
checked before each run.

## Stopping a run: the interrupt must not come first

The watchdog first requested a safepoint and interrupted the thread at once. On two cores a test then lost its source
line. Interpreted loops poll the interrupt flag and throw an exception that `catch` and `finally` see, and the stop that
followed had only the function as its location: 65 of 200 runs with a `try` block, and 199 of 200 with the interrupt forced
first. The interrupt, which only regular expressions need, now follows after 2 ms of further CPU time.

## The tests with the compiler

The module's tests run interpreted. In two manual runs with the Graal compiler, 158 and 157 of 159 passed.

- A stop inside a compiled loop names the function's first line, because Truffle gives the function's root node as the
  location of that safepoint. All 60 such loops of a further experiment were stopped.
- One run that only produced garbage was charged with 121 MiB of heap growth; 8 more in a separate process were not. The
  meter cannot tell whose objects were retained. The compiler's own memory is the likely cause, but that is unconfirmed.
