# The sinks' new HTTP client changed URLs, and rejected some answers with status 200 (N456, N457)

**Found by.** A tester (a model), who attacked the fix of [N222](n222-sink-repeats-after-204.md). Neither was released.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| N456 | `/topics/試験` was posted as `/topics/??`. | The JDK's client percent-encodes a URL, and Apache's does not. | `URI.toASCIIString` |
| N457 | A doubled `Content-Length`, an unknown `Transfer-Encoding` or a header of 20 KB made a sink repeat its first message for ever. | The library throws for such a header before it returns the status. | Its response factory records the status line, which then decides. The connection is closed. |

**Limit.** Bytes that follow a complete answer on a kept connection still make the next post fail once, so its message is repeated under the same idempotency key.

**Test.** `HttpWebhookClientTest.urlIsPercentEncoded`, and three further cases of `statusCountsWhateverTheBodyAndTheConnectionIsClosed`. They failed without the fixes.
