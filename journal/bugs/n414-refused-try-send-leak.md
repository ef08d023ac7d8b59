# N414: each thread whose `trySend` was refused leaked heap

- **Found by:** a tester (a model), on node processes.
- **Symptom:** With a virtual thread for each request and one full channel, a heap of 128 MiB was exhausted after 410,000 refusals.
- **Cause:** `HandoffQueue` kept a wait for each refused thread until the channel had space, also after the thread had ended.
- **Fix:** The waits of ended threads end whenever the table has doubled. That also bounds its scan after each acknowledgement.
- **Test:** `ClientOutageTest.refusalsOfEndedThreadsAreReleased`.
- **Cost:** None for an accepted message.
