# A full outbox pauses its groups

The first design suspended a group at a hard outbox limit. A suspended group needs an operator, and an outbox also fills
for harmless reasons: a partition of a minute, or a group that works through a large backlog faster than its sends are
delivered. In an unattended campaign either would stop a healthy check for the night.

The scheduler therefore gives the mailbox no tasks while its outbox and dead letters exceed the limit, and `status`
reports it. Handling resumes by itself when the outbox drains.

Pausing can deadlock a cycle in which every backlog is also full. Outbox channels may fill twice the backlog limit, so
outside senders are refused long before that. Only a cycle that multiplies its own messages reaches it, and it then stops
visibly with nothing lost.
