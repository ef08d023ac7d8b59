# N290: a suspended relay with a full backlog stopped its destination

**Found by** a tester (a model). The hub's other senders waited for 599 s.

**Cause.** The relay ignored its suspended group, but still promised no more than its inputs, whose messages the full backlog refused.

**Fix.** A relay without a running group ignores its inputs. With one, it ignores them once a stalled sibling's backlog has kept them 30 s behind. A group that the heap has paused for 30 s counts as stalled too. Each case has `'stalledRelay'`.

**Test.** `RelayedVerdictTest.suspendedRelayWithAFullBacklogDelaysNoOtherSender`.
