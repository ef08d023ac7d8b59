# Where the main job's time goes in 0.6.0

The question: which part of the 308 ms that a message to a moving mailbox waits can be removed?

One run of commit 47bc3f33 with seed 51, on cold nodes. It was exact and sustained, with 348,578,682 messages. **The size is 499 one-core virtual machines** in 200 sites, because
1,000 were not available. They had two nodes each and the whole load: 200,000 mailboxes, 2,000,000 messages/s, 5,000 moves a minute and one power loss. The devices ran on the first machine
of each site, and a tenth of the mailboxes were remote. The machines' traffic passes through tunnels on their only core, a round trip takes 2 ms, and their speeds differ by up to a
factor of two. The generator had additional log lines. Pairs are p50 / p99 in milliseconds.

```sh
postrider bench campaign --cluster operator.json --remote-devices --machines 499 --sites 200 --nodes-per-machine 2 \
    --rate 2000000 --mailboxes 200000 --moves-per-minute 5000 --warm-up-seconds 60 --duration-seconds 120 --seed 51 --json
```

## Duration and phases

The job took **194.4 s against a limit of about 183 s**. Its open-loop load is fixed at 180 s, so the comparison that matters is the rest: **14.4 s against 3 s**.
The limits are estimates from the work that each row names. Times count from the start of the phase. CPU states are from `/proc/stat`, in percent, as the mean of the machines until 90% had finished.

| Phase | Half | 90% | Last | Limit, and how it is counted | User | Kernel | Disk wait | Steal | Idle | What the machines waited for; why the last were last |
|---|--:|--:|--:|---|--:|--:|--:|--:|--:|---|
| Start of the cluster, before the job | 64.9 | 82.5 | 92.2 | 10: starting two nodes takes 5 s of CPU | 9 | 3 | 0 | 1 | 86 | For others. The three seeds were saturated for 20 to 35 s, and then admitted nodes at a fixed rate although 70% idle. |
| Creation of the mailboxes | | | 5.4 | 0.5: 25,000 names per directory shard, at 20 us each | 17 | 7 | 0 | 3 | 73 | More work on few machines: the median was 25% busy, the busiest 100%. Not timed per machine. |
| Opening of the channels, on machines with devices | 4.5 | 4.7 | 6.2 | 1: 100 handshakes per site | 35 | 26 | 0 | 11 | 28 | Not traced |
| Load, on 200 machines with devices | | | 180 | 180 | 31 | 29 | 1 | 5 | 34 | The next batch |
| Load, on the other 299 | | | 180 | 180 | 27 | 26 | 1 | 5 | 41 | The next batch |
| Last verdict | 1.8 | 1.9 | 2.7 | 1.1: the generator drains for 1 s | | | | | | Not traced. The last machine had also been last to open its channels. |

## Requests

The limits count log entries in series, at the cost that [a program with nothing but replication](latency-floor.md) measured, without a batching interval.

| Request | Limit | First 60 s | Next 120 s | Highest |
|---|---|---|---|--:|
| Acknowledgement | 5 / 21: one entry | 24 / 156 | 21 / 99 | 1,383 |
| Output | 9 / 33: two entries | 32 / 263 | 26 / 152 | 1,804 |
| **Output of a moving mailbox** | About 19 / 45: four entries, estimated | 62 / 759 | **46 / 308** | 1,242 |
| Move of an ordinary mailbox; of a hot one | | | 75 / 291; 149 / 437 | 985 |

| Stage | Mean | Upper bound of the p99 |
|---|--:|--:|
| `sender_batching` | 26.5 | 524 |
| `entry_batching` | 6.9 | 33 |
| `replication` | 4.3 | 33 |
| `handler_wait` plus `handler_run` | 1.1 | 8 |
| `commit_batching`; `outbox_batching`; `output_entry_batching` | 0.5; 0.3; 2.3 | 8; 4; 16 |
| `subscription` | 4.8 | 33 |

## What the machines do during the load

| Percent of the core | Sending: tunnels | Node's loop | Client's loop | Generator | Disk: log writer and kernel threads | Handler worker | Busy | Packets sent/s | Flushes/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| With devices | 20.4 | 14.4 | 11.8 | 2.9 | 8.5 | 1.5 | 65 | 1,395 | 185 |
| Without | 17.4 | 21.7 | | | 9.1 | 4.5 | 57 | 903 | 224 |

A message costs about 150 us here, and 7 us on a large machine. The difference is paid per batch and entry: a batch has only 22 messages, each site sends 450 a second, and each shard logs 87 entries a second.

The slowest messages came from the busiest machines with devices. The stage table suggests that they waited in the client, under `CpuPressure`.

| Load of the devices' machine | Below 60% | 60 to 75% | 75 to 90% | Above 90% |
|---|--:|--:|--:|--:|
| Seconds of all sites | 7,296 | 13,975 | 2,645 | 84 |
| Median of each second's highest latency | 51 | 59 | 200 | 524 |

With one real fault, leadership was transferred 404 times, and a follower found its leader silent 23 times.

## Beyond the main job

One run each. The 80 machines have 32 sites; by default each site has its load on 1,000 machines, and there is one hot mailbox.

| Run | All messages | While moving | Result |
|---|---|---|---|
| 499 machines, twice the load | 47 / 520 | 93 / 1,865 | Exact and sustained, 71 to 73% busy |
| 80 machines, 210,000 messages/s | 27 / 132 | 69 / 189 | Exact and sustained, 52 and 63% busy |
| 80 machines, 690,000 messages/s | 37 / 217 | 73 / 410 | Exact and sustained, 68 and 71% busy |
| 80 machines, 1,600,000 messages/s and 160,000 mailboxes | 190 / 24,642 | 5,145 / 32,113 | Exact, **not sustained**, 81 and 86% busy |
| 80 machines in four regions, 20 to 150 ms apart | 31 / 509 | 191 / 903 | Exact and sustained; a move takes 557 / 1,591 |
| The same, with one region cut off for 30 s | | | **88 false alarms** among 16,000 rigs |
| The same, with eight machines off for 35 s, two in one site | | | **Not exact**: repeating timers at other sites stalled for 50 to 60 s |

## Conclusion

The machines are busy, and handlers are under a tenth of that, so each must get less to do: fewer shards with load, fewer packets and entries, and cheaper code for the hot mailboxes.
