# History was lost by one bad byte, or by a drain to small disks

A tester (a model) found these in the first hour of the feature, before any release.

| Trigger | Wrong assumption | Fix |
|---|---|---|
| One byte was flipped in different blocks of two replicas, and the third disk was replaced. 1,043 messages were lost, although every block had a good copy. | A damaged file was deleted at once, as a damaged snapshot is. But a snapshot can be written again, and history cannot. | The file is renamed, and stays until intact ones cover it. Reads and copies use its good blocks. |
| Both followers' files were deleted, and the cluster stayed healthy. | "Verified when read" suffices for logs, which are replaced within minutes. Followers never read history. | `Scrubber` |
| `drain --site` to disks that had no space for the history succeeded, and 61 to 67% of it was lost. | A replica that had copied all that fits counted as complete, so that a repair could not block. | A planned change waits, and `status` names the disk. |
| A repaired replica had 408 MB for its peers' 229 MB. | Copying the newest file of any peer first alternated between two sets of boundaries. | It copies from the peer that has the most, and asks the others only for the rest. |
| A silent rig lost its last ten readings to 400 ticks of its own timer. | `maxBytes` counted all archived events. | It counts only messages, and so does the simulator's model. |
| On a small disk, a quiet mailbox's history was evicted for the expired bytes of a hot one. | Collections every 10 s would keep up with any disk. | Below three reserves of free space they start at once, and defer evictions. |
| With every disk at the eviction threshold, a dead voter was not replaced for minutes, and a second loss stopped live sends. | A repair could wait until two replicas had all history. But each eviction made a replica ask its peers again, and the dead one never answered. | The replacement of a silent voter never waits for history. |

A review of the new staging found a wrong answer: acknowledged messages that had no offset yet were missing from a read without a gap. They are now the gap `pending`.

The simulator's checker missed the first two, because it excuses a loss after two corruptions or a full disk. `RetentionTest` now has a case for each but the ticks.
