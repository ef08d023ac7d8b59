# K117: the heap grows in a long campaign

**Open.** No fix was attempted. This is from a tester's (a model's) class histograms and from the code.

The growing objects are `Channel` and `Route`. The campaign has 400 sites, each with senders of its own. Each relocation gives a mailbox a channel from another sender that stays alive.
A named sender's last sequence is promised until the mailbox is deleted ([K41](k41-k59-senders.md)), so even a closed channel stays, and a route stays for `idleChannelMinutes`.
[N287](n287-closed-sender-stalls-other-site.md) removed the CPU time of closed channels, but no memory. Both kinds are admitted against the account, so the growth ends in a shortage and not in a halt.

Flat memory needs the numbering of idle senders on disk, and an earlier end of idle routes that keeps transitive waits correct.
