# Starting a large cluster

Problem: 998 nodes took 92 s to start, on machines that were 86% idle.

Causes, from the code and from counts of frames in the simulator:

- A seed reserved an admission slot of 40 ms for every poll, and not for every node. Nodes polled all seeds, so the slots ran far ahead.
- Each join placed shards among the nodes that had joined so far, and later joins replaced their followers.
- The catalog's leader saturated. Calls then timed out and were repeated through its followers, and each report caused three more calls.

The simulated runs have 1,000 nodes and `ProcessingDelay`: 0.6 ms per frame and 10 ms per connection. Each row includes those above it; one run each, with five system voters.

| Change | Settled after | Membership changes of data shards |
|---|---|---|
| None | 213 s | 2,765 |
| No admission slots; joins through the seed; one placement per batch of joins; a pause between the assignments of one node | 126 s | 33 |
| Assignments in the order of sites | 199 s | 34 |
| No confirmation of an initial membership; assignments name the leader; the catalog's leader does not resign for its delay | 404 nodes served after 36 s; not run further | 18 by then |
| At most 12 first calls at once, behind calls to connected nodes | 38 s | 18 |
| That window follows the commit delay, from 12 to 128 | 37 s | 18 |

Wrong guesses: the leader changes in the middle rows seemed to come from the first election, but were resignations for slow commits. The load follows the leader, and each successor
paid for 1,000 handshakes again. The fixed window of 12 suited the model and not real machines, whose cold receivers take longer than the leader.

One-core virtual machines, until all of a machine's nodes served, in seconds (half / 90% / last):

| Nodes, machines | Before | Fixed window | Adaptive window | Replicas added to data shards, before and after |
|---|---|---|---|---|
| 200, 100 | 14.2 / 15.4 / 17.4 | 18.3 / 20.4 / 21.4 | | 203, 4 |
| 1,000, 100 | 35.8 / 46.2 / 57.2 | 58.0 / 58.9 / 60.1, with two leader changes | | 130, 15 |
| 160, 80 | 14.2 / 16.3 / 18.6 | | 12.2 / 13.3 / 19.8 and 12.2 / 14.2 / 20.1 | 184, 6 and 10 |
| 800, 80 | | | 33.9 / 40.3 / 49.1 | 6 |

With ten nodes on a core, the last process listens only after 33 s, so these runs do not show the time of 1,000 nodes on 500 machines. In the second run of 160 nodes, the last process listened after 15 s.
The 30 s target is unconfirmed: the model's leader is busy for 27 s, of which 10 s are handshakes and 8 s replication frames, probably most for the confirmation of controller leases.
