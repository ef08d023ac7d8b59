# Replica placement and repair

## Data shards

Failure domains are sorted by region, site and machine, and a node's followers are on the next two: around the site, then
the region, then the cluster. Choosing the least loaded nearby machines would balance better, but was not built: it depends on
history and gives a node an open-ended set of neighbours. On the ring, with 400 sites of one to three machines, no node has more than
twice the average of three replicas per loop, and a joining machine changes the shards of at most four nodes (`PlacementTest`).

The ring would put all nine system shards on the same three machines. They use a greedy cost that moves a replica only for
a gain: first one replica per machine, then one region, then distinct sites.

The catalog states only the desired voters and three spares. Each leader compares them with what answers, so repair needs
no catalog, and a returned node is simply a desired voter that answers again.

## Mistakes in the order of membership changes

| Version | Fault | Fix |
|---|---|---|
| Add learner, remove, promote (planned) | Relocating a live voter passes through two voters, and losing one machine then stops the shard. | Promote first, through four voters. Remove first only a silent voter. |
| Promote if no voter has been silent for 2 s | The simulator promoted beside a voter that had just died; an election also resets the silence. The quorum rose to three of four. | Every member must have responded since the learner caught up. |
| Start any relocation that improves the placement | With another voter dead, the learner could never be promoted, and it blocked the repair for ever. | While a voter is silent, only that voter can be replaced. |
| Move a replica directly between two nodes of one machine | That machine briefly had two of four voters. The window was thought too short to matter; 2 of 8,000 simulator seeds destroyed the machine in it. | Move through a substitute on a free machine. Without one, the replica stays where it is, and repair never picks a sibling of the lost node. |
| Remove a silent voter first | The two remaining voters are both needed. If one is lost, the silent voter cannot help when it returns (seed 96157). The simulator hid most cases, because it destroyed machines only in a healthy cluster. | Always promote first. |
| Move through a substitute, or directly for `drain --node` | With three machines the direct move kept its window, and a replica could not follow the plan. | Joint quorums, below. The detour is deleted. |

## Joint quorums

Joint consensus between voters `{A, B, C}` and `{A, B, D}` accepts any three of the four, and also `{A, B}`. So it differs
from a plain majority of four by one extra quorum, and by the rule that the next change removes `C` or `D`.

| How replicas recognize a joint membership | Verdict |
|---|---|
| A new record | It would have to pass through the log, the stored state, queries and the catalog, beside the released one. |
| The order of the voters, or a flag that released code ignores | A leader on the released code may remove `A` next, and `{A, B}` does not intersect `{C, D}`. |
| The newest voter shares its failure domain with one other | Chosen. No format changes, and the released code also removes one of those two. |

Four voters in four domains keep the plain majority, which survives any one loss. The price of promoting first is that a
dead voter stays a member until its successor has caught up, so a reboot in that time needs `recover --trust-disks`.
Confirming the other voters just before a removal was the first idea. It only narrows the window: a voter can die after
it answers.
