# The node process

The problem: size a node without flags, keep large backlogs off the heap, and leave no process behind.

## Sizing

A launcher JVM divides the machine's cores and memory among its nodes and starts one JVM for each. The heap is 3/8 of the
memory share (256 MiB to 12 GiB), and message pages get another third of the heap size. One or two cores get one loop,
three get two, and 4 to 14 get four. A one-core node with at most 1 GiB of heap uses the serial collector, and all others
G1. These are estimates, not the results of a comparison. An idle one-core node with TLS had 300 MiB resident and 25
threads, and the launcher 73 MiB.

The Graal compiler needs `--upgrade-module-path`, which turns class data sharing off for nodes.

## Pages above the budget

Scratch files are unlinked when created, so a crash returns their space. Each page is written with zeros before use,
because a store into a hole of a mapping raises SIGBUS on a full disk. If that write fails, the page comes from memory
above the budget: a committed entry must still apply.

## Ending with the parent

A thread in the node that waits for the end of standard input cannot run while fault tests have the node stopped. A
shell process waits instead and sends SIGKILL. Checked by stopping two nodes and killing their launcher.

## A restart that started nothing

One of four fault runs left a node down. The wait for its exit had seen the zombie in `/proc`, but `Process.isAlive` stayed
true until the JDK's reaper thread ran, so the restart took the node for running. Both now use the same test.
