# K22, K44, K45, K47, K48, K71: Holes in access control

Earlier checks by models found these.

## K22: A replaced controller decided without the catalog

- **Cause:** One voter had missed the change, and another returned with an old disk. Those two were a majority.
- **Fix:** A replica that is new, or that starts in Raft's recovery, counts toward a majority only after it has had a lease, or has read from a verified majority or all voters.
  A lease also expires on the wall clock, which counts the time of a suspension. No test suspends a machine.
- **Test:** `ControllerChangeTest.changeSurvivesAnOldDiskWhileTheCatalogIsUnreachable`.
- **Cost:** One lease request when such a replica starts. Raft's recovery needs the same voters, so a shard waits longer only after `recover` has trusted its disks while the catalog is down.
- **Not built:** Verifying after every process start would stop new channels in a cut-off site of two machines after a restart there.

## K44: A node without the catalog accepted a revoked token

- **Cause:** Only the catalog sent revocations to a node, unless that node checked a controller.
- **Fix:** A node that gains a revocation tells the other voters of its shards its version, and they fetch it. A node that serves devices also asks one of those
  peers every 5 s (`RevocationGossip`). No request waits for either.
- **Tests:** `ControllerChangeTest.nodeWithoutTheCatalogRefusesARevokedToken` and `nodeThatMissedARevocationLearnsItFromAPeerOnceTokensAreUsed`.
- **Cost:** One request to each peer per revocation, and up to one more in 5 s.
- **Failed attempt:** Asking the catalog every 5 s exceeded the bound of `ReconnectTest` on the frames that one node receives.
- **Impossible:** A site that was cut off before the revocation sees the same events with and without it, and must keep serving its devices. The revocation then throws `UNAVAILABLE` and names
  those nodes. A backup likewise has no trace of later revocations. `ControllerChangeTest.siteThatWasPartitionedBeforeARevocationRefusesTheToken` shows the cut-off site, and is
  expected to fail.

## K45, K71: A false list of voters made a shard unreachable

- **Cause:** The catalog adopted every reported membership.
- **Fix:** It first asks the named voters, one of which must have that very membership (`MembershipCheck`).
- **Tests:** `RandomRequestTest.falseListOfVotersLeavesAShardReachable`. Its random test of the catalog no longer skips those reports.
- **Cost:** Three calls and one round trip per report.
- **Limit:** The node token includes the cluster's key and the right to replicate. A holder that runs a false node can still confirm its own report.

## K48: A device can use any sender name

Not fixed, because no check fits the other promises. Devices choose sender names freely, and tokens work without the catalog. Only the catalog knows the
names of tokens, so a cut-off node cannot tell the name of a token from any other. A best-effort check would refuse a device that still runs with the shared token after its
own was issued, and a gateway that sends under the names of its devices. `message.sender` would still prove nothing, since the names of mailboxes and of devices without a token stay free.
A fix needs patterns of sender names in each token, which is a new feature. `DeviceTokenTest.deviceCannotUseTheNameOfAnotherTokenAsItsSender` is expected to fail, and asserts
what no document promises. `allowSender` can restrict the names per mailbox, but does not see the token.

## K47: Operator, monitor and node credentials cannot be rotated

The manual promises rotation and revocation only for device tokens, and states each of these limits. `DeviceTokenTest.monitorTokenCanBeRevoked` is expected to fail. Each needs a new feature:

| Limit | Needs |
|---|---|
| Rotation of these credentials | Key versions in every handshake, a rollout to nodes that are down, and new signatures for all device tokens and handles, which derive from the same secret |
| Expiry of certificates | Their renewal, and correct clocks |
| Encrypted data | Key management. An encrypted file system provides it. |
| A sandbox for Java handlers | Isolation by the operating system, because JDK 25 has no security manager. They are refused by default. |
