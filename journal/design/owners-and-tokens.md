# Owners and device tokens

One token reached every mailbox for good. A device could append to any channel id, which suppressed that sender's next messages, and delete any subscription.

## Owners

| Option | Result |
|---|---|
| Random channel ids | One request holds 350,000 guesses at 32 bits. Not built. |
| A key in each run | 8 bytes and a check per run, and named channels are reachable by name anyway. Not built. |
| **The token's name on the channel** | One name per batch, compared with a field that the append already loads. |

HTTP requests share the gateway's connection, so their handles are signed. A handle without a valid signature is checked against the mailbox,
which keeps those of 0.4.0 working.

The first rule gave a subscription to its creator alone. Our own verification workload creates subscriptions as the operator and reads them from Python,
so users will too. The second rule gave it to its first reader, which let any device acknowledge an operator's unread messages. Now the operator names the reader.

The shared token could at first take an operator's open sender name, so that a test under a device's name would not lock that device out.
A device could also open a name first with a high generation. The operator then got `SENDER_FENCED`, which ends a sender's channels to all
mailboxes. Generations now order only the instances of one owner. Between owners the rank decides: operator, issued token, shared token.
Refusing the shared token an operator's open name was tried too. HTTP cannot close a sender, so one test with the operator's file locked a device out for 7 days.

## Repeated opens over HTTP

`POST /v1/channels` without a generation allocates one. A request that had waited in a frozen node, or for a directory shard, got a higher
generation than its own retry, and fenced it. Nothing in the request distinguishes it from a new instance, except that its client has
closed the connection. The node therefore checks the connection after the allocation: if it is still open, a retry gets a later generation.
That fails only if the network also loses the close. A generation from `POST /v1/senders`, which the Python client uses, needs no such check.

## Tokens

Copying all tokens to 2,000 nodes does not scale. A token therefore carries its signed patterns, and only revoked ids travel, with the controllers.
A lease on that list would make sends depend on the catalog, so a revocation fails instead, and names the nodes that did not confirm it.

A forced recovery of the catalog could lose revocations, and nodes then adopted its shorter list. A node now never drops a revoked id. It sends the
missing ones to the catalog, and adopts the catalog's list only once that has them.

Three local nodes and the clients on six cores, one run each:

| | 20,000 mailboxes | 200,000 |
|---|---|---|
| Issue a token for each | 1.5 s | 5.0 s |
| Issue one more | 12 ms | 8 ms |
| List | 0.27 s | 1.8 s |
| Revoke one; half of them | 0.29 s; 0.33 s | 0.49 s; 0.90 s |
| Python `get_last_sequences`: new channels; a second instance | 3.2 s; 1.6 s | 15.8 s; 11.5 s |

`send --resume` after SIGTERM saved exactly 3,000,000 lines. With signed handles, the Python client of 0.4.0 sent 182,000-248,000 messages/s to 5,000
mailboxes, and 190,000-234,000 against 0.4.0. The machine was busy and the setups differed slightly, so a cost of 10% would not show.
