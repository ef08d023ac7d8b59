# K60: Half-closed and deeply pipelined HTTP connections were dropped

- **Found by:** an earlier check by a model.
- **Symptom:** A client that closed its output got no response, and over 128 pipelined requests closed the connection. A Java client that
  closed while dialling kept its buffers.
- **Cause:** Netty's defaults, and a connection without a channel that nothing closed.
- **Fix:** The connection closes after its last response, the depth limit is 65,536, and a loop closes its connections when it ends. A
  half-close still cancels the requests that a close cancels, because a node cannot tell the two apart.
- **Test:** `HttpApiTest.requestsBeforeAHalfCloseAreAnswered` and `TransportTest.closingReleasesAConnectionThatIsStillDialling`.
- **Failed attempt:** The first version enabled reading again after the end of the input, and lost the last of several responses. The first
  guess, a fault in the test's counting, was wrong.
