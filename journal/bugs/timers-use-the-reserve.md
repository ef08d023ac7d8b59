# Timers used up the reserve of a full disk

**Found by.** A tester (a model), on real processes.

**Symptom.** A backlog had filled all three disks. A repeating timer of another mailbox then took them to 0 bytes, and the backlog could no longer be deleted. A loop of `setParams` did the same.

**Cause.** The log is truncated only after a snapshot, which did not fit. Only sends, creations and arrivals were refused.

**Fix.** Once half of the reserve is used, a leader logs no ticks. It answers attachments, replacements and `setParams` with the retryable `DISK_FULL`, unless the mailbox has a backlog for the new group, or a suspended one.

**Test.** `DiskReserveTest`.

**Cost.** Timers are late until there is space, which `status` reports.

**Limits.** Handlers that drain a backlog can still use the rest, and so can sweeps and clock entries over days.
