# Baseline

The tag `baseline` is commit `c6cc75fe96a4f3e6cf190c63fd2144e2fdbe3449`, the first at which `bin/verify`,
`bin/postrider demo` and the campaign below were all seen to pass from a clean clone. Later versions are measured against it.

It contains both consensus cores. The pipelined core is its default, and `-Dpostrider.raft=microraft` selects MicroRaft.
It also has the changes of [apply-path.md](../design/apply-path.md), because the test suite passed only after them.

```sh
bin/postrider bench campaign --mailboxes 200000 --rate 200000 --duration-seconds 30 --moves-per-minute 5000 --json
```

Each column is one run on a 32-core virtual machine that other jobs kept at a load average of 22 to 36, so the latencies
mostly show CPU contention. `docs/performance.md` has measurements on an otherwise idle machine.

| Figure | First exact run: `f184d17`, MicroRaft, all cores | `baseline`, on 12 shared cores |
|---|---|---|
| Exact | yes | yes |
| Messages | 8,503,749 | 8,503,749 |
| Handled per second | 200,036 | 203,366 |
| Moves per minute | 5,000 | 5,098 |
| Messages per CPU second | 19,034 | 46,195 |
| Acknowledgement p99, ms | 140 | 454 |
| Latency p99, ms | 186 | 984 |
| Latency p99 while moving, ms | 332 | 1,357 |
| Set-up, s | 8.2 | 9.4 |
| Peak resident memory of three nodes, MiB | 9,337 | 4,859 |

## Second reference

Commit `6c70584` is the first whose `campaign` has the lab's timers, relocations and hot mailboxes; see
[lab-campaign.md](../design/lab-campaign.md). It still has the JavaScript engine and the batching of release 0.4.0. Gains on that load are measured against it, and
`campaign --baseline` gives the earlier load for comparisons with the tag.

Three runs on one 32-core machine with three nodes and the devices, all exact and sustained. Times are p50 / p99 in milliseconds.

```sh
postrider bench campaign --warm-up-seconds 25 --duration-seconds 30 --json
```

| Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Latency | 167 / 1,255 | 140 / 614 | 108 / 393 |
| While moving | 250 / 1,044 | 203 / 872 | 139 / 446 |
| Latency in the first 25 s | 630 / 2,531 | 283 / 1,925 | 182 / 1,717 |
| p99 while moving in the first 25 s | 2,714 | 2,314 | 1,840 |
| Server cores | 19.3 | 19.3 | 19.1 |

One run on 30 one-core machines with two nodes each, and devices on 12 of them:

```sh
postrider bench campaign --cluster operator.json --remote-devices --machines 30 --nodes-per-machine 2 --sites 12 \
    --rate 110000 --mailboxes 6000 --moves-per-minute 150 --duration-seconds 60 --seed 1097280352 --json
```

It was exact and **not sustained**: the cluster handled 78,663 of 110,000 messages/s.

| Period | Acknowledgement | Latency | While moving |
|---|---|---|---|
| First minute | 209 / 11,788 | 585 / 80,937 | 41,353 / 81,527 |
| Second minute | 127 / 2,449 | 461 / 77,529 | 63,472 / 78,119 |

In the second minute, hot mailboxes gave 29,175 of the moving samples. The 1,158 of ordinary mailboxes had 160 / 860.
