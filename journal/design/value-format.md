# Value format

## Problem

Bodies are decoded once per group, and briefcases are encoded at each commit. Values must be self-contained, because
they outlive connections and move between shards.

| Prototype decoder | ns per message, whole path |
|---|---|
| `JSON.parse` | 2,090 |
| Keys interleaved with values, as in MessagePack | 811 |
| Registered shape ids | 435 |

Shape ids need a registry that travels with the data. Instead an object has its keys in one length-prefixed block, which
the decoder looks up by its bytes. That costs the keys' size in every message. `ValueTag` defines the format.

## Choices

- Strings are Latin-1 or UTF-16, the two representations of the JVM and GraalJS. Nothing is transcoded, and unpaired
  surrogates survive.
- Commits are deferred, so a difference between a live and a decoded briefcase would depend on timing. `undefined`,
  holes, `-0`, null prototypes and aliases are therefore encoded. Cycles, class instances, accessors and named properties
  of arrays fail the commit with their path. Frozen objects, such as parts of params, become mutable copies at the commit.
- A reference is a backward distance in bytes. The first design, an index among the objects, would have broken when
  the values of a large briefcase are concatenated. Java's decoder bounds how far references may expand.
- A JSON or Java integer of 2^53 or more becomes a BigInt instead of being rounded.

## Large briefcases

A plain object above 4 KiB is stored per top-level key. A proxy decodes a key when it is first read, and a commit encodes
the keys that were written or whose objects were read. With 100,000 keys (about 10 MB), the first run after a reload took
14 to 17 ms (55 ms the first time); it builds an index of the keys. If two keys share an object, the briefcase is
committed whole.

## Testing

Seeded properties check that the Java, JavaScript and JSON codecs produce the same bytes. Jazzer 0.30.0 ran 1,232,478
inputs in 61 s without a finding. With Jazzer and the `cli` module's test class path in `CLASSPATH`:

```sh
java com.code_intelligence.jazzer.Jazzer --target_class=io.postrider.cli.value.ValueDecoderFuzzer \
  '--instrumentation_includes=io.postrider.**' '--custom_hook_includes=io.postrider.**' -max_total_time=60
```
