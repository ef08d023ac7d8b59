# Each generation of a followed log has a record

## Problem

Release 0.7.0 stored one position, and a watermark: rotated files before a modification time counted as sent. Testers (models) found 14 ways to lose, repeat or
misdirect lines with that, most without a log line. A missing `FAIL` passes a bad device.

## Decision

The spool has a record for each file of the log: inode and creation time, offset, fingerprint, and state. A file without a record is unsent.
The first start records the rotated files that exist then as ignored. A position of 0.7.0 is converted once, by its watermark.

`GenerationTracker` scans when the live file or its directory has changed, and always between reading lines and sending them. It commits a scan only if a
second listing agrees. `Reconciler` matches the records with the files, strongest evidence first:

1. The same inode, creation time and fingerprint.
2. The same size, time and fingerprint, after a remount.
3. A file with a name of this log that starts with the sent bytes: a copy or a replacement.
4. An earlier fingerprint, after a power loss.

Records that remain are logged as gaps. Files that remain are new generations, in the order of their names, unless they repeat the start of the live file.

| Undecidable | Choice |
|---|---|
| An unwatched rotated file is a prefix of the live one: a copy, or an equal run | Wait 5 s for the truncation. Then send both, and log it. |
| A replacement with equal content and another time | Send it again, and log it. |
| A longer replacement with the same start: `rsync`, or a new run | Continue, and log it. Repeating would send the whole log at each transfer. |
| The same size and content with a new time: `touch`, or an equal run | Only log it. Network file systems update the time late, and each such update would repeat the whole log. |
| A name that may be a copy or another device's log, and no sent line to compare | Skip it, and log it. Another device's lines give a wrong verdict that no log line repairs. |
| A rotated file appears beside a live one with sent lines | Send it, and log it, unless it was decompressed or continues a replaced file. |

## What failed

`RandomRotationTest` lets the follower poll, stop or die between any two steps of five kinds of rotation. The first version passed all scripted cases and
failed 55 of its 100 seeds. Nearly all causes were one mistake: every file starts with an empty prefix, so a generation with nothing sent claimed the
wrong copy, or none. The rest were the order of the rules while `renamecopy` has three files at once.

| Rejected | Why |
|---|---|
| Reading compressed files | A new feature. Open descriptors cover a running agent, and a gap is logged. |
| A hash of the whole content for every comparison | A restart would read every rotated file. `ContentHash` checks only a replacement, the copy of a removed file, and pending files up to 1 MiB at a start. |
| inotify | It misses a stop and network file systems, so the scan is needed anyway. |

## Costs

- A record of about 150 bytes per rotated file, and about 400 bytes of fingerprints with each batch of lines.
- Each sent byte is hashed, and each replacement by `rsync` is read once more.
- One more thread, and up to 16 descriptors per log while the spool is full.
- The spool has version 2, which 0.7.0 refuses.
