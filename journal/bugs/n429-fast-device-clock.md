# N429: a buffered device with a fast clock got neither an error nor its alarm

- **Found by:** a tester (a model), on node processes with shifted clocks.
- **Symptom:** With a clock 10 minutes ahead, an upload with a silence of 10 s raised no alarm.
- **Cause:** The clients checked the lead of `sentAtMs` against their own clock. The mailbox then clamped all times of a batch to one value.
- **Fix:** The clients also check it against an upper bound of the cluster's clock (`ClusterTimeBound`), and throw before they buffer the message. Java gets a node's time with each topology, and Python when it opens a sender.
- **Wrong node clocks:** Java keeps the greatest of its samples, and asks up to five machines at the connection if the first one is over a minute behind. Python trusts the node that opens its sender, as plain HTTP requests do.
- **Rejected:** A refusal by the mailbox, which would discard the later buffered messages too.
- **Limit:** The bound also follows the device's wall clock, since its monotonic one stops in a suspension. So a forward step is detected only at the next topology, which is after about 10 s in a small cluster, or at Python's next sender.
- **Tests:** `DeviceClockTest.timeAheadOfTheClusterIsRefusedAndTheSenderStaysUsable`, and Python's `test_time_ahead_of_the_cluster_is_refused`.
- **Cost:** 8 bytes in each topology response, and two more clock readings for a message with `sentAtMs`.
