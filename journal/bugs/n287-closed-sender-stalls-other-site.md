# N287: a device that had closed stopped another site's mailbox

**Found by** two testers (models). A named sender with a device token sent once and closed. When its site failed, a mailbox elsewhere handled nothing for 10 minutes.

**Cause.** `closed` on a channel also releases its name and claims, which a device must keep, so its close changed nothing. Only the memory of the client's first shard knew of it,
and the channel stayed an input for 7 days. Python sent no close at all for such a token.

**Fix.** The close sets the replicated `Channel.isClientClosed`, and the channel is no input until a client registers again. A leader that hears "client closed" twice, 2 s apart, logs `RecordClientClose`.
That covers channels that the client had released or could not close. Logging it at the first answer would break an HTTP device that uses its client id again (`ReusedClientIdTest`).
Clearing `channel.client`, as first proposed, would have left the mailbox sorting for one live sender.

**Test.** `ClosedSenderTest`.

**Cost.** Python's and HTTP devices' close is now a log entry, and waits for an unreachable mailbox as an operator's does. In return, a frontier scans only inputs (`ChannelTable.listInputCandidates`), and not every channel that was ever open.

**Limit.** If a client has released a channel, and no timer or message made the owner ask between the close and the outage, the wait remains.
