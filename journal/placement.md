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

One window remains: draining a single node of a machine, with no fourth machine free, still moves directly. Joint consensus
would close it.
