# Three repairs in a row lost the history

A silent voter is replaced before its successor has copied the history, because live sends need the quorum. The replaced replica then deleted its files when it returned,
as it does its log. If all three first replicas were replaced before one copy had finished, every disk was intact and the history was gone.

| Option | Result |
|---|---|
| Keep the files for longer than 30 s | Any fixed time is too short for some history and link, and nobody would read the files. |
| Let the repair wait for the copy | That was the first design, and [stopped live sends](history-damage-and-drain.md). |
| Record former members in the membership | It changes a stored format, and someone must remove the machines that never return. Not built. |
| The removed replica offers its files to the voters every 2 s (chosen) | They treat it as a peer for reads and copies while the offers last. It deletes its data once a majority has no hole that it could fill. |

While no former member runs, the range reads as `lost`, and returns with one of them. `RetentionTest` replaces all three replicas while copies are blocked. Its first version passed without the fix, because the log still had the whole history.
