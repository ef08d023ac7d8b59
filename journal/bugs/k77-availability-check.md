# The availability check blamed the cluster for its own clients' start-up

- **Found by:** earlier runs of the black-box check on busy hosts, which were not traced.
- **How it showed:** On 8 saturated cores, `local_run.py` reported 22 mailboxes that "acknowledged no script sender" for 18 to 46 s.
  No `flush` took over 10.1 s, and the Python senders had no such gap.
- **Cause:** The workload kills its senders. A script then took 6 to 38 s to start again, and the gap counted from the killed instance's last send.
  In the longest gap no script sender was running.
- **Fix:** The workload records each kill, and the time at which the next script is about to open its sender. The check subtracts only the time in
  which all senders of the mailbox were between those two. An instance without a record excuses nothing, and the limit is still 15 s.
- **Second reader:** A tester (a model) showed that the first version subtracted an outage and an overlapping restart twice. Only the longer one counts now.
- **Test:** `test_check.py`, `test_accepts_a_gap_only_while_all_senders_restart`.
