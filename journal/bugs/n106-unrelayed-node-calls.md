# A failed connection made a live node count as down

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | With one lost link, `status` listed a node as down, and `recover --accept-data-loss` ignored its newer log. |
| Cause | A call to a node failed with its connection, before the attempt through a relay. |
| Fix | The failure of the connection starts that attempt. A relay tells its callers when its own connection fails, so a dead node is still noticed at once. The other calls of `recover` use the relay too. |
| Test | `LostLinkTest.nodeIsDownOnlyIfItsRelayCannotConnectEither` |
| Cost | Two more round trips for a dead node, and the full timeout if no node answers |

A call tries one relay. A node that neither the caller nor that relay reaches still counts as down.
