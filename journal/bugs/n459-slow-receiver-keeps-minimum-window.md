# N459: after one outage, a slow receiver kept an eighth of its throughput

- **Found by:** a tester (a model), on node processes. It was a regression of [N418](n418-sinks-overload-serial-receiver.md).
- **Symptom:** A threaded receiver that needed 5.5 s for each post got 8 posts in 22 s instead of 64, for as long as a backlog existed.
- **Cause:** Only a success within 5 s raised the window.
- **Fix:** Each success raises it, by about one request for each round trip.
- **Rejected:** Raising it only while the latency stays near its minimum. One fast answer would again hold the window down.
- **Test:** `SinkTest.slowServerRegainsAllRequestsAfterAnOutage`.
- **Cost:** The recovery from 2 to 16 requests takes about 15 round trips. With a backlog, the window of a single-threaded server now grows until posts time out, so it gets some of them twice, with the same idempotency key: 111 of 358 posts were repeats in one run of N418's burst, against 85 of 392 before.
