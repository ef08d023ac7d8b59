# A full destination left a departed mailbox without an owner

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | The mailbox did not serve until space was freed. |
| Cause | A full disk accepted only the last chunk, but dead letters or an outbox make several after the departure, when the source cannot abort. |
| Fix | The source marks up to 256 MiB of such chunks, which the destination stores in its reserve. |
| Test | `IneligibleNodeTest.departedMailboxArrivesOnFullDisks` |
| Cost | One more field in `CopyChunk` |

Without the bound, a new source leader, which sends the whole backlog again, could use up the reserve of all mailboxes there. Such a mailbox still waits for space.
