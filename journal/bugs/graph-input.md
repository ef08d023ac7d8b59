# `send` refused the `$graph` that `tail --bodies` printed

| | |
|---|---|
| Found by | A tester (a model) |
| Symptom | A heavily shared body could not be copied from `tail` to `send`. |
| Cause | Only the JSON writer knew this form. |
| Fix | The reader accepts it as a whole value. The limit on the nesting depth still applies. |
| Test | `ValuesTest.graphFormHasForwardReferencesToAllKindsOfNodes`, and the round trip in the test before it |
| Cost | None |

The first fix wrote a shared binary node once for each reference, so a request of 263 KB exhausted a node's heap. A tester (a model) found this. The writer now refers to binary values too
(`graphFormEncodesASharedBinaryNodeOnce`).

`$unreadable` has no content, so `send` still refuses it.
