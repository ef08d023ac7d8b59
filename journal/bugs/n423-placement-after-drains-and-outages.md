# Wrong placement after a drain, and during a site's outage (N422 to N426, N430, N431)

**Found by.** Two testers (models), on real processes.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| N423 | During a site's outage, a move of a cross-site mailbox to a machine succeeded, and was undone when the site returned. | The target owned no cross-site shard, so the resolver took one that it led as a substitute. That fallback is rare for ordinary shards, and the rule here. | A cross-site target gets its own shard. Only a creation without a target may use a substitute. | `CrossSiteMailboxTest.moveToTheSubstituteOfALostSiteOutlastsItsReturn` |
| N424 | After the drain of one of three machines, a third of its mailboxes ran in another region. | An orphan's leadership rotated over all three voters. | It rotates over those of the nearest site. | `OrphanPlacementTest` |
| N425 | A drained machine's mailboxes were never balanced. | The balancer inferred "failed over to another site" from an empty pack, and an orphan is in no pack. | The probe states whether the owner is at this site. | `BusyMachineTest.mailboxesOfADrainedMachineLeaveABusyOne` |
| N426 | A secondary node adopted a primary node's shard with its mailboxes. | Adoption ignored `isSecondary`. | A node adopts only orphans of its own kind. | `OrphanPlacementTest` |
| N422 | A drained machine returned as active, if its address had been reused before. | The drain skipped a replaced node, and a join makes that active. | A drain retires it. | `OrphanPlacementTest` |
| N431 | While one of three sites was down, a send to a cross-site template timed out at a site without such a shard. | The resolver waited 45 s for a new shard that needs all three sites, and the template's fallback came too late. | It gives up on a new shard after 12 s, and says why. The first version waited that long twice, once for the ticket, so all resolutions of a target now share the time. | `CrossSiteMailboxTest.templateUsesAnotherSiteWhileNoNewShardCanStart` |

Each test failed without its fix. The catalog's leader now logs its format version, and the three rules of the catalog apply from format 5, so an earlier log replays as it did. The first leader of format 5 corrects the goals of existing orphans.

**Cost.** While one of exactly three sites is down, a site without a cross-site shard cannot get one. A move there now fails, where it used to succeed for the length of the outage.

**Open.** N430: a move resolves its target among the ordinary shards until the source says that the mailbox is a cross-site one, so it fails if the target has only a live cross-site shard. The fix left to try is to locate the mailbox when a resolution takes long.
`CrossSiteMailboxTest.moveNeedsNoOrdinaryShardAtItsTarget` is expected to fail. A rebalancing policy on machines with several cores still does not level an orphan's mailboxes.
