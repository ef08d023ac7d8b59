# The agent was ready with a key that did not match its certificate

- **Found by:** a tester (a model), on real processes.
- **How it showed:** Each handshake failed, and nothing named the cause.
- **Cause:** Netty does not compare the two.
- **Fix:** The agent runs one handshake in memory at its start, which covers every algorithm. It also names an encrypted key.
- **Test:** `TokenTest.unusableKeyIsRefusedAtTheStart`.
- **Cost:** One handshake at the start.
