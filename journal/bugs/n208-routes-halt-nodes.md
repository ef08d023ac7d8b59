# N208: the routes of outboxes filled the heap

**Found by** a tester (a model). 1,000 mailboxes that each sent one number to all others halted nodes with 256 MiB.

**Cause.** The outboxes' quota counted 130 bytes for a send, and not the 768 of its route.

**Fix.** The admission of a commit measures its new routes and its effects. The first version overshot to 80%, because three leaders admitted the same free space; each now counts its unapplied growth three times. See [the design](../design/heap-admission.md).

**Test.** `GrowthAdmissionTest`: `routesPauseTheirGroups`, `oneLargeSendOfEachGroupStaysWithinTheHeap`.

**Cost.** One lookup of a cached route for each send. In a shortage, a group pauses at a new destination, which `HeapLimitsTest.newChannelsWaitForTheEndOfAShortage` now expects.
