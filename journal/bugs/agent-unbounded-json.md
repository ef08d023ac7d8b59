# A command could end an agent at every start

- **Found by:** a reviewer (a model), in the code.
- **How it showed:** A message of 16 KB with 4,000 references to one row has a JSON form of 96 MB.
- **Cause:** The agent converted a command to JSON without a bound, and read the same command again after a restart.
- **Fix:** `PayloadWriter` estimates the tree first and bounds the text. A command above MQTT's limit is skipped, as the protocol requires. One above the heap stops only its subscription, with a log line, since skipping it would lose it.
- **Test:** `SubscribeTest.commandWhoseReferencesExceedTheHeapEndsNoAgent`.
- **Cost:** None measured.
