package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.value.Values;
import io.postrider.routing.sending.SendChannel;
import io.postrider.routing.sending.SenderSession;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.environment.SimulatedDisk;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What clients obtained between a backup and its restore. */
class BackupRestoreTest {
    private final ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
    private List<Runnable> backups;
    private boolean isBlockLevelBackup;
    private long restoredClockOffsetMs;
    private final Subscription reader;
    private final int backedUpChannelId;

    BackupRestoreTest() {
        createMailbox("rig");
        reader = fixture.await(fixture.getOperator().openSubscription("rig", "reader"));
        backedUpChannelId = openChannel("backed-up");
        fixture.runFor(2000);
        fixture.cluster.getMachines().forEach(SimulatedMachine::kill);
        backups = captureBackups();
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
    }

    @Test
    void tokenThatTheBackupLacksCanBeRevoked() {
        DeviceToken token = new DeviceToken(7, "gateway", List.of("*"), List.of(), 0);
        callShard(ShardIds.CATALOG, new ClusterRequest.AddTokens(List.of(token)));
        restoreBackup();

        callShard(ShardIds.CATALOG, new ClusterRequest.RevokeTokens(List.of(token.id())));

        assertThat(fixture.cluster.getNodes())
                .allSatisfy(node -> assertThat(node.getRuntime().checkRevocation(new Principal(Role.DEVICE, token)))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED));
    }

    @Test
    void mailboxIdsAndGenerationsDoNotRepeat() {
        long lostId = createMailbox("new");
        long lostGeneration = allocateGeneration();
        restoreBackup();

        assertThat(createMailbox("new")).isGreaterThan(lostId);
        assertThat(allocateGeneration()).isGreaterThan(lostGeneration);
    }

    @Test
    void mailboxIdsDoNotRepeatIfTheClocksWereAheadAtTheBackup() {
        restoredClockOffsetMs = 3_600_000;
        restoreBackup();
        fixture.runFor(2000);
        fixture.cluster.getMachines().forEach(SimulatedMachine::kill);
        backups = captureBackups();
        restoredClockOffsetMs = 0;
        restoreBackup();
        long lostId = createMailbox("new");

        restoreBackup();

        assertThat(createMailbox("new")).isNotEqualTo(lostId);
    }

    @Test
    void channelIdsDoNotRepeat() {
        List<Integer> lostIds = openChannels("lost-");
        restoreBackup();

        assertThat(openChannels("new-"))
                .doesNotContainAnyElementsOf(lostIds)
                .allMatch(id -> id > backedUpChannelId + (1 << 20));
    }

    @Test
    void readerFromBeforeTheRestoreSkipsNoMessage() {
        checkReaderAcrossRestore();
    }

    @Test
    void readerSkipsNoMessageIfTheClocksAreBehindTheBackup() {
        restoredClockOffsetMs = -3_600_000;
        checkReaderAcrossRestore();
    }

    @Test
    void channelIdsDoNotRepeatIfTheClocksAreBehindABlockLevelBackup() {
        restoredClockOffsetMs = -3_600_000;
        checkChannelIdsAcrossBlockLevelRestore();
    }

    @Test
    void readerGetsAMessageThatWasStagedAtTheBackup() {
        fixture.await(
                fixture.getOperator().attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("watchdog", "")));
        SendChannel buffered = SenderSession.createUnnamed(
                        fixture.getClient().router().getSendContext(), "")
                .openChannel("rig", ClusterFixture.createListener(_ -> {}));
        long sentAtMs = fixture.getClient().router().getLoop().getWallClockMs() - 60_000;
        byte[] body = Values.encode("buffered");
        buffered.sendWithTime(sentAtMs, body, 0, body.length);
        assertThat(fixture.await(reader.poll(60_000))).hasSize(1);
        sendMessages(1);
        fixture.cluster.getMachines().forEach(SimulatedMachine::kill);
        backups = captureBackups();
        fixture.cluster.startMachines();
        buffered.sendWithTime(sentAtMs + 1000, body, 0, body.length);
        long lostOffset = fixture.await(reader.poll(60_000)).getLast().offset();

        restoreBackup();

        assertThat(fixture.await(reader.poll(60_000)))
                .as("while the buffered device is behind")
                .isEmpty();
        fixture.runFor(600_000);
        assertThat(fixture.await(reader.poll(60_000)))
                .singleElement()
                .matches(message -> message.offset() > lostOffset);
    }

    private void checkReaderAcrossRestore() {
        sendMessages(5);
        assertThat(fixture.await(reader.poll(60_000))).hasSize(5);
        restoreBackup();
        sendMessages(8);

        assertThat(fixture.await(reader.poll(60_000))).hasSize(8);
    }

    @Test
    void readerSkipsNoMessageIfAnOlderBackupIsRestoredAfterANewerOne() {
        List<Runnable> olderBackups = backups;
        for (int restoreIndex = 0; restoreIndex < 2; restoreIndex++) {
            fixture.cluster.getMachines().forEach(SimulatedMachine::kill);
            backups = captureBackups();
            restoreBackup();
        }
        backups = olderBackups;

        checkReaderAcrossRestore();
    }

    @Test
    void readerSkipsNoMessageAfterABlockLevelRestore() {
        isBlockLevelBackup = true;
        checkReaderAcrossRestore();
    }

    @Test
    void readerOfALostHistoryIsRefusedAfterABlockLevelRestoreWithEarlierClocks() {
        isBlockLevelBackup = true;
        restoredClockOffsetMs = -3_600_000;
        sendMessages(5);
        long lostOffset = fixture.await(reader.poll(60_000)).getLast().offset();
        restoreBackup();
        sendMessages(8);
        fixture.await(fixture.getOperator().moveMailbox(Selector.of("rig"), getOtherMachine()));

        assertThatThrownBy(() -> fixture.await(reader.poll(60_000))).hasMessageContaining("restored from a backup");
        assertThatThrownBy(() -> fixture.await(reader.acknowledge(lostOffset)))
                .hasMessageContaining("restored from a backup");
        Subscription reopened = fixture.await(fixture.getOperator().openSubscription("rig", "reader"));
        assertThat(fixture.await(reopened.poll(60_000))).hasSize(8);
    }

    /** A reader that discards the offsets which it remembers would otherwise skip new messages. */
    @Test
    void offsetsDoNotRepeatAfterABlockLevelRestore() {
        isBlockLevelBackup = true;
        sendMessages(5);
        long lostOffset = fixture.await(reader.poll(60_000)).getLast().offset();
        restoreBackup();
        sendMessages(8);

        Subscription reopened = fixture.await(fixture.getOperator().openSubscription("rig", "reader"));
        assertThat(fixture.await(reopened.poll(60_000)).getFirst().offset()).isGreaterThan(lostOffset);
    }

    @Test
    @ExpectedToFail(value = "N82", withExceptions = AssertionError.class)
    void offsetsDoNotRepeatIfTheBackupHasNoSubscription() {
        isBlockLevelBackup = true;
        fixture.await(reader.delete());
        fixture.runFor(2000);
        fixture.cluster.getMachines().forEach(SimulatedMachine::kill);
        backups = captureBackups();
        restoreBackup();
        sendMessages(5);
        long lostOffset = openAndPoll().getLast().offset();

        restoreBackup();
        sendMessages(8);

        assertThat(openAndPoll().getFirst().offset()).isGreaterThan(lostOffset);
    }

    @Test
    @ExpectedToFail(value = "N82", withExceptions = AssertionError.class)
    void offsetsIncreaseIfAnUnnoticedRestoreFollowsANoticedOne() {
        restoreBackup();
        sendMessages(5);
        long lostOffset = openAndPoll().getLast().offset();
        isBlockLevelBackup = true;

        restoreBackup();
        sendMessages(8);

        assertThat(openAndPoll().getFirst().offset()).isGreaterThan(lostOffset);
    }

    @Test
    void offsetsDoNotRepeatIfTheBackupHasTheMailboxBetweenTwoShards() {
        isBlockLevelBackup = true;
        List<Request> droppedChunks = new ArrayList<>();
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> !(type == FrameType.REQUEST
                && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.CopyChunk chunk
                && chunk.last()
                && droppedChunks.add(chunk));
        fixture.cluster.getNetwork().addFilter(filter);
        var _ = fixture.getOperator().moveMailbox(Selector.of("rig"), getOtherMachine());
        fixture.cluster.waitUntil("the mailbox has departed", () -> !droppedChunks.isEmpty());
        fixture.cluster.getMachines().forEach(SimulatedMachine::kill);
        fixture.cluster.getNetwork().removeFilter(filter);
        backups = captureBackups();
        restoreBackup();
        sendMessages(5);
        long lostOffset = openAndPoll().getLast().offset();

        restoreBackup();
        sendMessages(8);

        assertThat(openAndPoll().getFirst().offset()).isGreaterThan(lostOffset);
    }

    @Test
    void offsetThatARestartHasSkippedCannotBeAcknowledged() {
        sendMessages(5);
        long lastOffset = openAndPoll().getLast().offset();
        for (int restartIndex = 0; restartIndex < 2; restartIndex++) {
            fixture.cluster.getMachines().forEach(SimulatedMachine::kill);
            fixture.cluster.startMachines();
            fixture.waitUntilSettled();
        }
        sendMessages(1);
        fixture.await(fixture.getOperator().moveMailbox(Selector.of("rig"), getOtherMachine()));
        long nextOffset = openAndPoll().getLast().offset();

        for (long offset : List.of(1000L, lastOffset + 1, nextOffset - 2)) {
            assertThatThrownBy(() -> fixture.await(reader.acknowledge(offset)))
                    .hasMessageContaining("a restart has skipped");
        }

        assertThat(openAndPoll()).hasSize(6);
        fixture.await(reader.acknowledge(lastOffset));
        fixture.await(reader.acknowledge(nextOffset - 1));
        assertThat(openAndPoll()).hasSize(1);
        assertThatThrownBy(() -> fixture.await(fixture.getOperator().deleteMailbox(Selector.of("rig"), false)))
                .hasMessageContaining("from offset " + nextOffset);
    }

    @Test
    void readerAcknowledgesALostOffsetAfterARestore() {
        sendMessages(5);
        long lostOffset = openAndPoll().getLast().offset();
        restoreBackup();
        sendMessages(8);

        fixture.await(reader.acknowledge(lostOffset));

        assertThat(openAndPoll()).hasSize(8);
    }

    @Test
    void readerContinuesAfterAPowerLossAndAFailover() {
        sendMessages(5);
        assertThat(fixture.await(reader.poll(60_000))).hasSize(5);
        fixture.cluster.getMachines().forEach(SimulatedMachine::cutPower);
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
        sendMessages(8);
        assertThat(fixture.await(reader.poll(60_000))).hasSize(8);

        getOwnerMachine().kill();
        sendMessages(2);

        fixture.await(
                reader.acknowledge(fixture.await(reader.poll(60_000)).getLast().offset()));
    }

    @Test
    void channelIdsDoNotRepeatAfterABlockLevelRestore() {
        checkChannelIdsAcrossBlockLevelRestore();
    }

    private void checkChannelIdsAcrossBlockLevelRestore() {
        isBlockLevelBackup = true;
        restoreBackup();
        List<Integer> lostIds = openChannels("lost-");
        restoreBackup();

        assertThat(openChannels("new-"))
                .doesNotContainAnyElementsOf(lostIds)
                .allMatch(id -> id > backedUpChannelId + (1 << 20));
    }

    @Test
    void readerSkipsNoMessageIfOneBackupIsRestoredTwice() {
        restoreBackup();

        checkReaderAcrossRestore();
    }

    private List<Message> openAndPoll() {
        return fixture.await(fixture.await(fixture.getOperator().openSubscription("rig", "reader"))
                .poll(60_000));
    }

    private SimulatedMachine getOwnerMachine() {
        return fixture.cluster
                .findLeader(fixture.describeMailbox("rig").location().shardId())
                .getNode()
                .getMachine();
    }

    private Target getOtherMachine() {
        return Target.ofMachine(fixture.getMachine(getOwnerMachine() == fixture.getMachine(0) ? 1 : 0)
                .getName());
    }

    private long createMailbox(String name) {
        fixture.await(fixture.getOperator().createMailbox(name));
        return fixture.describeMailbox(name).location().mailboxId();
    }

    private long allocateGeneration() {
        return ((DirectoryResponse.Generation) callShard(1, new DirectoryRequest.AllocateGeneration())).generation();
    }

    /** A single id would also differ from the lost one if the two ranges overlapped. */
    private List<Integer> openChannels(String prefix) {
        return IntStream.range(0, 100)
                .mapToObj(index -> openChannel(prefix + index))
                .toList();
    }

    private int openChannel(String sender) {
        CompletableFuture<OperationResult> result = new CompletableFuture<>();
        Operation open = new Operation.OpenChannel(new SenderIdentity(SenderIdentity.Kind.UNNAMED, sender, 1, ""));
        fixture.getClient()
                .router()
                .execute("rig", 0, RequestId.NONE, open, (_, received) -> result.complete(received));
        return ((OperationResult.ChannelState) fixture.await(result)).channelId();
    }

    private void sendMessages(int count) {
        AtomicLong acknowledgedSequence = new AtomicLong();
        SendChannel channel = SenderSession.createUnnamed(
                        fixture.getClient().router().getSendContext(), "")
                .openChannel("rig", ClusterFixture.createListener(acknowledgedSequence::set));
        for (int index = 0; index < count; index++) {
            channel.send(Values.encode(index));
        }
        fixture.cluster.waitUntil("the messages are acknowledged", () -> acknowledgedSequence.get() == count);
    }

    private List<Runnable> captureBackups() {
        return fixture.cluster.getMachines().stream()
                .map(SimulatedMachine::captureDiskImage)
                .toList();
    }

    private void restoreBackup() {
        fixture.runFor(10_000);
        backups.forEach(Runnable::run);
        fixture.cluster.getMachines().forEach(machine -> machine.getHost().setWallClockOffsetMs(restoredClockOffsetMs));
        backups = captureBackups();
        if (!isBlockLevelBackup) {
            fixture.cluster.getMachines().forEach(machine -> machine.getDisks().forEach(SimulatedDisk::markAsCopy));
        }
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
    }

    private Response callShard(int shardId, Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        fixture.getClient().router().callUntilAvailable(shardId, request, response::complete);
        return fixture.await(response);
    }
}
