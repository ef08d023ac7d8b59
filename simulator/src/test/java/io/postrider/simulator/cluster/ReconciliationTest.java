package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.LogLine;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.value.Values;
import io.postrider.routing.sending.SendChannel;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What {@code recover --accept-data-loss} does with the mailboxes of replicas that lack the latest entries. */
class ReconciliationTest extends RecoveryTestBase {
    @Test
    void copyOfADepartedMailboxIsDiscarded() {
        loseChanges(() -> moveMailbox(destinationShardId), sourceShardId);
        assertThat(countMailboxes()).isEqualTo(1);
        assertThat(getShardId()).isEqualTo(destinationShardId);
    }

    /** The client pauses between two polls, so no report of the first stage shows the shard without a leader. */
    @Test
    void shardIsRecoveredIfItsLeaderStepsDownAfterTheFirstPoll() {
        SimulatedMachine leader = getLeaderMachine(sourceShardId);
        fixture.listReplicaMachines(sourceShardId).stream()
                .filter(machine -> machine != leader)
                .forEach(SimulatedMachine::destroy);
        AtomicInteger pollCount = new AtomicInteger();
        fixture.cluster.getNetwork().addFilter((_, destination, type, frame, _) -> {
            if (type == FrameType.REQUEST
                    && destination.getNodeId() == ClusterFixture.getInfo(leader).id()
                    && RequestFrame.CODEC.decode(frame).request() instanceof ClusterRequest.GetNodeReport) {
                pollCount.incrementAndGet();
            }
            return true;
        });

        CompletableFuture<List<Integer>> recoveredIds = fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS);
        fixture.cluster.waitUntil("the first poll starts", () -> pollCount.get() > 0);
        // The poll waits 2,000 ms for the destroyed nodes, and the next one starts 250 ms later.
        fixture.runFor(2100);
        assertThat(pollCount).hasValue(1);
        fixture.getClient().process().pause();
        fixture.runFor(7000);
        fixture.getClient().process().resume();

