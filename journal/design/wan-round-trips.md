# The round trips of a move between regions

## Problem

In four regions with round trips of 20 to 150 ms, a move took 415 ms at the median and 1,290 at p99. The protocol needs two round trips: half for the call,
one for the reservation, and half for the last chunk. The simulator had no handshakes, and so hid most of the others.

| Step | Serial round trips before | Now |
|---|---|---|
| Lookup, if the caller has not used the mailbox | 1, and 2 for a connection | 0: a replica of its region gives a hint (`LocationHints`) |
| Topology, from a seed that asks the catalog | 1 or 2 | At most 1, from a local node |
| Load probes | 1, and 2 for connections | 1, at the same time |
| Ticket | 1 | 1, at the same time (`GetTicket`) |
| Call | 0.5 | 0.5 |
| Reservation | 1, and 2 for a connection | 1 |
| The destination's controller lease | 1 | 0: the probe starts the renewal |
| The destination locates the outputs' mailboxes | 2, and 4 for connections | 0: the source sends the locations, and remote ones are not awaited |
| A busy sender connects | Up to 4, beside the reservation | 0 |
| Copy round, above 12 KiB | 1 or more | The same, but 0 if only the inbox is large and will drain |
| Last chunk, and the answer to a caller in a third region | 0.5, and 0.5 or 1 | The same |

A message in flight at the departure takes one round trip to be refused, and one more until its output returns. Neither changed. Timers ask for promises only after the arrival, and delay no message of a single client.

## Handshakes

| Option | Verdict |
|---|---|
| The source connects at the ticket request | It hides one of two round trips, and helps neither probes nor senders. |
| Every node connects to the sites that send to it | About 250 handshakes per node at 1,000 machines, in the first minute. A hop's target is still unknown. |
| TCP Fast Open, or TLS early data | Linux disables the former for servers, and early data can be replayed. |
| **Call through a connected node of that region meanwhile** | Chosen. It is the relay of [lost links](lost-links.md), so order and rights are solved. Open calls are sent again at the switch. |

Only the last was built. It needs region labels, and one earlier call into that region. A dead relay costs one round trip more than none.

## Each change alone

`WanMoveTest`, in round trips of 150 ms, with a cached location. The caller and the sender are in region 1.

| Build | Region 2 to 1 | 1 to 0 | 2 to 0 |
|---|--:|--:|--:|
| None of the four changes below | 6.1 | 11.1 | 14.8 |
| Only relays | 6.1 | 8.8 | 10.8 |
| Only the early ticket | 5.1 | 11.1 | 13.8 |
| Only the early lease | 5.7 | 11.1 | 14.8 |
| Only the locations | 5.7 | 8.1 | 10.1 |
| All but relays | 3.1 | 8.1 | 9.1 |
| All but the ticket | 4.1 | 3.1 | 5.0 |
| All but the lease | 4.7 | 3.1 | 4.1 |
| All but the locations | 4.7 | 8.8 | 9.8 |
| All | 3.1 | 3.1 | 4.1 |

The highest latency of an output was 1.3, 1.8 and 2.2 round trips in every row, within 0.1. Hints, the local topology and the skipped round were not timed alone. [four-regions.md](../measurements/four-regions.md) has the real runs.

## Wrong guesses, and what remains

- We expected TCP's slow start to dominate. With an MTU of 60,000 it does not; an MTU of 1,500 was not run.
- The first build gained only a sixth at the median. We blamed the lookup, which the test's caller does not need, but hints left the median unchanged.
- A route counted as connected only if its leader had answered within 15 s, so a destination still waited a round trip for an open connection. Another seed of the test showed that, and also the seed's detour to the catalog.
- The ticket costs a move toward its caller one round trip of three. The mailbox's epoch could replace it until the first move of that epoch is logged, but that needs replicated state, and changes when a call is in doubt. Not built.
- A reservation before the move is logged is unsafe: the source would answer the audit that no move is active, and then depart.
