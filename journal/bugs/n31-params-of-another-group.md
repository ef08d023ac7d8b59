# N31: a Java group read the params of another mailbox

A tester (a model) found that `getParams().getDouble` returned an element of the params of another group, whose own call had
thrown because they were an array.

**Cause.** The groups of a thread share one view. Its reset threw after it had switched to the new bytes, and the context still
took it for the view of the previous params.

**Fix.** The context forgets the viewed params before the reset. The view of message bodies is reset for each message, so it does
not have the fault.

**Test.** `JavaIsolationTest.invalidParamsOfAnotherGroupDoNotReplaceParams`. It failed without the fix, as did the reproduction on
node processes; both pass with it.