        assertThat(fixture.await(recoveredIds)).contains(sourceShardId);
        assertThat(fixture.getStatus().degradedShards()).allMatch(shard -> shard.hasLeader(), "has a leader");
    }

    @Test
    void revocationSurvivesTheRollbackOfTheCatalog() {
        loseChanges(
                () -> callCatalog(new ClusterRequest.RevokeTokens(List.of(DeviceToken.SHARED.id()))), ShardIds.CATALOG);
        SimulatedMachine added = fixture.addSite("site-0", 1).getFirst();
        added.start();
        fixture.runFor(20_000);

        assertThat(callCatalog(new ClusterRequest.ListTokens(0))).isEqualTo(new ClusterResponse.Tokens(List.of()));
        assertThat(added.getNodes().getFirst().getRuntime().checkRevocation(Principal.SHARED_DEVICE))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED);
    }

    @Test
    void readerAheadOfARecoveredMailboxSkipsNoLaterMessage() {
        Subscription reader = fixture.await(fixture.getOperator().openSubscription(NAME, "reader"));
        List<Message> lostMessages = new ArrayList<>();
        loseChanges(
                () -> {
                    sendMessages(10);
                    lostMessages.addAll(fixture.await(reader.poll(60_000)));
                },
                sourceShardId);
        sendMessages(15);
        assertThat(lostMessages).hasSize(10);
        long lostOffset = lostMessages.getLast().offset();
        fixture.await(reader.acknowledge(lostOffset));
        fixture.runFor(3000);
        assertThat(fixture.await(reader.poll(60_000))).hasSize(15).allMatch(message -> message.offset() > lostOffset);
    }

    @Test
    void logReaderSkipsNoLineAndHandlersSeeTheOffsetsOfSubscribers() {
        Subscription reader = fixture.await(fixture.getOperator().openSubscription(NAME, "reader"));
        fixture.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.Log(
                        Long.toString(run.getInvocation().message().offset())));
            }
        });
        List<LogLine> lostLines = new ArrayList<>();
        loseChanges(() -> lostLines.addAll(sendAndReadLog(0)), sourceShardId);
        sendMessages(1);

        List<LogLine> lines = sendAndReadLog(lostLines.getLast().id());

        assertThat(lines).map(LogLine::getNumber).containsExactly(1L, 2L);
        assertThat(lines)
                .hasSize(2)
                .map(line -> Long.parseLong(line.text()))
                .isEqualTo(fixture.await(reader.poll(60_000)).stream()
                        .map(Message::offset)
                        .toList());
    }

    private List<LogLine> sendAndReadLog(long afterId) {
        sendMessages(1);
        fixture.await(fixture.getOperator().waitUntilHandled(Selector.of(NAME)));
        return fixture.await(fixture.getOperator().readLog(NAME, afterId, 0));
    }

    @Test
    void copyOfADeletedMailboxIsDiscarded() {
        createMailbox(OTHER_NAME, sourceShardId);
        loseChanges(
                () -> {
                    fixture.await(fixture.getOperator().deleteMailbox(Selector.of("*"), true));
                    createMailbox(NAME, destinationShardId);
                },
                sourceShardId);
        assertThat(countMailboxes()).isEqualTo(1);
        assertThat(getShardId()).isEqualTo(destinationShardId);
    }

    @Test
    void onlyRemainingCopyGetsItsNameBackAndKeepsWorking() {
        fixture.await(fixture.getOperator().createMailbox(OTHER_NAME, getTarget(sourceShardId)));
        // The timer keeps commits and sends in flight while the epoch rises.
        fixture.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.FAILOVER) {
                run.emitEffect(new Effect.SetTimer("poll", 1, true));
            } else if (run.getInvocation().handler() == Handler.TIMER) {
                run.emitEffect(new Effect.Send(OTHER_NAME, Values.encode("reading")));
            }
        });
        loseChanges(() -> moveMailbox(destinationShardId), sourceShardId, destinationShardId);
        assertThat(getShardId()).isEqualTo(sourceShardId);
        assertThat(countMailboxes()).isEqualTo(2);
        fixture.runFor(1000);
        long backlog = fixture.describeMailbox(OTHER_NAME).backlog();
        fixture.runFor(1000);
        assertThat(fixture.describeMailbox(OTHER_NAME).backlog()).isGreaterThan(backlog);
    }

    @Test
    void copyOfAMailboxThatLeftAndReturnedCanMove() {
        loseChanges(
                () -> {
                    moveMailbox(destinationShardId);
                    moveMailbox(sourceShardId);
                },
                sourceShardId);
        moveMailbox(destinationShardId);
        assertThat(getShardId()).isEqualTo(destinationShardId);
    }

    @Test
    void latestCopyRemainsIfTheDirectoryAlsoLostTheMove() {
        loseChanges(() -> moveMailbox(destinationShardId), DIRECTORY_SHARD_ID, sourceShardId);
        assertThat(countMailboxes()).isEqualTo(1);
        assertThat(getShardId()).isEqualTo(destinationShardId);
    }

    @Test
    void callerThatCachedALostMoveReachesTheOnlyCopy() {
        loseMoveOnAllShards();

        assertThat(fixture.describeMailbox(NAME).location().shardId()).isEqualTo(sourceShardId);
    }

    @Test
    void openChannelThatFollowedALostMoveReachesTheOnlyCopy() {
        CompletableFuture<Void> saved = new CompletableFuture<>();
        SendChannel channel = openChannel(2, saved);
        channel.send(Values.encode(1));
        loseMoveOnAllShards();
        // The redirect makes the channel adopt the cached location, whose epoch this move has used again.
        ClusterClient otherClient = fixture.cluster.addClient(Role.OPERATOR).operations();
        int thirdShardId = fixture.cluster.groupReplicasByShard().keySet().stream()
                .filter(ShardIds::isDataShard)
                .filter(shardId -> getLeaderMachine(shardId) != getLeaderMachine(sourceShardId)
                        && getLeaderMachine(shardId) != getLeaderMachine(destinationShardId))
                .findFirst()
                .orElseThrow();
        fixture.await(otherClient.moveMailbox(Selector.of(NAME), getTarget(thirdShardId)));

        channel.send(Values.encode(2));

        fixture.await(saved);
        assertThat(channel.getShardId()).isEqualTo(getShardId()).isNotIn(sourceShardId, destinationShardId);
    }

    /** Afterwards only the fixture's client knows the epoch of the move, so the reconciliation finds no conflict. */
    private void loseMoveOnAllShards() {
        loseChanges(
                () -> {
                    moveMailbox(destinationShardId);
                    assertThat(fixture.describeMailbox(NAME).location().shardId())
                            .isEqualTo(destinationShardId);
                },
                DIRECTORY_SHARD_ID,
                sourceShardId,
                destinationShardId);
        assertThat(getShardId()).isEqualTo(sourceShardId);
    }

    @Test
    void mailboxGetsItsNameBackIfTheDirectoryLostItsCreation() {
        loseChanges(() -> createMailbox(OTHER_NAME, sourceShardId), DIRECTORY_SHARD_ID);
        assertThat(listNames()).containsExactly(NAME, OTHER_NAME);

        fixture.waitUntilSettled();
        loseChanges(() -> {}, sourceShardId);
        assertThat(countMailboxes()).isEqualTo(2);

        deleteMailbox(OTHER_NAME);
        assertThat(countMailboxes()).isEqualTo(1);
    }

    @Test
    void restoredNameLeadsToTheLatestOfTwoCopies() {
        deleteMailbox(NAME);
        fixture.runFor(1000);
        SimulatedMachine staleDirectoryMachine = getStaleMachine(DIRECTORY_SHARD_ID);
        List<SimulatedMachine> lostDirectoryMachines = listLostMachines(DIRECTORY_SHARD_ID);
        staleDirectoryMachine.kill();
        createMailbox(NAME, sourceShardId);

        loseChanges(
                () -> {
                    moveMailbox(destinationShardId);
                    lostDirectoryMachines.forEach(SimulatedMachine::destroy);
                    staleDirectoryMachine.start();
                },
                sourceShardId);

        assertThat(countMailboxes()).isEqualTo(1);
        assertThat(getShardId()).isEqualTo(destinationShardId);
    }

    @Test
    void mailboxWhoseNameIsTakenGetsItOnceItIsFree() {
        loseChanges(
                () -> {
                    deleteMailbox(NAME);
                    createMailbox(NAME, destinationShardId);
                },
                DIRECTORY_SHARD_ID);
        deleteMailbox(NAME);
        assertThat(countMailboxes()).isEqualTo(1);

        fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS));

        assertThat(getShardId()).isEqualTo(destinationShardId);
    }

    @Test
    void lateCopiesOfARestorationDoNotListADeletedMailbox() {
        List<Runnable> requestCopies = new ArrayList<>();
        fixture.cluster.getNetwork().addFilter((_, _, type, frame, delivery) -> {
            if (type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest.RestoreNames) {
                requestCopies.add(delivery);
            }
            return true;
        });
        loseChanges(() -> createMailbox(OTHER_NAME, sourceShardId), DIRECTORY_SHARD_ID);
        deleteMailbox(OTHER_NAME);

        requestCopies.forEach(Runnable::run);
        fixture.runFor(1000);

        assertThat(listNames()).containsExactly(NAME);
    }

    @Test
    void deletionThatPrecedesADelayedPresenceResponsePreventsTheRestoration() {
        AtomicBoolean isDeleted = new AtomicBoolean();
        List<Long> queriedIds = new ArrayList<>();
        fixture.cluster.getNetwork().addFilter((_, _, type, frame, delivery) -> {
            if (type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.QueryMailbox query) {
                queriedIds.add(query.mailboxId());
            }
            if (type != FrameType.RESPONSE
                    || !(ResponseFrame.CODEC.decode(frame).response() instanceof DataResponse.MailboxPresence)) {
                return true;
            }
            MailboxLocation location = new MailboxLocation(queriedIds.getFirst(), sourceShardId, 1);
            fixture.getClient()
                    .router()
                    .getOperations()
                    .executeAt(OTHER_NAME, location, new RequestId(1, 1), new Operation.Delete(true, true), (_, _) -> {
                        isDeleted.set(true);
                        delivery.run();
                    });
            return false;
        });

        loseChanges(() -> createMailbox(OTHER_NAME, sourceShardId), DIRECTORY_SHARD_ID);

        assertThat(isDeleted).isTrue();
        assertThat(listNames()).containsExactly(NAME);
    }
}
