# A full outbox pauses the group that filled it

The first design suspended a group at a hard outbox limit. A suspended group needs an operator, and an outbox also fills
for harmless reasons: a partition of a minute, or a group that works through a large backlog faster than its sends are
delivered. In an unattended campaign either would stop a healthy check for the night.

The scheduler therefore gives a group no tasks while its effects in the outbox and its dead letters exceed the limit, and `status`
reports it. Handling resumes by itself when the outbox drains.

The limit first applied to the mailbox, so one group with an unread destination stopped the checks of all others. Dividing the
limit among the groups would pause a group for what others sent, so each has the whole limit, and the node's quota bounds the sum.
The sizes by group are computed when the total first exceeds the limit, and then maintained until the outbox is empty.

Pausing can deadlock a cycle in which every backlog is also full. Outbox channels may fill twice the backlog limit, so
outside senders are refused long before that. Only a cycle that multiplies its own messages reaches it, and it then stops
visibly with nothing lost.

## Control effects

A control effect waited for all earlier effects and delayed all later ones, so one group's refused send could stop every group's alerts.
Ordering only within a group would break a group that sends to a mailbox which another creates. Effects are therefore ordered within a group and
on a target. A logged command promotes a control effect, so old logs replay unchanged. A send that is blocked still delays other groups' sends to the same
destination, as P2 requires.
