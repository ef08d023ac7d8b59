# SUBACK preceded the subscription

- **Found by:** a tester (a model), on real processes.
- **How it showed:** A device subscribed during an outage and got SUBACK. The commands until the end of the outage never arrived.
- **Cause:** After 2 s the agent granted the subscription, and created it later, at the end of the mailbox.
- **Fix:** SUBACK waits until the cluster has confirmed the durable subscription. The spool records that, so a repeated SUBSCRIBE is granted in an outage too. SUBACK has left the ordered queue of replies, where it would have held all later receipts. A refusal was rejected, because few devices repeat a refused SUBSCRIBE.
- **Test:** `SubscribeTest.subackAwaitsTheDurableSubscriptionAndDelaysNoReceipt`.
- **Cost:** A device that blocks in its first SUBSCRIBE, as one with a clean session does at each connection, does not publish until the outage ends.
