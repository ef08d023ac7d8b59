# A short poll returned nothing although messages were saved

| | |
|---|---|
| Found by | An earlier check by a model |
| Symptom | `poll({timeoutMs: 0})` on a new subscription returned `[]`. |
| Cause | The timeout ended before the first fetch could return. |
| Fix | A poll below 1 s that has had no response asks the leader with `Poll.NO_HOLD` before it returns `[]`. |
| Test | `ShortPollTest` |
| Cost | An empty short poll takes one more confirmed read, and 1 s while the leader is unreachable. |

Waiting for the ordinary fetch would have made each empty poll take up to 2 s. Without an answer in 1 s the result is still `[]`, as for any longer timeout.
