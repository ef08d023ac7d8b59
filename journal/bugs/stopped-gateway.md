# A node's restart made an idle device's expirations uncertain for days

- **Found by:** the developers (models), in the code. It was reproduced in the simulator.
- **Cause:** The node that had a plain HTTP device's last request answers for it. After a restart, that client had timed out, which marked every expiration until the channel had a message or expired.
- **Fix:** The polled shard reports for how long a client has been absent. After 60 s, a gateway no longer marks expirations.
- **Test:** `UncertainExpirationTest.stoppedGatewayMakesExpirationsUncertainForOneMinute`.
- **Rejected without a build:** Closing the client at a clean stop. The device's next request may fail because of that stop, so it needs the 6 s, and an alarm soon after is uncertain.
  The next failover of the polled shard would also forget the close.
