# Values that a briefcase cannot store

## Problem

A run that stored a closure failed only if a commit came before the run that removed it. Some properties were lost on reload, and
a constant could hold the time at which its worker evaluated it.

## Decision

The binding scans the tokens of a definition's functions. Code that could create an unstorable value encodes its briefcase after
each run. Other code skips the descriptor checks at commits. Neither effect on speed was measured alone.
Built-in objects and `ctx` are stored as constants, because no scan can exclude `table[name]`.

| Not built | Reason |
|---|---|
| Checking all code after each run | It costs the size of the briefcase per message. |
| Analyzing the syntax tree | A cold leader would have to load the parser before its first run. |

`EscapeAnalysisTest` generates handlers that store such a value among misleading literals and comments. The first scanner, which masked
literals with one regular expression, missed 112 of 400: it took a regular expression after `)` for a division, and did not know named
function expressions, second arguments of `reduce` and `map`, or methods named `catch`. A tokenizer and those rules miss none of 3,000,
and classify the 212 handlers in this repository as before. No lexical rule sees `Object.assign(number, {})`, so that call now throws.
A built-in function that is reached by a computed name or by destructuring, and called through a variable, is still missed and left to the commit.

## Limits and Java values

The depth of a JavaScript briefcase has no limit any more. It depended on the order in which commits met shared objects: a doubly linked list
failed at 65 nodes if it was small or grew quickly, and otherwise grew beyond what clients could decode. An object below 64 levels now gets
pages of its own, and clients decode without recursion.

Sizes and the values of Java briefcases are still checked only by commits, because no cheap test bounds them after each run.
With `onError: 'deadLetter'`, a commit that saw a transient excess skipped that message, so the verdict depended on its timing. Such a
failure now always suspends. Every timing gives either the undisturbed result or a suspension after a prefix of it. The price is that a
group whose briefcase is full for good stops, where it used to turn each further message into a dead letter.

## A failure

A `Proxy` in the prototype chain of typed arrays observed new named properties. The guess that element stores ignore that chain was
wrong, and was not measured before `7cdbd53`: the worker's cost per message rose from 370 to 1,250 ns in `peer`. `4f851f5` probed
the names in the source text instead, which lost a computed name on an array above 1,024 elements.

## Named properties of typed arrays

| Way to find them | Cost, one run on a busy host |
|---|---|
| `Object.keys` | 17 ns per element up to 4,000 elements, and 66 to 69 ns at a million |
| The length of `Object.values` | 3 ns per integer, and 21 to 64 ns per float. Used up to 1,024 elements, and in briefcases of one value. |
| `Object.keys` after `transfer()` has detached the buffer | 1.5 us for 10 MB. Used for longer arrays, after their pages are stored. |

A detached view cannot be encoded again. If it has a property, the worker therefore drops the slot, and the shard repeats the runs; that
code then always counts the values. Allowing named properties on all types in the differential test found two more differences after a
reload: a frozen `DataView` became only non-extensible, and V8 seals a typed array's properties before `Object.seal` throws.
