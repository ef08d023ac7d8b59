# Exclusive subscriptions

## Problem

In a model's trial as a lab user, two workers on one subscription got 197 deliveries for 100 alerts, and polling 500 command mailboxes in turn took 11.5 s.

## Design

A subscription has a replicated lease: a random id and its holder. An acknowledgement names the id, so safety needs no clock. A reader keeps one
poll at every data shard, and the leader grants a lease when a matching mailbox has unread messages.

| Question | Choice | Not built, and why |
|---|---|---|
| What fences? | A random id for each grant | The reader's id or a counter. Both repeat after a restore or in a new mailbox of the same name. |
| Moves and failovers | The lease travels with the mailbox. The new leader starts at the cursor, and the reader drops what it has returned under that lease. | Positions in each request, which would list thousands of mailboxes |
| Lost responses | A request repeats the random receipt of the last response. After another, the leader starts at the cursors. | A sequence number. A retransmitted request can get two different responses. |
| Later mailboxes | The leader names them, and the reader opens them, so tokens, controllers and limits apply as usual. | Listing names, which a device may not do. Offers alone missed the first messages, so [the directory now has the globs](glob-subscriptions.md) too. |
| Balance | A mailbox with nothing outstanding goes to the reader with the fewest unacknowledged mailboxes. | Revoking a busy lease, which repeats messages |
| HTTP and Python | A node runs the reader for the token, with 1 MiB of buffer, and keeps a page until the next request starts after it. | A stateless request, which would poll every shard each time and could not renew leases while its client works |
| A plain subscription of that name | Refused | Converting it. A wide glob would lock out its reader. |

## Limits

- Each reader sends one request a second to every data shard, also to those without a match.
- A reader learns of a new shard within 10 s, or [when a mailbox moves there](../bugs/n221-lease-on-new-shard.md). At first it relied on the client's own refresh, whose interval grows with the cluster; the random workload's final drain found that.
- Each shard balances alone, and a mailbox that is never fully acknowledged stays with its holder.
- A client that waits for a reply in this poll does not count as [blocked](blocked-senders.md).

## Measurements

Three nodes and the script shared four cores. The script ran twice on one new cluster, with one message in each of 5,000 mailboxes for each round.

| Step | First run | Second run |
|---|---|---|
| Open | 233 ms | 323 ms |
| Poll and acknowledge all, with 5,000 grants | 670 ms | 544 ms |
| The same in three later rounds, two polls each | 213 to 285 ms | 146 to 195 ms |
| Two readers, which got 2,501 and 2,499 messages | 178 and 290 ms | 156 and 253 ms |
| One message, from send to poll (p50 / p99 of 300) | 3 / 21 ms | 2 / 16 ms |

`LeaseChecker` failed in 2 of 150 random seeds without the comparison of lease ids, and in 2 of 150 without the restart after a lost response.

A model that had not written this code ran two script readers and two Python readers on 3,000 templated mailboxes and three node processes. Three runs had 34 kills and freezes
of readers and nodes, 6,315 moves and 138 deletions. All 318,788 messages arrived, without a gap or repeat in a lease, and none was acknowledged under two leases.
