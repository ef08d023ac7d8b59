# systemd stopped a node when only a worker was killed

| | |
|---|---|
| Found by | A model that read the unit. It was not reproduced under systemd. |
| Symptom | A handler worker that the kernel kills for lack of memory would cause a failover of all shards of the machine. |
| Cause | `OOMPolicy` defaults to `stop`, which ends the whole service when any of its processes is killed that way. |
| Fix | The unit sets `OOMPolicy=continue`. Nodes already replace a killed worker. |
| Test | None |
