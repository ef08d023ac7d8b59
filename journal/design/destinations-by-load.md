# Destinations by load

Superseded by [packing.md](packing.md).

Problem: a 50,000/s mailbox needs about 35% of its leader's core. Machines that also run a device process are 70 to 80% busy and the
others 45%, so a move in turn saturated some. An earlier prototype lowered the general p99 by a quarter
([scale-machines.md](../measurements/scale-machines.md#destinations-by-load)).

A leader's answer to a ping now carries the busy percentage of its CPUs over the last 0.5 to 2.5 s. The resolver sent those pings already.

| Rule | Verdict |
|---|---|
| Always the least busy machine | A bulk move, or a difference of one point, sends everything to one machine. |
| In turn among those within 10 points of the least | A bulk move still omits every busier machine. |
| The same, and each assigned move adds 10 points until the next sample | Chosen. In the simulator, single moves avoid a machine at 75%, and 90 simultaneous ones give each of three machines 29 to 32. |
| The source chooses by the mailbox's rate | Not built: sources do not know of each other's choices. |

Creations ignore the load, because a new mailbox has no traffic. The rule does not know a mailbox's rate, so in a bulk move only the
first few get the headroom; `planMoves` lists the largest gains first. It does not consider the followers' machines. Its gain on real machines
was not measured alone.

A single move used to scan all shards and to ping up to 32, including those with only a follower in the site. The scan takes 0.6 ms with C1
at 2,000 nodes, and now runs once per target and topology version. The move pings at most four primary nodes, and others only if none of those leads.

## Smoothing

In a traced run on 30 machines, 8 of 25 hops of the hot mailbox still ended on a machine with devices, and those had the highest latencies, 0.6 to 0.9 s.
The load is now a mean over about 8 s, and the tolerance a tenth of the best machine's headroom. The cost is that a new load takes seconds to show.
Three later runs had 8 of 90, 7 of 90, 4 of 90 such hops. The gain in latency was not measured alone.
