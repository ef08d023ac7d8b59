# N244: a delayed first message raised or hid an alarm

**Found by** two testers (models). A restarted device sent its first message while all nodes were paused.

**Cause.** A first batch sets its channel's offset. Without an earlier response, as for each batch of Python, its arrival stood for its send time, and so did any delay below 1 s. `getLastSequence` also opened the channel without naming a client, so timers did not await it.

**Fix.** If the wall clocks differ by over 100 ms, the leader cannot tell a delay from a skew, and refuses a first batch once. Java repeats it with an exact bound. A gateway would repeat the same time, so the leader asks the Python client for its clock, and waits up to 1 s for that. `getLastSequence` names the client.

**Test.** `FirstMessageTest`.

**Cost.** One more round trip for a first batch that is delayed or whose clock is wrong, and only in a mailbox with timers. Python opens its first channels twice if it starts with `get_last_sequence`.
A client whose clock is ahead by exactly the delay is still misjudged.
