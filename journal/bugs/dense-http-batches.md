# N130: Concurrent HTTP batches of small readings halted a node

- **Found by:** a tester (a model).
- **Symptom:** 100 requests of 100,000 small numbers each, 29 MB together, exhausted a heap of 256 MiB. So did 40 requests that opened 10,000 channels each.
- **Cause:** After parsing, a request was charged only its JSON length. Its encoded bodies took over ten times as much until their acknowledgement.
- **Fix:** A running request reserves an estimate of that heap, or gets the retryable 503. Small requests have their own budget.
- **Test:** `DenseRequestTest`.
- **Cost:** Such a node runs 9 of those batches at a time, and refuses the others.
- **Not built:** Keeping the reservation for parsing would let sends to one stalled mailbox block all other requests.
