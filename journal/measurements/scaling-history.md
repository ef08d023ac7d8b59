# Runs on many machines up to release 0.4.0

These runs used the load of `bench campaign --baseline`, and all were exact. The build is commit `e24b24b`, except for figures marked †,
which come from builds between release 0.1.0 and that commit. [docs/scaling.md](../../docs/scaling.md) has the current figures.

| Target | Result |
|---|---|
| The main job on 1,000 one-core machines with two nodes each | **Missed** by release 0.1.0, which was exact but had a p99 of 16 s, and not repeated at that size. 300 machines **sustain** it with a crash in three runs of three. |
| Capacity per machine at 300 machines is 80% of that at 30 | **Missed** with the default skew, where [one mailbox is the limit](#capacity). With that mailbox capped, it is **about 80%**†. |
| A move across 80 ms pauses for at most 210 ms | **Met** at up to 10,000 messages/s. At 50,000 it is met by 178 of 180 moves, and **missed** by two, with 231 and 323 ms. |
| After the move, the site's acknowledgements cross no WAN link | **Met**† |
| Failover in a cluster of two regions takes at most 5 s | **Met**†: 1.0 to 1.7 s |

## One-core machines

The machines are virtual, with one core and 4 GiB. Their speeds vary between runs and differ by a factor of two. Traffic uses
TLS and passes through tunnels that take about 8% of the same core. A round trip takes 1 to 3 ms, the MTU is 60,000 bytes, and an
fsync takes under 1 ms. Each machine has two nodes, and a site has two or three machines. All clients share three seeds.

```sh
# On every machine
postrider node --cluster node.json --bind 0.0.0.0 --data-dir data --site site-17 --nodes 2
# For each simulated site, on a machine of its site
postrider devices --cluster operator.json --join run-1 --sites 17-17
# On the coordinator: the main job, and a capacity run
postrider bench campaign --baseline --cluster operator.json --remote-devices run-1 --sites 120 --mailboxes 200000 \
    --rate 2000000 --moves-per-minute 5000 --warm-up-seconds 45 --duration-seconds 35 --seed 1 --json
postrider bench campaign --baseline --cluster operator.json --remote-devices run-1 --sites 120 --mailboxes 60000 \
    --rate 14100000 --max-mailbox-rate 13500 --moves-per-minute 1500 --warm-up-seconds 10 --duration-seconds 25 --json
```

### The main job

200,000 mailboxes get 2,000,000 messages/s, the hottest 50,000, and 5,000 move a minute. About 4 s into the window, a machine
without devices loses power, and its nodes start again 10 s later. Times are p50 / p99 in milliseconds.

| Machines | Run | Sustained | Acknowledgement | Latency | While moving |
|---|---|---|---|---|---|
| 300 | Fresh nodes, 120 sites, seed 1 | yes | 41 / 164 | 83 / 428 | 145 / 1,078 |
| 300 | The same, seed 2 | yes | 40 / 170 | 83 / 561 | 166 / 2,519 |
| 300 | The same, seed 3 | yes | 41 / 169 | 84 / 499 | 184 / 651 |
| 300 | Warm nodes, 400 simulated sites, no crash | yes | 34 / 141 | 73 / 338 | 108 / 416 |
| 300† | Fresh nodes on other machines, 120 sites | **no** | 68 / 2,767 | 133 / 4,620 | 458 / 8,331 |
| 1,000 | Release 0.1.0 | **no** | 30 / 528 | 65 / 15,729 | 5,710 / 30,622 |
| 1,000 | The same, mailboxes capped at 4,500/s, no crash | yes | 28 / 80 | 61 / 242 | 77 / 1,089 |

"Sustained" judges the whole cluster. In the first four rows, about 3% of the sites failed that test by themselves, set-up took 8 to
10 s, and the highest latency was 1.6 to 5.2 s. The fifth row differs in both build and machines, so fresh nodes may still miss on
slow machines.

### Capacity

A mailbox handles its messages in order on one core, and the default skew gives the hottest 2.5% of the whole cluster's traffic.
The cluster's rate is therefore at most 40 times what one core can serve, however many machines it has. At 47,000 messages/s
per machine, that mailbox gets 35,000 on 30 machines and 350,000 on 300. The most that a shared core has sustained is 112,500.

Each machine has 200 mailboxes and five moves a minute, on warm nodes. Each figure is the latency p99 of one 25 s run, in
seconds, and bold ones are not sustained.

| Messages/s per machine | 300 machines, mailboxes capped at 13,500/s† | 30, capped† | 300, default skew | 30, default skew† |
|---|---|---|---|---|
| 10,000 | | | 0.2; on other machines **5.3**† | |
| 15,000 | | | 0.2, the highest rate tried | |
| 30,000 | 0.3 | 0.8 | | 0.5 |
| 47,000 | 0.7 | | | |
| 59,000 | **9.0** | 0.7, 2.7, **8.4, 9.8, 13.6, 22.2** | | 1.1, **4.8, 10.6** |

The highest sustained total is 14,100,000 messages/s†. At 59,000 on 30 machines only the percentiles were kept, and not the test
of backlog growth. The two fastest of those clusters may have a higher ceiling.

### Size and formation

| | 30 machines† | 300 | 300 with seven nodes each† | 1,000, release 0.1.0 |
|---|---|---|---|---|
| Nodes | 60 | 600 | 2,100 | 2,000 |
| From starting all nodes until healthy | 24-37 s | 49-80 s | 200 s | 131 s |
| Sockets per node after load, median / maximum | 58 / 130 | 24 / 654† | | 49 / 2,028 |
| Threads per node, median | 24 | 25† | | 23 |
| Resident MiB per node, median / maximum | 398 / 457 | 269 / 447† | | 222 / 470 |

Creating 200,000 mailboxes takes 5 to 8 s on 600 nodes and 22 s on 2,100†. Deleting them in one call takes 4 s and 7 s†.

### All sites reconnect at once

In one run on 250 machines in 100 sites, 400 device processes sent 500,000 messages/s, at most 4,500 to a mailbox, with 5,000
moves a minute. Every site was cut off from every other for 25 s. All links then returned within 4 s.

| Period | Effect |
|---|---|
| During the partition | The sites handled 97% of the messages, with latencies under 1.4 s. The rest waited for other sites. The run had 220 retryable refusals of moves. |
| The first 3 s after the links' return | 100 to 172 machines were saturated. By our estimate, three quarters of the 160,000 new connections were the tunnels' own. |
| After 9 s | Every waiting message was handled. Meanwhile the directory and the catalog had 17 elections, and the 500 data shards 12. |

In the simulator, 400 sites of three slow machines catch up in 5.4 s. Run `ReconnectRun 400` like
[`ScaleRun`](../../docs/operations.md#sizing) to repeat that.

When only some links are lost, for 10 to 25 s and in one or both directions, what needs them arrives within 3 s of their return†.
A site can then have normal acknowledgements and late outputs.

## Two regions

Each region is one site with three virtual four-core machines, and clients run on another in the first region. The round trip
between the regions is 80 ms. The MTU is 1,500 bytes, except that `locality` ran at 60,000.

```sh
postrider bench hot-move --cluster operator.json --between eu,us --variants plain --rate 50000 --duration-seconds 24 \
    --generator-threads 4
postrider bench locality --cluster operator.json --site eu --remote-site us
```

Each pair is the median and the longest pause in one run of 30 moves, in milliseconds. The build is `2ce7bbb` with the
changes to moves from `61166f3` to `e24b24b`.

| `hot-move`, messages/s | One client | Four clients |
|---|---|---|
| 2,000 | 91 / 128 | |
| 10,000 | 99 / 168 | |
| 50,000 | 137 / **323**, 109 / 207, 118 / 210 | 123 / **231**, 109 / 185, 102 / 181 |

Acknowledgements resume after about one round trip. After a move away from the senders, TCP's slow start then limits the rate for
several more. Both misses were in the first two runs on fresh nodes.

| `locality`† | Acknowledgement p50 / p99 | Latency p50 / p99 | Body bytes that cross the link |
|---|---|---|---|
| Before | 97 / 109 ms | 112 / 216 ms | all |
| After 500 moves, which took 0.7 s | 7 / 21 ms | 23 / 53 ms | none |

These faults hit one campaign† of 20,000 messages/s, with devices in both regions and 300 moves a minute
between them. The run had 63 retryable refusals of moves.

| Fault | Effect |
|---|---|
| A machine loses power | The highest latency was 1.0 s, and 1.5 s after its restart. |
| A machine freezes | The highest latency was 1.6 s. |
| A machine loses all its links | The highest latency was 1.7 s. |
| The link between the regions is cut for 20 s | Both served their own mailboxes at normal latency. Messages to mailboxes in the other region waited, and were handled within 2 s of the link's return. |
