# A full destination left a departed mailbox without an owner

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | The mailbox did not serve until space was freed. |
| Cause | A full disk accepted only the last chunk, but dead letters or an outbox make several after the departure, when the source cannot abort. |
| Fix | The source marks up to 256 MiB of such chunks, which the destination stores in its reserve. |
| Test | `IneligibleNodeTest.departedMailboxArrivesOnFullDisks` |
| Cost | One more field in `CopyChunk` |

Without the bound, a new source leader, which sends the whole backlog again, could use up the reserve of all mailboxes there.

**Second fix.** Beyond 256 MiB, the destination now accepts the chunks of a departed mailbox while half of its reserve remains
(`remainderOfOver256MibArrivesOnFullDisks`).

**What remains.** A mailbox that is larger than that waits for space, and loses nothing. A disk can fill after any check, and the source cannot take the
mailbox back: it cannot tell a refused last chunk from one that a later leader of the destination still commits. A logged cancellation at the destination would allow
that, and was not attempted. `IneligibleNodeTest.remainderOfOver256MibArrivesAfterHalfOfTheReserveIsUsed` shows the wait, and is expected to fail. It sets the
transfer's byte count and the destination's free space instead of copying 256 MiB.

**Failed attempt.** The destination accepted every chunk of a departed mailbox, whatever its free space. That test passed, and so did a mailbox with 2,000 dead letters, but one with 8,000 still had not arrived after 20 s (not traced).
It only moves the limit, and lets one mailbox take the space that [deletions need](timers-use-the-reserve.md). It was not kept.
