# HTTP and Python

The problem: keep order and exactly-once delivery over HTTP when any node may die, and reach 50,000 messages/s from one
Python process.

A channel handle holds the mailbox id, the channel id and a checksum. Each request resumes that channel with the state
machine of the Java client, so a node keeps nothing between requests. Requests take arrays, because a request per mailbox
reaches only 270-410 messages/s on one connection.

Sending small messages from Python passed the target at once (137,000/s). The two gaps were receiving, at less than half
the send rate, and sending 1 MB messages. Each row is three alternating runs on 32 cores with a load average of 45 to 70.

| Change | Case | Before | After | Kept |
|---|---|---|---|---|
| Requests of 4 MiB instead of 1 MiB | Send 1 MB of text | 57-63/s | 47-60/s | No |
| Skip the search for type keys in a response without `$`, else search all of it | Receive small text | 65,000-83,000/s | 84,000-92,000/s | No |
| | Receive small bytes | 66,000-77,000/s | 54,000-59,000/s | |
| Prefetch the next page | Receive small text | 56,000-84,000/s | 79,000-94,000/s | For pages of 100 or more messages |
| | Receive 1 MB of bytes | 54-59/s | 43-46/s | |

Two guesses were wrong. Large sends are not limited by round trips: a request takes about 10 ms per MB at either size, and
`json.dumps` another 3.6 ms. And a profile of receiving showed nearly half the time waiting on the socket, so prefetching
should have doubled the rate, but it gained 13-42%.

## Large sends, second attempt

In a profile of the node, the scan that estimates the size of the parse tree took 12% of all samples, and the loop that
encodes a string 13%. The scan now skips 8 bytes at a time, and long strings use the JDK's vectorized conversions. The
Python sender now writes its next request before it wakes the producer, which holds the interpreter lock while it encodes.
Three alternating runs each, on 8 cores that other work kept saturated (load average 58 to 83):

| Change | Figure | Before | After |
|---|---|---|---|
| Both loops on the node | CPU time of the request threads per MB | 4.05-4.91 ms | 2.44-2.77 ms |
| | Median time of a 1 MB request | 22-29 ms | 19-26 ms |
| Wake the producer after the write | Send 1 MB of text | 47-63/s | 53-62/s |
| | Send 1 MB of bytes | 35-47/s | 46-49/s |

Only the CPU time is outside the noise. One request is in flight at a time, so each waits for its replication: at a lower
load, 6 ms of a 12 ms request.

Not tried: converting between JSON and values on the node without a tree, and two requests in flight per channel.

## The dashboard at scale

In headless Chromium on busy cores, one load each, with 200,000 mailboxes on three nodes: the overview appeared after 0.3 s
(0.6 s for the node's first request), a search after 0.5 s and a mailbox after 0.4 s. A mock status with 400 sites and 2,000
nodes appeared after 0.6 s, or 1.8 s at twice the machine load, and a refresh took about 0.1 s of CPU time. The layout was
the problem: a site that is down has no traffic, so it was the last of 400 rows. Such sites now come first.

## A silent node

A sender paused for the request's timeout of 2 s and then 3 s of tolerated silence. The silence is now 0.5 s for a node that
has answered within 250 ms. Every failure selects another node, which starts with 3 s again, so a slow link cannot fail
for ever. Retries carry sequence numbers and are safe.

With the sender's node frozen, three alternating runs on busy cores paused 5.9, 5.6 and 5.6 s before, and 2.5, 2.9 and 3.1 s
after. A shorter request timeout was rejected: it would expire during an ordinary failover, and could send the client
to the frozen node.
