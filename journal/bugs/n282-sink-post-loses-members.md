# N282: a sink's post lost its members for a body with shared references

- **Found by:** a tester (a model), on node processes.
- **Symptom:** The post was `{"$graph": [...]}`, or its `$ref` indexes were one too high.
- **Cause:** The whole post was converted as one value.
- **Fix:** `PostEntity` converts only the body, as an HTTP poll does. The new client also sends `Proxy-Authorization`, which the JDK's dropped.
- **Test:** `HttpWebhookClientTest.referencesAreThoseOfTheBodyAndAllHeadersAreSent`.
