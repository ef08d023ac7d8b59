# N210: the kept results of control calls filled the heap

**Found by** a tester (a model). Each script that changed 80,000 mailboxes added 10 MiB, also when it was refused.

**Cause.** A mailbox keeps a result for each session for 15 minutes. A refusal was logged as such a result, with a text that the account omitted.

**Fix.** A new session's result is admitted like other growth. A client's refusal is no longer logged: it expires the request's ticket, so no delayed copy can apply after it.
A handler's effect has no ticket, so it waits and is repeated. Deletes that can succeed always pass. See [the design](../design/heap-admission.md).

**Test.** `GrowthAdmissionTest.refusedCallsOfNewClientsAddNoStateAndADeletePasses`.

**Cost.** A refusal needs a confirmation of the leadership instead of a log entry. Such scripts can still cause a shortage of up to 15 minutes.
