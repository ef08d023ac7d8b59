# Fewer packets for small batches

## Problem

A client sends about 450 small batches a second to remote shards. Each takes three packets, because TCP acknowledges the response 40 ms later.
The question for the virtual machines: what would the third packet, or a better timing of all three, save?

**Result: nothing in the product, on 100 machines.** Commit 8e9bd88d has the datagrams, and the next commit removes them.

## The floor

A C program without any other work sent eight requests of 300 bytes every 17 ms, over 100 connections. Each server answered at its own tick. Thirty clients and thirty servers on one-core machines
changed their mode together every 2 s. Figures are percent of the core, with the steal time in brackets. An idle machine had 0.6 (1.4) in an earlier run.

| Mode | Client | Server |
|---|--:|--:|
| TCP | **12.6 (7.0)** | **14.6 (4.9)** |
| TCP, with the ticks of all machines at the same time | 10.2 (5.7) | 14.0 (4.8) |
| The same, and clients acknowledge at their tick | 9.9 (5.4) | 12.5 (4.2) |
| UDP | 9.7 (4.7) | 9.4 (4.4) |
| UDP, with the ticks at the same time | 8.8 (4.6) | 8.5 (3.7) |

So remote mailboxes cost any program 9 to 15 points on these machines, and most steal time comes with their wake-ups. A common tick was not built: the machines' clocks differed by up to 34 ms,
so it needs its own synchronization, and it would make all machines of a host busy at once.

## The design that was built

Datagrams carried the connection's own TLS records, so they needed no keys. Each segment, on either socket, had its offset in the stream and an acknowledgement, and repeated all unacknowledged bytes of
earlier datagrams. A receiver therefore never saw a gap. After 200 ms a client repeated its bytes over TCP, and used datagrams again only after a probe. A node sent a datagram only with an acknowledgement
that the client awaited, so its response needed none. Only connections with a mean gap above 50 ms used them. Seeded tests with loss, duplication and reordering passed.

## Measurement

`bench campaign` on 100 machines in 40 sites, with 432,000 messages/s and 40,000 mailboxes. Datagrams were on in every second period of 4 s, for 56 s of one exact run.

| | Packets sent per second | Tunnels | Loops | All work, without steal time |
|---|--:|--:|--:|--:|
| With devices: TCP; datagrams | 951; 795 | 14.6; 14.0 | 16.4; 17.0 | 40.2; 40.5 |
| Without: TCP; datagrams | 600; 594 | 12.0; 11.4 | 15.0; 15.5 | 36.6; 36.4 |

The tunnels saved 0.6 points, and the loops spent as much more, probably in Netty's datagram channel and one more timer per call. We had expected 3 to 5 points. With 39 remote shards, only a third of the batches
had a third packet to lose. At full size nearly all have one, which by calculation would leave about one point. That does not pay for a second protocol, a UDP port, and 200 ms of delay when a firewall starts to drop it.
