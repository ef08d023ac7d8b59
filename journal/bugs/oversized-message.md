# N133: A message within a raised `maxMessageBytes` halted two nodes

- **Found by:** a tester (a model).
- **Symptom:** With a limit of 64 MiB and heaps of 256 MiB, one message of 63 MiB exhausted the heaps of its leader and a follower.
- **Cause:** Nothing compared a message with the heap, in which it has several copies.
- **Fix:** A leader refuses a client's message above a 32nd of its heap with `LIMIT_EXCEEDED`. The first limit was an eighth, with which a tester (a model) halted nodes with four concurrent messages.
- **Test:** `OversizedMessageTest`.
- **Cost:** Such nodes had accepted single messages of up to 48 MiB, and now accept 8.
