# Deferred commit

## Problem

Exactly-once handling needs the briefcase, the cursor and the effects in one replicated record. A record per message
would double the log traffic, and encoding a briefcase costs one to ten handler runs.

## Options

A prototype worker (70,000 mailboxes, Zipf traffic, 1% sends, a 240-byte briefcase, no replication) gave:

| Policy | Commits per message | Bytes per message | ns per message |
|---|---|---|---|
| Every touched briefcase in every batch | 0.62 | 151 | 1,331 |
| Deferred, 100 ms age bound | 0.27 | 66 | 1,106 |
| Deferred, 1 s age bound | 0.10 | 25 | 836 |
| Deferred, no age bound | 0.026 | 6.8 | 640 |

## Decision

A run without effects stays uncommitted until something could observe it, or until a bound in age, count or bytes. The
messages are already saved, so a crash costs only running them again.

This makes all worker state disposable, which turned out to simplify more than it cost:

- Rollback, preemption, a change of lane, a lost leadership and a departure are the same operation: drop the slot.
- A commit needs no unique id. It names the group's version, and an out-of-band change (resume, replace of a suspended
  group) raises the version by 2^24, so that no commit of the old chain can match by accident. Raising it by one looks
  sufficient and is not: the second commit of the rejected chain would match.
- A superseded timer expiration is filtered by the scheduler from committed state, so workers know nothing of timers.
