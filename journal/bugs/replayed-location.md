# A replay saw the present location, and no arrivals

A check with a limit for each site judged the whole night by the limit of the last one. `ctx.location` belonged to the worker, and an arrival was stored only if a group had `onArrival`.

| Option | Why not |
|---|---|
| A location in each record, or in each span | It costs bytes for every message, or closes a span of every mailbox at a failover. Spans are also joined. |
| Throw when a replayed run reads `ctx.location` | A check that only logs it could not be replayed. |
| An event for each failover | That is a task for every group of the shard, while its senders wait. So `onFailover` still depends on an earlier group. |

History stays on the shard that handled it, so that shard's leader at the time of acceptance is the location. A shard with history now keeps its last 1,024 leaders,
and splits the runs of a scan by them. Tasks end at those boundaries. A live group with a backlog sees a later location, so the replay is that of a group which kept up.

A mailbox with retention also stores every arrival, which takes an offset.
