# N222: a sink repeated a message without end after some answers with status 204

- **Found by:** a tester (a model), on node processes.
- **Symptom:** A receiver answered 204 with `Content-Length: 2` or `Transfer-Encoding`, and got message 1 for ever. A 200 with a slow body did the same.
- **Cause:** The status was read only from a completed exchange. The JDK's client fails such a 204 before any handler sees its status.
- **Fix:** Sinks use Apache HttpClient, which returns the response at the end of its headers. The status alone decides. The body is read for up to 200 ms and 16 KiB, to keep the connection.
- **Wrong guesses:** The library skips invalid lines before the status line, so an answer that was not HTTP waited for the timeout; that is now limited to two lines. It also resets each connection that it discards,
  which took the end of a post from a server that had answered early. `SharedHttpClient` prevents that.
- **Rejected:** Recognizing the JDK's exception by its text, which would have left [N307](n307-sink-first-address.md).
- **Test:** `HttpWebhookClientTest.statusCountsWhateverTheBodyAndTheConnectionIsClosed`. `endlessResponseTimesOutAndLosesItsConnection` required the bug for a 200 without its body, and now withholds the end of the headers.
