# Python sends to a distant owner slowed down or never finished

- **Found by:** a tester (a model), on real processes.
- **Symptom:** At 75 ms of one-way delay between sites, 3 MB took 60 s, and 3.4 s with 0.5.0. At 270 ms, a `flush` timed out although its message was saved.
- **Cause:** The claim of [N3](n3-false-ignored-count.md) doubles the latency of a request. A batch was sized for 0.5 s at the last request's rate, so each was smaller than the last. An attempt had a fixed 2 s.
- **Fix:** A batch is sized for 1 s, and an attempt after a timeout has 4 s. Both limits are thus reached at the same delays as in 0.5.0.
- **Tests:** `test_batches_grow_although_a_request_takes_630_ms` and `test_attempt_after_a_timeout_gets_more_time` in `test_channel.py`.
- **Cost:** On a slow uplink a request takes about 1 s. After a timeout, each further node that cannot reach the mailbox takes 4 s. Above about 250 ms of delay, the first attempt of each batch times out.
