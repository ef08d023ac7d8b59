# Warm nodes

## Problem

When a site's mailboxes share one shard, most machines lead none. Such a machine had no worker process and no compiled leader code.
A hot mailbox or a failover that landed on it gave a p99 of 2,382 ms while moving, and `Reserve` took up to 1.2 s.

Three mechanisms each covered one case: a move between in-memory shards with a stub instead of a worker, sample runs of Java code before an arrival,
and other sample runs before a return of leadership. Nothing preceded a failover, and an arrival ran no JavaScript.

## Design

The runtime's code is the same for every user, and a group's code is known only from the log. So there are two steps.

- **The runtime.** When a primary node first serves, it runs the synthetic load through its real worker, which it then keeps.
- **A group's code.** One kind of sample, a committed briefcase with the messages after it, is run until the code is optimized. A follower takes it from its own state,
  and a destination gets it with `Reserve`. The results are discarded, and effects exist only in results.

| Option | Verdict |
|---|---|
| Run the users' groups in the in-memory shards, as the only mechanism | Not built. Faulty code would go through all the lanes and start their processes on every follower. |
| Repeat messages on a new briefcase, as Java code did | Only for briefcases above 8 KiB. A handler that checks sequences takes other branches then, and V8 discards its code at the first real message. |
| One resident isolate per event loop on large machines too | Not built. V8 has spare cores to compile on there, and the built-in group would spoil the call sites' feedback for TurboFan. |
| Start the synthetic load with the process | It competes with forming the cluster. |
