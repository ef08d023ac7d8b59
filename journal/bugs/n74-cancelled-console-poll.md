# N74: Ctrl-C in the console's `poll` skipped a page

A tester (a model) found that each Ctrl-C in a loop of polls lost a page, which the next acknowledgement discarded.

**Cause.** The subscription had handed the page over before the script converted it, which takes most of the time of a poll.

**Fix.** The script's subscription keeps a page until its conversion has ended, and the next poll returns it.

**Test.** `InterruptedPollTest`. It failed without the fix, as did the reproduction on node processes; both pass with it.
