# An hour with churn, retention and crashes

The question: are memory and disk flat over an hour of 169c63a1?

**The run was exact and sustained, but memory was not flat.** The disk stayed between 11.2 and 13.2 GiB from the twentieth minute. The node that never restarted grew from 2.2 to 3.1 GiB of resident memory.

```sh
bin/postrider bench campaign --rate 85000 --mailboxes 200000 --moves-per-minute 2000 --watchdog-seconds 60 --retention --retention-seconds 600 \
    --churn --crashes 4 --warm-up-seconds 60 --duration-seconds 3600 --seed 4
```

Three nodes and the generator shared five cores, and a test suite took part of those in the first minutes. With heartbeats, the rate was 101,000 messages/s. The run had 369,795,918 messages,
1,976 moves a minute, 251,700 replaced mailboxes and 2,517 new codes. The p50 / p99 was 15 / 264 ms, and 34 / 513 while moving. The warm-up's p99 was 7.8 s.

| Minute, in MiB | 15 | 25 | 35 | 45 | 55 | 60 |
|---|--:|--:|--:|--:|--:|--:|
| Disk of all nodes, highest | 12,438 | 12,958 | 12,716 | 13,118 | 13,469 | 13,122 |
| That node: resident | 2,224 | 2,724 | 2,797 | 2,962 | 3,151 | 3,144 |
| Its committed heap | 3,544 | 4,968 | 4,968 | 4,968 | 5,864 | 5,864 |
| Its least heap after a collection | 957 | 1,062 | 1,128 | 1,148 | 1,209 | 1,225 |
| Its direct memory | 152 | 152 | 152 | 152 | 152 | 152 |
| All workers | 469 | 495 | 562 | 568 | 587 | 608 |

The final replay of all history raised the nodes to 3.5 to 3.9 GiB.

The live heap grew by about 4.7 MiB a minute from the twentieth minute, and restarted nodes returned to the same size, so the growth is replicated state. The committed heap follows it in steps.
**Its cause was not traced.** The candidates are the channels that relocated devices leave open, which stay for seven days, and the records of which shard has which history.
At that rate, a night of twelve hours adds 3.3 GiB of live data to a node with 200,000 mailbox replicas.
