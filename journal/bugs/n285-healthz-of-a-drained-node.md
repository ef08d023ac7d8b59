# `/healthz` of a drained node was 200 (N285)

**Found by.** A tester (a model), on real processes.

**Symptom.** A load balancer would keep sending devices to a retired node, which answers them with 503.

**Cause.** The check asked only whether the node waits for something, and a retired node waits for nothing.

**Fix.** It also requires the membership that a device's request needs, through the same method.

**Test.** `AbandonedSiteTest.drainedNodeIsNotReady`.
