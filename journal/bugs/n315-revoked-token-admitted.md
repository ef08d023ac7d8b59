# The agent admitted a revoked token in an outage

- **Found by:** a tester (a model), on real processes.
- **How it showed:** With two of three nodes paused, a revoked token got CONNACK, and its messages were saved.
- **Cause:** The agent took an opened sender as proof. After 1.2 s without the directory, a sender opens with a provisional generation, which no node has answered.
- **Fix:** `DeviceTokens.confirmOwnToken` needs an answer: from the directory, or else from the connected node (`CheckToken`). Requiring the directory alone would have refused new devices at a cut-off site. The agent also stores the tokens that it has seen revoked, since a node can have missed the revocation, and drops their wills.
- **Test:** `TokenTest`: `revokedTokenIsRefusedWhileTheDirectoryIsSilent`, `revocationIsRememberedThroughARestartAndAnOutage`, `singleNodeConfirmsAValidToken` and `willOfARevokedTokenIsNotPublished`.
- **Cost:** One more request per connection while the directory is silent. A new wire type and a new table in the spool.
