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

One window remains. When a replica moves between two nodes of one machine, that machine has two of four voters between two
consecutive log entries. Losing it just then needs `recover`. Joint consensus would close the window.
