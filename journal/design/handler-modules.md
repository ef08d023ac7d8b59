# Modules and packages in handlers

## Problem

A handler could not call a helper function, use a class or import a library. The console also called GraalJS's internal classes
to print, check and encode values, which pinned its version.

## Parser

| | Closure Compiler's parser | swc4j 2.2.0 |
|---|---|---|
| First parse | 100 ms | 410 ms, with a native library per platform |
| lodash.js | 116 ms | 138 ms |
| 20,000 nested brackets | An error | Ended the JVM |
| Missing syntax | Import attributes, `export * as`, `using`, identifiers above U+FFFF | None found |

Nodes check source text too, so the pure Java parser won. `ParsedSource` masks its first two gaps.

## What is shipped

A definition becomes one expression with its own loader, so the engine, the log and moves needed no new concept. A self-contained
definition keeps the text of 0.4.0, so a rerun script finds the same hash.

- A script's constants are copied by value. Shipping their initializers would silently lose `table.limit = 85`.
- Modules are shipped as source, because no API reads a closure. The console evaluates the result and compares it with the live values.
  An added method exposes private fields to that comparison. Closures and a package's unexported variables are not compared: a cache that the script has filled would look like a setting.
- Unused declarations are dropped. Three functions of simple-statistics take 15 kB, most of it the loader and the guard.
- A snapshot stores equal code once. Requests and moves still carry it. For 2,000 mailboxes with their own params, creating and
  moving took 0.9 and 0.2 s with 15 kB of code, and 2.9 and 2.2 s with 257 kB (one run, busy machine).

## Module state

Freezing does not reach closures or private fields, so each scope reports its captured variables while the modules load.
Freezing everything would also break packages: lodash caches paths, and decimal.js changes its precision during a call. Undoing
every change would turn a user's counter into a silent constant. So the user's state is an error, and a package's is undone.

| Package | Text, kB | Check after each run, us |
|---|---|---|
| simple-statistics | 15 | 0.7 |
| lodash-es, two functions | 89 | 2.5 |
| ml-matrix | 161 | 3.0 |
| decimal.js | 78 | 3.2 |
| moment | 188 | 27 |
| zod | 898 | 55 |
| lodash | 257 | 77 |

The times are single runs on Node.js 20. big.js, d3-array, date-fns, dayjs and fft.js also ran. Four of these twelve failed at first:
lodash assigns `bind` to a function, lodash-es looks for `global`, d3-array subclasses `Map`, and zod writes to `globalThis`, replaces
its own methods and tests for `Promise`.

A later probe of 26 ways to keep a counter found 20 that outlasted a run in a package, 10 of them also in a user's module. Most were named
properties of a `Map`, array or typed array, whose watchers compared only the content. Every object now gets the property watcher too. Nine packages still ran,
and their times per message in `createTestMailbox` (154 to 306 us before, 161 to 285 after) did not show the cost. Loading takes about 110 ms more per million elements of a `Float64Array`. Three ways remain, which the manual lists.
Failing a run for an irreversible change would refuse harmless lazy caches, and evaluating the code again would change the identity of constants in all live briefcases.

## The console's codec

The console interprets JavaScript, so reusing the handlers' codec failed: 39 us to encode five fields, and 119 ms for 50,000 numbers.
Common types then crossed the polyglot API in Java, and came back through one `JSON.parse`. A JavaScript helper that packed number arrays
was a wrong guess: it sent 41 to 58 traces/s.

That was slower than the internal API. Messages/s of a script, in three alternating runs at a load average near 100:

| Body | Send, 0.4.0 | Send | Poll, 0.4.0 | Poll |
|---|---|---|---|---|
| Five fields | 147,000-342,000 | 75,000-138,000 | 167,000-448,000 | 85,000-158,000 |
| 50,000 numbers | 149-546 | 70-116 | 236-337 | 62-83 |
| 400 kB of bytes | 354-689 | 301-442 | 775-1,333 | 102-224 |

Each call of the polyglot API costs 0.1 us in a loop of its own, but about 0.5 us inside a script. The second version makes fewer calls:

| Change | Before | After |
|---|---|---|
| Fill a buffer with `set` from a `ByteBuffer`, instead of `slice` | 106 ns per 8 bytes | 1.9 |
| Read an array as the arguments of a host function | 113 ns per element | 55 |
| Create an array from arguments, instead of from a `Float64Array` | 44 ns per element, plus the buffer | 26 |
| Create objects with a generated literal, instead of JSON text | 264-323 polls/s of 2,000 rows | 560-576 |
| Read objects with a generated function | 90-187 sends/s of 2,000 rows | 113-230 |

A JavaScript function that flattens a body into a typed array took 3.3 us for five fields and 114 ns per number, which is no gain.
It halved the time only for arrays of objects, and was dropped. `new Float64Array(array)` takes 244 ns per element.

Three runs of each version in a row, at a load average near 85:

| Body | Send, 0.4.0 | Send | Poll, 0.4.0 | Poll |
|---|---|---|---|---|
| Five fields | 122,000-290,000 | 131,000-162,000 | 178,000-464,000 | 219,000-295,000 |
| A `Date` and a number | 174,000-216,000 | 126,000-191,000 | 332,000-388,000 | 236,000-321,000 |
| 50,000 numbers | 162-299 | 145-201 | 254-484 | 165-272 |
| 400 kB of bytes | 192-601 | 313-390 | 410-769 | 284-460 |
| 2,000 rows of three fields | 610-885 | 139-230 | 395-777 | 579-636 |

On a quieter machine, five fields were still sent and polled at about half the rate of 0.4.0. `getBriefcases` of 20,000 mailboxes takes
212-288 ms (0.4.0: 274-378), and an empty script 2.9-3.2 s of CPU time (3.2-3.5).
