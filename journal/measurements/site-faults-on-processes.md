# Site faults on real processes

A tester (a model) that had not written the code ran three to seven nodes on three cores, with one network namespace for each site. Java, Python and HTTP senders logged what they sent and what was acknowledged,
and a handler recorded each sender's runs of messages. The check: nothing acknowledged is missing, sequences have no gaps or repeats, no instance returns after another, and a replaced instance gets an error.
Each row is one run, unless it says otherwise.

| Faults | Checked | Result |
|---|---|---|
| A cut-off site: instances of one name on both sides, 20 restarts of one sender, names that had moved or were created again, then moves and a failover. Once more with an issued token and a restart of all its nodes. | 94 instances, 12,464 messages | Exact |
| Devices that restart twice during the cut | 51 instances | [2 were fenced needlessly](../bugs/late-provisional-open.md); none after the fix |
| The directory's majority paused for 1.1 to 2.2 s, again and again, while five scripts create, send, move and delete | 887 rounds | Exact |
| An upgrade from 0.6.0, then the loss of each of two sites and two pairs of machines, then a backup and restore with cross-site mailboxes | 5,969 messages | Exact. Creations at the other sites continued. |
| `--abandon-site` during moves, on a site that is off, interrupted three times; its return; `drain --site`. Sites of three and two machines. | 28,225 messages | The remaining mailboxes were exact. |
| The same command on a site that is cut off and still serves, with four of seven machines in the second run | 33,668 messages | One mailbox returned to its state before a move, without 121 acknowledged messages. Its sender got an error, but the command did not print its name. |
| TLS: messages of 64 MiB, a reader and a node paused for 12 s, records split anywhere, 26 flipped bits, resets, half-closes and stalls, 1,500 damaged handshakes, a link of 2 Mbit/s, wrong credentials | 722 messages, byte by byte | Exact |
| The address cache: damaged, a directory, read-only, another cluster's nodes, silent addresses | 24 clients | All started. With a silent address first, Python needed 3.4 s instead of 0.4 s. It now races its first connections, and took 0.7 s. |

No link had a delay, because the kernel lacked `netem`.
