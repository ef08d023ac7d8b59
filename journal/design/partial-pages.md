# A hot mailbox with state for each sender

## Problem

With a briefcase entry for each of 5,000 senders, a hot mailbox's worker took 5 to 9 us per message instead of 0.8. A group commits after 512 runs, and those touch
every page, so each commit decoded and encoded all 5,000 entries. With 100,000 entries, each message cost a page of about 35.

## Changes

These are ns of the worker's CPU time per message, with the campaign's `verdict` and one other group, and a commit after every second batch of 850 on average.
Each pair ran at the same time on two cores of a busy host, once; the figure is the median of six intervals.

| Change | Briefcase | Before | After |
|---|---|--:|--:|
| Plain objects skip the encoder's general checks | `Map` of 5,000 records | 6,140 | 5,795 |
| That, and partial pages | The same | 6,519 | 3,683 |
| | `Map` of 100,000 records, batches of 100 | 41,191 | 15,063 |
| An array stays ordinary | 5,000 numbers | 3,371 | 2,517 |

**Partial pages.** The first use of a page finds the positions of its entries, and runs decode only the values that they use. The commit copies the bytes of the others.
Any other operation loads the whole page and keeps the decoded values. The positions are dropped at each commit, because they and the keys would
add half to the worker's memory for a large table. Pages with references, holes or objects as keys are always loaded whole.

**Ordinary arrays.** An array whose pages are mostly loaded gains nothing from its proxy. It should already have been ordinary for up to 64 commits, but the
size check after the first run counted as a commit that read one element, and reset that number each time.

**Thresholds.** `CommitThreshold` multiplies the 512 runs and 256 KiB by the briefcase's size in units of 4 KiB, up to 32 times. A briefcase above 512 KiB keeps the small thresholds,
because more runs would only decode more of it. The age limit of 2 s is unchanged, so a failover repeats no more runs than it does for many cold mailboxes.
With `--hot-senders 5000` at 50,000 messages/s, which has an array of 25 kB, the leader's worker fell from 24.8 to 18.6% of its core before the change of arrays; one simultaneous pair.

## No gain

Counting an array's values instead of listing its keys, to find named properties: 2,649 and 2,593 ns.

## What remains

A changed entry still replicates its page of 1 KiB, and the leader checks all of that page.
