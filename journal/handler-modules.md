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

## The console's codec

The console interprets JavaScript, so reusing the handlers' codec failed: 39 us to encode five fields, and 119 ms for 50,000 numbers.
Common types now cross the polyglot API in Java, and come back through one `JSON.parse`. A JavaScript helper that packed number arrays
was a wrong guess: it sent 41 to 58 traces/s.

The public API remains slower than the internal one. Messages/s of a script, in three alternating runs at a load average near 100:

| Body | Send, 0.4.0 | Send | Poll, 0.4.0 | Poll |
|---|---|---|---|---|
| Five fields | 147,000-342,000 | 75,000-138,000 | 167,000-448,000 | 85,000-158,000 |
| 50,000 numbers | 149-546 | 70-116 | 236-337 | 62-83 |
| 400 kB of bytes | 354-689 | 301-442 | 775-1,333 | 102-224 |
