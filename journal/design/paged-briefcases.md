# Exact briefcases whose commits cost what changed

## Problem

A commit replaced stored constants by copies, so `briefcase.phase === this.phases.heating` held only until then. And only
top-level keys were committed separately: 100 changes of one entry of a 10 MB `Map` sent 1.8 GB.

## Options

| Option | Outcome |
|---|---|
| Paths in `BriefcaseChange`, and a tree on the replicas | Not built. An alias has two paths, and replicas would have to understand values. |
| One record per entry | Not built. A replica needs an estimated 150 bytes per record, even for a `Set` of small integers. |
| A proxy around every object | Not built. It would slow the small briefcases, which are the majority. |
| Pages under the existing flat keys | Chosen. Replicas, snapshots and moves did not change. |

An object that is large or has two referrers gets a linked list of pages. A commit encodes the pages that were decoded, and then
drops the decoded objects. So no write barrier is needed, and a commit and a move leave the same state.

A constant is stored as its path and a copy. After `replaceGroup` it is the new constant only if the copy is equal: rebinding by
path alone would silently rewrite recorded limits.

## Results

The same 100 changes now send 177 kB. The table has one change and its commit, including the round trip to the worker: the best
mean of 100 on a busy machine.

| State | 10 kB | 10 MB |
|---|---|---|
| `Map` | 286 us, 1,077 B | 206 us, 1,101 B |
| Object | 174 us, 1,077 B | 169 us, 1,101 B |
| Array as a queue | 292 us, 9,808 B | 247 us, 1,721 B |
| `Set` | 79 us, 299 B | 187 us, 307 B |
| `Float64Array` | 232 us, 4,109 B | 7,207 us, 4,108 B |

## Failures

- Decoding and encoding a whole 10 MB buffer took 50 ms per commit. Comparing it in place takes 7 ms.
- Views of 256 buffers shared one page, so each commit touched all, and filling them took over 100 s. With a page each it takes 8 s.
- Scanning 100,000 elements through a proxy took 32 ms. An array that is mostly read is now decoded whole, which takes 20 ms. That
  first replicated 784 kB per commit, until the page boundaries were kept.
- A proxy in the prototype chain found the named properties of typed arrays of any size, but doubled the worker's CPU time.
- The differential test found two bugs of one kind: decoding an object led back to it, and created a second copy.
