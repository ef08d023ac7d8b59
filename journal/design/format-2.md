# Format 2

## Problem

In format 1 a tag was the hash code of a class name, and a record was its components in order. No record could gain a field.
Nine workarounds followed from that, such as version probes, a flag in the low bits of a sequence number, and an empty entry
that meant "checkpoint". Several fixes of wrong results needed new fields.

## Options

| Option | Verdict |
|---|---|
| Protocol Buffers or SBE | Not built. About 250 records and sealed interfaces are the domain types, with exhaustive switches and zero-copy slices of message runs. Generated classes would replace them or need a mapping for each, and format 1 would still need its own decoder. |
| A tag and length before every field | Not built. It lets an old reader skip unknown fields, but all nodes run one release. |
| Numeric tags for members, and one presence mask per record | Chosen. A default value costs one bit. |

The codec of a record is a class generated with the JDK's class file API, which replaces the composed method handles. We did not
measure that change alone.

## Migration

Rewriting the files at start-up would need a crash-safe procedure and twice the disk space. Log entries also contain encoded
chunks of moves, and replicas copy entries and snapshots to each other unchanged. Each stored value therefore starts with two bytes that
format 1 never produces, and a decoder driven by the frozen schema reads the others.

The first version could not open old segments: replay computed the length of a segment's header by encoding it again.

## What format 1 did not record

The first entry of format 2 that sees a mailbox supplies two things (`Format1Migration`). Entries of format 1 cannot, because another
replica may have a snapshot in their place.

| Missing | Supplied | Rejected |
|---|---|---|
| The time that a constant reads | The entry's time. Release 0.4.0 read the clock at each load, so it would have read the same after a restart. | Refusing such code suspended stored groups. The time 0 makes every age 57 years. |
| The spec of the creation | Each prefix of the groups in the order of their attachment, with and without the controller | Accepting any spec kept the old limits silently. Accepting only the current spec breaks a script that attaches a group after the creation. |

A replacement left no trace in format 1. A script that created a group, and replaced or detached it before the upgrade, therefore gets
`GROUP_CONFLICT` until it passes the current groups: its request cannot be told from one with other limits.
