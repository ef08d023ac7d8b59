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

Not tried: converting between JSON and values on the node without a tree, and two requests in flight per channel.
