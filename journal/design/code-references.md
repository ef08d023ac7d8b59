# Sending handler code once

## Problem

A move carried its groups' code at least twice, and the destination logged it. A creation with its own params sent and logged it
at the directory, and again at the data shard. Moving 2,000 mailboxes with 515 kB of code made the destination lose its
leadership, and 249 moves failed (one run, busy machine).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Params per mailbox in one create request | Does nothing for moves, or for a loop of `attachGroup` calls |
| The destination fetches code from the source, and a reservation pins it | Only for moves, and needs a connection in the other direction |
| The first request includes the code, and the others wait for it | A reservation logs no code, and a creation can wait 20 s for another shard |
| An LRU table with a size limit | A request whose code exceeds the limit evicts its own uploads |
| Every request references code; the caller uploads what is missing | |

A full table refuses an upload, and the request then includes the code. Only the leader removes entries, through the log, so it
knows which references will resolve when its next proposal applies. Mailboxes hold their own pointer, so expiry cannot affect them.
Code below 4 KiB stays in the request, because a miss costs two round trips.

## Result

Milliseconds for 515 kB of code on three local nodes. Each version ran three times in a row, at a load average near 85.

| Step | Before | After |
|---|---|---|
| Create 500 mailboxes with distinct params | 2,880-7,082 | 1,421-3,452 |
| Move them | 1,433-3,392 | 168-416 |
| 300 sequential `attachGroup` calls | 2,760-5,513 | 2,210-3,088 |

The move of 2,000 mailboxes took 263 ms (one run). `CodeReferenceTest` counts one logged copy per shard. Several sources that
miss at the same time each upload once. Afterwards the console stopped converting the text for each mailbox; that gain was not measured.

Controllers, and the commit of a handler that creates or attaches a group, still carry their whole text.
