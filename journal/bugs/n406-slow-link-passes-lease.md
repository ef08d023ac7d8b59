# N406: two readers on slow links took a lease from each other without end

- **Found by:** a tester (a model), on node processes.
- **Symptom:** Both got the same page of 2 MB in turn, and every acknowledgement failed.
- **Cause:** A reader sent nothing while its request was open, which includes the download.
- **Fix:** A request that is older than its hold gets a renewal beside it each second.
- **Test:** `ExclusiveSubscriptionTest.readerKeepsItsLeaseWhileItsPageIsInTransit`.
