# Java briefcases that do not change on a reload

## Problem

A Java handler saw its own objects until the next move, failover or eviction, and the decoder's objects afterwards. A
`Set<Long>` came back holding `Integer`, so a duplicate counted as new; an alias came back as a copy. Views, sorted
collections, hash order, `==` on constants and strings, and mutable objects behind final fields had the same fault.

## Options

| Option | Verdict |
|---|---|
| Encode and decode after every run | Deterministic, but each run costs the whole briefcase, and the `Set<Long>` is then always wrong. |
| Store a Java serialization beside the value | Doubles the size, and ends replication by top-level key. |
| Store hints beside the value | Chosen. A value that already decodes exactly has none, and a `Long` takes 3 to 6 bytes. |

The first two were not built. Hints are stored with their top-level key, and clients never see them. An alias is written as a
copy with a hint, so a hand-written `readBriefcase` still reads plain values.

Hash order depends on a table's history, on identity hashes, and for `Map.of` on a salt of the process, so no hint can restore
it. The class loader substitutes insertion-ordered collections instead.

What cannot be restored fails the commit. That refuses some programs that ran before, such as one that stores a `subList`.

## Findings

`JavaReloadTest` runs random sequences of 48 expressions and 14 operations under three commit schedules. It found that a view
of `List.of` serializes through a proxy. It also found that `Arrays.asList(1, 2)` loses its array's component type; that shows
only as an `ArrayStoreException` after an unchecked cast, and is not restored. With an `Object` array there, 20,000 seeds passed.

## Not covered

- State inside a library's objects or static fields, and field initializers that read the clock.
- The check of a hand-written codec sees only the direct fields of the briefcase class.
- A constant that one run changes and another restores before the commit.
