# Two faults that have no fix

**A second cluster.** Take a first start, in which a majority of the seeds and three machines are empty and the other nodes are
not yet up. These must form a cluster. Now take a live cluster whose same nodes have lost their disks and are cut off from the
rest. They have the same files and receive the same messages, so they form one too. Only an input that differs between the two,
such as an operator's command at the first start, could separate them.

**A shard that waits.** Replica A is lost, B has rebooted, and C is up. In one history B's disk is current. In another, A and B
acknowledged a message that C never received, and B's disk then returned to an earlier state. B and C hold the same bytes in both.
Continuing in the first history therefore also loses the message in the second, where A may merely be cut off. Only the operator
can exclude that, which is what `recover --trust-disks` does.
