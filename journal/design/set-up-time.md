# The set-up of a large campaign

The question for the cluster: which serial steps make 200 sites wait 13 s between the first creation and their open channels, while machines are mostly idle?
The target for the set-up and the last verdict together is 6 s.

## Change

The campaign's 400 clients each connected to all eight directory leaders, and a node starts 125 handshakes a second, which makes 3.2 s. A client's lookups now pass through
one [relay](directory-relays.md). After about 1 s without an answer it calls the directory itself for a minute, so a relay's lost site delays it no longer than that.
The relay refuses names of several directory shards, because the directory would refuse the whole merged request. The change was not timed alone.

## What remains

A traced build with that change ran on 200 one-core machines in 200 sites, with 200,000 mailboxes and 11% of steal time. Each machine had its site's devices and its shard.
The second run reused the processes. Times are in milliseconds, and the device steps give the median machine.

| Step | Cold | Second run | What it waits for |
|---|--:|--:|---|
| Creation | 3,900 | 3,030 | The creator's event loop, which was idle in 5% of its samples: 15 us for each mailbox in a cold JVM, with no function above 5%. A directory answered a batch in 30 to 200. |
| A device process plans its channels and subscribes | 600 | 240 | Cold code of the generator |
| It opens its channels | 1,720 | 1,260 | About 80 new connections in each direction, at 74% load. A round of lookups took about 180. |
| Its second client asks whether all is handled | 800 | 580 | As many connections again |
| From the median machine to the last | 3,540 | 1,440 | A slow machine; it was also the busiest one under load. |
| Whole set-up | 11,270 | 6,860 | |

We had guessed that the creator's window of 4,000 names or the directory's 32 installs in flight limited the creation. Neither was full.

**The target is out of reach with a connection per client and remote shard.** The slowest one-core machine alone needs 3.5 to 6.7 s for its handshakes and cold code.
