package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A forced recovery loses only what the surviving replica lacks, and {@code status} reports what remains to be done. */
class LostHistoryTest extends RecoveryTestBase {
    @ParameterizedTest
    @ValueSource(longs = {0, -3_600_000})
    void newNameGetsANewMailboxIfTheDirectoryLostATerm(long clockOffsetMs) {
        loseChanges(
                () -> {
                    changeTerm(DIRECTORY_SHARD_ID);
                    createMailbox(OTHER_NAME, sourceShardId);
                    fixture.cluster
                            .getMachines()
                            .forEach(machine -> machine.getHost().setWallClockOffsetMs(clockOffsetMs));
                },
                DIRECTORY_SHARD_ID);
        String newName = IntStream.range(0, 1000)
                .mapToObj(index -> "new/" + index)
                .filter(name -> ShardIds.getDirectoryShard(name) == DIRECTORY_SHARD_ID)
                .findFirst()
                .orElseThrow();

        createMailbox(newName, sourceShardId);

        assertThat(fixture.describeMailbox(newName).name()).isEqualTo(newName);
        assertThat(countMailboxes()).isEqualTo(3);
    }

    @Test
    void clusterSettlesIfTheCatalogLostTerms() {
        loseChanges(
                () -> {
                    for (long tokenId = 1; tokenId <= 2; tokenId++) {
                        changeTerm(ShardIds.CATALOG);
                        callCatalog(new ClusterRequest.AddTokens(
                                List.of(new DeviceToken(tokenId, "gateway", List.of("*"), List.of(), 0))));
                    }
                },
                ShardIds.CATALOG);

        fixture.waitUntilSettled();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void sendsOfNewMessagesReachAnIntactDestination(int earlierCount) {
        forwardMessages();
        for (int index = 0; index < earlierCount; index++) {
            sendAndWait(1);
        }
        loseChanges(() -> sendAndWait(5), sourceShardId);

        sendAndWait(3);
        sendAndWait(4);

        assertThat(fixture.describeMailbox(OTHER_NAME).backlog()).isEqualTo(earlierCount + 12);
        assertThat(fixture.await(fixture.getOperator().listDeadLetters(Selector.of(NAME))))
                .isEmpty();
    }

    @Test
    void sendsOfNewMessagesReachADestinationThatWasRecreatedInTheLostHistory() {
        forwardMessages();
        sendAndWait(3);
        loseChanges(
                () -> {
                    deleteMailbox(OTHER_NAME);
                    forwardMessages();
                    sendAndWait(3);
                },
                sourceShardId);

        sendAndWait(2);

        assertThat(fixture.describeMailbox(OTHER_NAME).backlog()).isEqualTo(5);
    }

    @Test
    void sendsOfAnIntactMailboxReachADestinationThatLostEarlierOnes() {
        forwardMessages();
        sendAndWait(1);
        loseChanges(() -> sendAndWait(2), destinationShardId);

        sendAndWait(3);

        assertThat(fixture.describeMailbox(OTHER_NAME).backlog()).isEqualTo(4);
    }

    @Test
    void sendsOfMessagesThatRunAgainBecomeDeadLettersInDoubt() {
        forwardMessages();
        fixture.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.throwError("not yet");
            }
        });
        sendMessages(2);
        fixture.runFor(5000);
        fixture.cluster.getHandlers().setBehavior(LostHistoryTest::forwardMessage);
        Runnable resumeGroup =
                () -> fixture.await(fixture.getOperator().resumeGroup(Selector.of(NAME), "check", false));
        loseChanges(resumeGroup, sourceShardId);

        resumeGroup.run();
        fixture.runFor(1000);
        sendMessages(1);
        fixture.runFor(1000);

        assertThat(fixture.describeMailbox(OTHER_NAME).backlog()).isEqualTo(3);
        assertThat(fixture.await(fixture.getOperator().listDeadLetters(Selector.of(NAME))))
                .hasSize(2)
                .allMatch(letter -> letter.inDoubt());
    }

    @Test
    void controlEffectOfANewMessageApplies() {
        createMailbox(OTHER_NAME, destinationShardId);
        fixture.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.AttachGroups(
                        OTHER_NAME,
                        List.of(HandlerRuntime.defineGroup(
                                "group-" + run.getInvocation().message().offset(), "version 1"))));
            }
        });
        loseChanges(() -> sendAndWait(1), sourceShardId);

        sendAndWait(1);

        assertThat(fixture.describeMailbox(OTHER_NAME).groups()).hasSize(3);
    }

    @Test
    void departedMailboxArrivesIfItsReservationWasLost() {
        Subscription reader = fixture.await(fixture.getOperator().openSubscription(NAME, "reader"));
        sendMessages(10);
        AtomicBoolean dropsChunks = dropRequests(DataRequest.CopyChunk.class);

        loseChanges(
                () -> {
                    startMove(destinationShardId);
                    // The destination's machines are destroyed a second after this task.
                    fixture.cluster.getScheduler().scheduleMs(2000, () -> dropsChunks.set(false));
                },
                destinationShardId);

        assertThat(countMailboxes()).isEqualTo(1);
        assertThat(getShardId()).isEqualTo(destinationShardId);
        assertThat(fixture.await(reader.poll(60_000))).hasSize(10);
    }

    @Test
    void mailboxArrivesAgainIfItsSourceWasWaitingForTheDirectory() {
        AtomicBoolean dropsUpdates = dropRequests(DirectoryRequest.UpdateLocations.class);

        loseChanges(
                () -> {
                    moveMailbox(destinationShardId);
                    fixture.cluster.getScheduler().scheduleMs(10_000, () -> dropsUpdates.set(false));
                },
                destinationShardId);

        assertThat(countMailboxes()).isEqualTo(1);
        assertThat(getShardId()).isEqualTo(destinationShardId);
    }

    @Test
    void departedMailboxDoesNotArriveAgainAfterItsDeletion() {
        AtomicBoolean dropsMoveReports = new AtomicBoolean(true);
        fixture.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> !(dropsMoveReports.get()
                        && type == FrameType.REQUEST
                        && RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest.UpdateLocations update
                        && !update.moved().isEmpty()));

        loseChanges(
                () -> {
                    moveMailbox(destinationShardId);
                    deleteMailbox(NAME);
                },
                destinationShardId);
        getLeaderMachine(sourceShardId).kill();
        dropsMoveReports.set(false);
        fixture.runFor(10_000);

        assertThat(countMailboxes()).isZero();
        assertThat(fixture.getStatus().reports()).allMatch(report -> report.moveCount() == 0);
    }

    @Test
    void staleCopyRunsNoHandler() {
        List<String> runningMachines = new ArrayList<>();
        String staleMachine = getStaleMachine(sourceShardId).getName();
        fixture.cluster
                .getHandlers()
                .setBehavior(
                        run -> runningMachines.add(run.getInvocation().node().machine()));

        loseChanges(() -> moveMailbox(destinationShardId), sourceShardId);
        sendAndWait(1);

        assertThat(runningMachines).isNotEmpty().doesNotContain(staleMachine);
    }

    @Test
    void staleCopyRunsNoHandlerIfTheAnnouncementOfTheLatestOneIsDelayed() {
        List<String> runningMachines = new ArrayList<>();
        String staleMachine = getStaleMachine(sourceShardId).getName();
        fixture.cluster
                .getHandlers()
                .setBehavior(
                        run -> runningMachines.add(run.getInvocation().node().machine()));
        AtomicBoolean isFirstAnnouncement = new AtomicBoolean(true);
        AtomicBoolean dropsAnnouncements = new AtomicBoolean(true);
        fixture.cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            if (type != FrameType.REQUEST
                    || !(RequestFrame.CODEC.decode(frame).request()
                            instanceof DirectoryRequest.ReconcileLocations request)
                    || request.entries().stream()
                            .noneMatch(entry -> entry.location().shardId() == destinationShardId)) {
                return true;
            }
            if (isFirstAnnouncement.getAndSet(false)) {
                fixture.cluster.getScheduler().scheduleMs(3000, () -> dropsAnnouncements.set(false));
            }
            return !dropsAnnouncements.get();
        });

        loseChanges(() -> moveMailbox(destinationShardId), DIRECTORY_SHARD_ID, sourceShardId);
        sendAndWait(1);

        assertThat(dropsAnnouncements).isFalse();
        assertThat(runningMachines).isNotEmpty().doesNotContain(staleMachine);
    }

    @Test
    void nameOfALostMailboxIsReportedAndItsCallsFail() {
        loseChanges(() -> moveMailbox(destinationShardId), destinationShardId);

        assertThat(fixture.getStatus().reasons().toString()).contains("lost the mailboxes", "'box'");
        assertThatThrownBy(() -> fixture.await(fixture.getOperator().getBriefcase(NAME, "check")))
                .hasMessageContaining("was lost in a forced recovery");
        assertThatThrownBy(() -> createMailbox(NAME, sourceShardId))
                .hasMessageContaining("was lost in a forced recovery");
        assertThatThrownBy(() -> fixture.await(fixture.getOperator().waitUntilHandled(Selector.of("*"))))
                .hasMessageContaining("was lost in a forced recovery");

        deleteMailbox(NAME);
        createMailbox(NAME, sourceShardId);
        fixture.waitUntilSettled();
    }

    @Test
    void mailboxWithoutANameIsReported() {
        loseChanges(
                () -> {
                    deleteMailbox(NAME);
                    createMailbox(NAME, destinationShardId);
                },
                DIRECTORY_SHARD_ID);

        assertThat(fixture.getStatus().reasons().toString()).contains("whose names belong to others, such as 'box'");

        deleteMailbox(NAME);
        fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS));
        fixture.waitUntilSettled();
    }

    @Test
    void siteLookupFindsAMailboxOnlyWhileItHasItsName() {
        loseChanges(
                () -> {
                    deleteMailbox(NAME);
                    createMailbox(NAME, destinationShardId);
                    createMailbox(OTHER_NAME, destinationShardId);
                },
                DIRECTORY_SHARD_ID);

        assertThat(findNamesAt(destinationShardId)).containsExactly(OTHER_NAME);
        deleteMailbox(NAME);
        createMailbox(NAME, destinationShardId);
        assertThat(findNamesAt(destinationShardId)).containsExactly(NAME, OTHER_NAME);
        deleteMailbox(NAME);
        assertThat(findNamesAt(destinationShardId)).containsExactly(OTHER_NAME);
        fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS));
        assertThat(findNamesAt(destinationShardId)).containsExactly(NAME, OTHER_NAME);
    }

    @Test
    void deletionThatOnlyTheShardLostStaysInEffectAfterARecoveryOfTheDirectory() {
        loseChanges(() -> {}, DIRECTORY_SHARD_ID);

        loseChanges(() -> deleteMailbox(NAME), sourceShardId);

        assertThat(countMailboxes()).isZero();
        assertThat(listNames()).isEmpty();
    }

    @Test
    void staleCopyWhoseMessagesTheCurrentOneHasIsDiscardedAfterAnEarlierRecovery() {
        loseChanges(() -> {}, sourceShardId);
        fixture.runFor(60_000);
        sendAndWait(2);
        int otherShardId = findIndependentShard(sourceShardId);

        loseChanges(() -> moveMailbox(otherShardId), sourceShardId);

        assertThat(countMailboxes()).isEqualTo(1);
        assertThat(fixture.getStatus().reasons().toString()).doesNotContain("suspended");
    }

    @Test
    @ExpectedToFail(value = "K25", withExceptions = AssertionError.class)
    void deletionThatTheShardAndTheDirectoryLostStaysInEffect() {
        loseChanges(() -> deleteMailbox(NAME), DIRECTORY_SHARD_ID, sourceShardId);

        assertThat(countMailboxes()).isZero();
    }

    @Test
    @ExpectedToFail(value = "K2", withExceptions = AssertionError.class)
    void messagesThatTheSurvivorLacksRemain() {
        fixture.await(fixture.getOperator().openSubscription(NAME, "reader"));

        loseChanges(() -> sendMessages(3), sourceShardId);

        assertThat(fixture.describeMailbox(NAME).backlog()).isEqualTo(3);
    }

    @Test
    void interruptedRecoveryIsReportedUntilItIsRepeated() {
        AtomicBoolean dropsResumptions = dropRequests(DataRequest.ResumeShard.class);
        assertThatThrownBy(() -> loseChanges(() -> {}, sourceShardId)).hasMessageContaining("recover made no progress");
        assertThat(fixture.getStatus().reasons().toString()).contains("is suspended after a forced recovery");

        dropsResumptions.set(false);
        fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS));

        sendAndWait(1);
        fixture.waitUntilSettled();
    }

    private AtomicBoolean dropRequests(Class<?> requestClass) {
        AtomicBoolean isDropping = new AtomicBoolean(true);
        fixture.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> !(isDropping.get()
                        && type == FrameType.REQUEST
                        && requestClass.isInstance(
                                RequestFrame.CODEC.decode(frame).request())));
        return isDropping;
    }

    private List<String> findNamesAt(int shardId) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        fixture.getClient()
                .router()
                .callUntilAvailable(shardId, new DataRequest.FindNames(List.of(NAME, OTHER_NAME)), response::complete);
        return ((DataResponse.FoundNames) fixture.await(response))
                .entries().stream().map(DirectoryRequest.NamedLocation::name).toList();
    }

    private void startMove(int shardId) {
        var _ = fixture.getOperator().moveMailbox(Selector.of(NAME), getTarget(shardId));
    }

    private void changeTerm(int shardId) {
        SimulatedMachine leader = getLeaderMachine(shardId);
        leader.kill();
        // The new address changes the assignments of all nodes.
        leader.getNodes().getFirst().changePort(ClusterFixture.getInfo(leader).port() + 1);
        leader.start();
        fixture.cluster.waitUntil("the shard has a leader", () -> fixture.cluster.findLeader(shardId) != null);
    }

    private void forwardMessages() {
        fixture.await(fixture.getOperator().createMailbox(OTHER_NAME, getTarget(destinationShardId)));
        fixture.cluster.getHandlers().setBehavior(LostHistoryTest::forwardMessage);
    }

    private static void forwardMessage(Run run) {
        if (run.getInvocation().message() != null) {
            run.emitEffect(
                    new Effect.Send(OTHER_NAME, run.getInvocation().message().body()));
        }
    }

    private void sendAndWait(int count) {
        sendMessages(count);
        fixture.await(fixture.getOperator().waitUntilHandled(Selector.of(NAME)));
    }
}
