package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.MessageHistory;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.HistoryDescription;
import io.postrider.protocol.history.HistoryFileName;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.HistoryRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.replication.disk.DiskFile;
import io.postrider.server.history.HistoryReplica;
import io.postrider.server.node.config.HistorySettings;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.SimulatedDisk;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** History through moves, faults, expiry and a full disk. */
final class RetentionTest {
    private static final String NAME = "rig";
    private static final Retention UNLIMITED = Retention.ofBytes(1L << 40);
    private static final HistorySettings SETTINGS =
            new HistorySettings(2048, 256, 8, 64 << 10, 1024, 1000, 60_000, 10_000);

    private Scenario scenario;
    private SendStream stream;
    private int sentCount;

    /** 120 hops exceed the number of spans that a mailbox keeps apart. */
    @ParameterizedTest
    @ValueSource(ints = {30, 120})
    void mailboxThatKeepsMovingReadsAsOneSequence(int hopCount) {
        startCluster(4, UNLIMITED);
        for (int hop = 1; hop <= hopCount; hop++) {
            sendAndHandle(5);
            scenario.moveMailbox(NAME, scenario.getMachine(hop % 4));
        }
        sendMessages(3);
        List<Message> all = assertWholeHistory();

        Message pivot = all.get(100);
        assertThat(readSequences(
                        HistoryQuery.ALL.withBeforeOffset(pivot.offset()).withLimit(42)))
                .isEqualTo(listSequences(59, 100));
        assertThat(readSequences(HistoryQuery.ALL.withFromOffset(pivot.offset()).withLimit(42)))
                .isEqualTo(listSequences(101, 142));
        long fromMs = all.get(40).acceptedAtMs();
        assertThat(readSequences(HistoryQuery.ALL.withFromMs(fromMs).withToMs(pivot.acceptedAtMs())))
                .isEqualTo(all.stream()
                        .filter(message ->
                                message.acceptedAtMs() >= fromMs && message.acceptedAtMs() < pivot.acceptedAtMs())
                        .map(Message::sequence)
                        .toList());
        assertThat(scenario.history.findMailbox(NAME).state.history.getHeapBytes())
                .isLessThan(2048);
    }

    /** Staging has the same effect as these steps of the clock: an event with a later offset has an earlier time. */
    @Test
    void readByTimeFindsMessagesBehindLaterTimes() {
        startCluster(3, UNLIMITED);
        sendAndHandle(1);
        long toMs = readHistory(HistoryQuery.ALL).messages().getFirst().acceptedAtMs() + 1_800_000;
        scenario.cluster.getMachines().forEach(machine -> machine.getHost().setWallClockOffsetMs(3_600_000));
        for (int round = 0; round < 10; round++) {
            sendAndHandle(50);
        }
        scenario.cluster.getMachines().forEach(machine -> machine.getHost().setWallClockOffsetMs(0));
        sendAndHandle(2);

        HistoryQuery query = HistoryQuery.ALL.withToMs(toMs);
        for (HistoryQuery directed : List.of(query.withFromOffset(0), query.withLimit(10))) {
            assertThat(readSequences(directed)).containsExactly(1L, 2L, 503L, 504L);
        }
    }

    @Test
    void historySurvivesPowerLossOfAllMachines() {
        startCluster(3, UNLIMITED);
        for (int round = 0; round < 3; round++) {
            sendAndHandle(200);
            scenario.cluster.getMachines().forEach(SimulatedMachine::cutPower);
            scenario.cluster.startMachines();
            scenario.waitUntilSettled();
            assertWholeHistory();
        }
    }

    @Test
    void historyFollowsTheRepairOfEveryReplica() {
        startCluster(3, UNLIMITED);
        sendAndHandle(600);
        scenario.moveMailbox(NAME, scenario.getMachine(1));
        for (int index = 0; index < 3; index++) {
            sendAndHandle(100);
            scenario.getMachine(index).installEmptyDisk();
            scenario.getMachine(index).start();
            waitForStatus(ClusterStatus::isHealthy);
        }
        assertWholeHistory();
    }

    /** No successor can copy a file before the last of the first three replicas is replaced. */
    @Test
    void replacedReplicasKeepTheirHistoryUntilItIsCopied() {
        startCluster(3, UNLIMITED);
        // The log of a shorter history would give it to each new replica.
        for (int round = 0; round < 100; round++) {
            sendAndHandle(100);
        }
        int shardId = scenario.history.findMailbox(NAME).shardId;
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.decodeFrame(frame, Role.NODE).request() instanceof HistoryRequest.ReadHistoryFile);
        scenario.cluster.getNetwork().addFilter(filter);
        for (int index = 0; index < 3; index++) {
            scenario.cluster.addMachine().start();
        }
        scenario.scheduler.runFor(40_000);
        for (int index = 0; index < 3; index++) {
            SimulatedMachine machine = scenario.getMachine(index);
            NodeInfo node = machine.getNodes().getFirst().getInfo();
            machine.cutPower();
            scenario.scheduler.runFor(30_000);
            assertThat(node.isIn(scenario.cluster
                            .findLeader(shardId)
                            .getReplica()
                            .getMembership()
                            .voters()))
                    .isFalse();
            // A drained node is not added again.
            var _ = scenario.operator.drain(Target.ofMachine(machine.getName()));
            scenario.scheduler.runFor(5000);
            machine.start();
            scenario.scheduler.runFor(60_000);
        }
        assertWholeHistory();

        scenario.cluster.getNetwork().removeFilter(filter);
        scenario.cluster.waitUntil(
                "the replaced replicas have no history",
                () -> IntStream.range(0, 3)
                        .allMatch(index -> listFiles(scenario.getMachine(index)).isEmpty()));
        assertWholeHistory();
    }

    @Test
    void replacedReplicaKeepsTheHistoryThatTheVotersHaveEvicted() {
        startCluster(3, UNLIMITED);
        scenario.cluster
                .getMachines()
                .subList(0, 2)
                .forEach(machine ->
                        machine.getDisks().getFirst().limitFreeBytes(2 * ReplicationSettings.TINY.reserveBytes()));
        for (int round = 0; round < 200; round++) {
            sendAndHandle(100);
            scenario.scheduler.runFor(100);
        }
        Set<Long> firstNodeIds = scenario.cluster.getNodes().stream()
                .map(node -> node.getInfo().id())
                .collect(Collectors.toSet());
        // The only voter with space cannot finish its copy.
        SimulatedNetwork.FrameFilter filter = (source, _, type, frame, _) -> type != FrameType.REQUEST
                || firstNodeIds.contains(source.getNodeId())
                || !(RequestFrame.decodeFrame(frame, Role.NODE).request() instanceof HistoryRequest.ReadHistoryFile);
        scenario.cluster.getNetwork().addFilter(filter);
        SimulatedMachine replaced = scenario.getMachine(2);
        replaced.pause();
        scenario.cluster.addMachine().start();
        scenario.scheduler.runFor(60_000);
        // A drained node is not added again.
        var _ = scenario.operator.drain(Target.ofMachine(replaced.getName()));
        scenario.scheduler.runFor(5000);

        replaced.resume();
        scenario.scheduler.runFor(60_000);

        assertWholeHistory();
        scenario.cluster.removeFaults();
        scenario.cluster.getNetwork().removeFilter(filter);
        scenario.cluster.waitUntil(
                "the replaced replica has no history", () -> listFiles(replaced).isEmpty());
        assertWholeHistory();
    }

    @Test
    void unreadableFilesAreCopiedFromAnotherPeer() {
        startCluster(3, UNLIMITED, new HistorySettings(2048, 256, 8, 64 << 10, 1024, 600_000, 60_000, 10_000));
        for (int round = 0; round < 100; round++) {
            sendAndHandle(100);
        }
        scenario.scheduler.runFor(5000);
        SimulatedMachine faulty = Collections.min(
                scenario.cluster.getMachines(),
                Comparator.comparingLong(
                        machine -> machine.getNodes().getFirst().getInfo().id()));
        listFiles(faulty).forEach(faulty.getDisks().getFirst()::failReads);
        scenario.cluster.addMachine().start();
        scenario.waitUntilSettled();

        scenario.cluster.await(scenario.operator.drain(Target.ofMachine(faulty.getName())));

        assertWholeHistory();
    }

    @Test
    void followerRepairsUnreadableFiles() {
        startCluster(3, UNLIMITED);
        sendAndHandle(300);
        scenario.scheduler.runFor(5000);
        SimulatedMachine follower = scenario.getMachine(1);
        List<String> names = listFiles(follower);
        names.forEach(follower.getDisks().getFirst()::failReads);

        scenario.scheduler.runFor(60_000);

        assertThat(listFiles(follower))
                .isNotEmpty()
                .doesNotContainAnyElementsOf(names)
                .noneMatch(name -> name.endsWith(".damaged"));
    }

    @Test
    void historyFollowsTheDrainOfAllMachinesThatHadIt() {
        startCluster(3, UNLIMITED);
        sendAndHandle(600);
        scenario.moveMailbox(NAME, scenario.getMachine(1));
        sendAndHandle(100);
        for (int index = 0; index < 3; index++) {
            scenario.cluster.addMachine().start();
        }
        scenario.waitUntilSettled();
        // Slow disks let the membership change long before the files could follow it.
        scenario.cluster.getMachines().forEach(machine -> machine.setMaxDiskLatencyNanos(100_000_000));
        List<CompletableFuture<Void>> drains = IntStream.range(0, 3)
                .mapToObj(index -> scenario.operator.drain(
                        Target.ofMachine(scenario.getMachine(index).getName())))
                .toList();
        drains.forEach(scenario.cluster::await);
        scenario.cluster.removeFaults();
        assertWholeHistory();
        scenario.cluster.waitUntil(
                "the drained machines have no history",
                () -> IntStream.range(0, 3)
                        .allMatch(index -> listFiles(scenario.getMachine(index)).isEmpty()));
    }

    @Test
    void drainWaitsUntilTheHistoryFitsAndCopiesItOnce() {
        startCluster(3, UNLIMITED);
        for (int round = 0; round < 100; round++) {
            sendAndHandle(100);
        }
        scenario.scheduler.runFor(3000);
        long storedBytes = sumStoredBytes();
        SimulatedMachine added = scenario.cluster.addMachine();
        added.getDisks().getFirst().limitFreeBytes(ReplicationSettings.TINY.reserveBytes() * 2);
        added.start();
        scenario.cluster.waitUntil(
                "the machine serves",
                () -> scenario.cluster.await(scenario.operator.listNodes()).size() == 4);
        CompletableFuture<Void> drain =
                scenario.operator.drain(Target.ofMachine(scenario.getMachine(0).getName()));
        waitForStatus(
                status -> status.reasons().stream().anyMatch(reason -> reason.contains("no space for all history")));
        scenario.scheduler.runFor(20_000);
        assertThat(drain).isNotDone();

        added.removeFaults();
        scenario.cluster.await(drain);
        scenario.cluster.waitUntil(
                "the drained machine has no history",
                () -> listFiles(scenario.getMachine(0)).isEmpty());
        assertThat(sumStoredBytes()).isBetween(storedBytes, storedBytes * 11 / 10);
        assertWholeHistory();
    }

    @Test
    void damagedFilesAreReadFromPeersAndCopiedAgain() {
        startCluster(3, UNLIMITED);
        sendAndHandle(300);
        scenario.scheduler.runFor(5000);
        SimulatedMachine leader = scenario.getMachine(0);
        listFiles(leader).forEach(leader.getDisks().getFirst()::corruptFile);
        assertWholeHistory();
        waitForStatus(ClusterStatus::isHealthy);
        scenario.getMachine(1).installEmptyDisk();
        scenario.getMachine(1).start();
        waitForStatus(ClusterStatus::isHealthy);
        assertWholeHistory();
    }

    @Test
    void goodBlocksOfDamagedFilesAddUpToTheWholeHistory() throws IOException {
        startCluster(3, UNLIMITED);
        sendAndHandle(300);
        scenario.scheduler.runFor(3000);
        for (int index = 1; index <= 2; index++) {
            SimulatedDisk disk = scenario.getMachine(index).getDisks().getFirst();
            scenario.getMachine(index).kill();
            try (DiskFile file =
                    disk.openFile(listFiles(scenario.getMachine(index)).getFirst())) {
                long position = index == 1 ? 10 : file.getSize() / 2;
                file.write(position, List.of(Slice.of(new byte[] {(byte) ~file.read(position, 1)[0]})));
            }
        }
        scenario.getMachine(0).installEmptyDisk();
        scenario.cluster.startMachines();
        waitForStatus(ClusterStatus::isHealthy);
        scenario.scheduler.runFor(20_000);
        waitForStatus(ClusterStatus::isHealthy);
        assertWholeHistory();
        for (int index = 1; index <= 2; index++) {
            scenario.getMachine(index).installEmptyDisk();
            scenario.getMachine(index).start();
            waitForStatus(ClusterStatus::isHealthy);
        }
        assertWholeHistory();
        scenario.cluster.await(scenario.operator.deleteMailbox(Selector.of(NAME), true));
        scenario.cluster.waitUntil("no replica stores history", () -> sumStoredBytes() == 0);
    }

    @Test
    void followersRepairDeletedAndDamagedFilesThatNobodyReads() {
        startCluster(3, UNLIMITED);
        sendAndHandle(300);
        scenario.scheduler.runFor(5000);
        listFiles(scenario.getMachine(1))
                .forEach(scenario.getMachine(1).getDisks().getFirst()::deleteFile);
        listFiles(scenario.getMachine(2))
                .forEach(scenario.getMachine(2).getDisks().getFirst()::corruptFile);
        scenario.scheduler.runFor(30_000);
        scenario.getMachine(0).installEmptyDisk();
        scenario.getMachine(0).start();
        waitForStatus(ClusterStatus::isHealthy);
        assertWholeHistory();
        assertThat(scenario.cluster.getMachines())
                .allMatch(machine -> listFiles(machine).stream().noneMatch(name -> name.endsWith(".damaged")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete", "removal of the retention", "expiry"})
    void discardedHistoryLeavesEveryShard(String cause) {
        startCluster(4, Retention.ofAge(120_000));
        for (int hop = 1; hop <= 4; hop++) {
            sendAndHandle(100);
            scenario.moveMailbox(NAME, scenario.getMachine(hop % 4));
        }
        assertWholeHistory();
        assertThat(sumStoredBytes()).isGreaterThan(3L * 20 * sentCount);
        switch (cause) {
            case "delete" -> scenario.cluster.await(scenario.operator.deleteMailbox(Selector.of(NAME), true));
            case "expiry" -> scenario.scheduler.runFor(130_000);
            default -> scenario.cluster.await(scenario.operator.setRetention(Selector.of(NAME), null));
        }
        scenario.cluster.waitUntil("no replica stores history", () -> sumStoredBytes() == 0);
        if (cause.equals("expiry")) {
            MessageHistory history = readHistory(HistoryQuery.ALL);
            assertThat(history.messages()).isEmpty();
            assertThat(history.gaps()).containsExactly(createGap(0, getEndOffset(), HistoryGap.Reason.NOT_RETAINED));
        }
    }

    @Test
    void maxBytesKeepsTheNewestMessagesAndBoundsTheFiles() {
        int maxBytes = 8000;
        startCluster(3, Retention.ofBytes(maxBytes));
        for (int round = 0; round < 20; round++) {
            sendAndHandle(100);
        }
        MessageHistory history = readHistory(HistoryQuery.ALL);
        HistoryDescription description = scenario.cluster
                .await(scenario.operator.describeMailbox(NAME))
                .orElseThrow()
                .description()
                .history();
        assertThat(description.byteCount()).isBetween((long) maxBytes, maxBytes * 13L / 10);
        assertThat(history.gaps())
                .containsExactly(createGap(0, description.firstOffset(), HistoryGap.Reason.NOT_RETAINED));
        assertThat(history.messages().stream().map(Message::sequence))
                .isEqualTo(listSequences(sentCount - history.messages().size() + 1, sentCount));
        scenario.cluster.waitUntil("the files shrink", () -> sumStoredBytes() < 3L * 2 * maxBytes);
    }

    @Test
    void fullDisksEvictTheOldestHistoryBeforeASendIsRefused() {
        startCluster(3, UNLIMITED);
        scenario.cluster
                .getMachines()
                .forEach(machine ->
                        machine.getDisks().getFirst().limitFreeBytes(2 * ReplicationSettings.TINY.reserveBytes()));
        // In total, the history exceeds the free space.
        for (int round = 0; round < 200; round++) {
            sendAndHandle(100);
            scenario.scheduler.runFor(100);
            assertThat(scenario.cluster.await(scenario.operator.getStatus()).reasons())
                    .noneMatch(reason -> reason.contains("is full"));
        }
        assertThat(stream.getFailure()).isNull();
        waitForStatus(status -> status.reasons().stream().anyMatch(reason -> reason.contains("has evicted history")));
        MessageHistory history = readHistory(HistoryQuery.ALL);
        assertThat(history.gaps())
                .containsExactly(createGap(0, history.messages().getFirst().offset(), HistoryGap.Reason.LOST));
        assertThat(history.messages().stream().map(Message::sequence))
                .isEqualTo(listSequences(sentCount - history.messages().size() + 1, sentCount));
    }

    @Test
    void deadVoterIsReplacedAtOnceWhileEveryDiskEvicts() {
        startCluster(4, UNLIMITED, new HistorySettings(2048, 256, 8, 64 << 10, 1024, 1000, 600_000, 10_000));
        scenario.cluster
                .getMachines()
                .forEach(machine ->
                        machine.getDisks().getFirst().limitFreeBytes(2 * ReplicationSettings.TINY.reserveBytes()));
        for (int round = 0; round < 150; round++) {
            sendAndHandle(100);
            scenario.scheduler.runFor(250);
        }
        int shardId = scenario.history.findMailbox(NAME).shardId;
        SimulatedMachine follower = scenario.cluster.groupReplicasByShard().get(shardId).stream()
                .map(replica -> replica.getNode().getMachine())
                .filter(machine -> machine != scenario.getLeaderMachine(shardId))
                .findFirst()
                .orElseThrow();
        NodeInfo dead = follower.getNodes().getFirst().getInfo();
        follower.destroy();
        for (int round = 0; round < 80; round++) {
            sendAndHandle(100);
            scenario.scheduler.runFor(250);
        }
        assertThat(scenario.cluster
                        .findLeader(shardId)
                        .getReplica()
                        .getMembership()
                        .voters())
                .hasSize(3)
                .noneMatch(voter -> voter.id() == dead.id());
    }

    @Test
    void discardedHistoryIsFreedBeforeRetainedHistoryIsEvicted() {
        startCluster(3, UNLIMITED, new HistorySettings(2048, 256, 8, 64 << 10, 1024, 600_000, 60_000, 10_000));
        sendAndHandle(100);
        MailboxSpec spec = createSpec(Retention.ofBytes(4000));
        scenario.cluster.await(scenario.operator.createMailbox(
                new MailboxSpec("hot", spec.target(), spec.groups(), null, spec.retention())));
        SendStream hotStream = scenario.openStream("hot");
        scenario.cluster
                .getMachines()
                .forEach(machine ->
                        machine.getDisks().getFirst().limitFreeBytes(3 * ReplicationSettings.TINY.reserveBytes()));
        for (int round = 0; round < 300; round++) {
            scenario.sendMessages(hotStream, 100);
            scenario.waitUntilHandled("hot");
            scenario.scheduler.runFor(100);
        }
        assertWholeHistory();
    }

    @Test
    void rangeOfAnUnreachableShardIsNamedAndReturnsWithIt() {
        startCluster(3, UNLIMITED);
        sendAndHandle(50);
        int formerShardId = scenario.history.findMailbox(NAME).shardId;
        long endOffset = getEndOffset();
        scenario.moveMailbox(NAME, scenario.getMachine(1));
        sendAndHandle(50);
        SimulatedNetwork.FrameFilter filter = dropRequests(formerShardId);
        MessageHistory history = readHistory(HistoryQuery.ALL);
        assertThat(history.gaps()).containsExactly(createGap(0, endOffset, HistoryGap.Reason.UNREACHABLE));
        assertThat(history.messages().stream().map(Message::sequence)).isEqualTo(listSequences(52, sentCount));
        assertThat(readHistory(HistoryQuery.ALL.withLimit(50)).gaps()).isEmpty();
        scenario.cluster.getNetwork().removeFilter(filter);
        assertWholeHistory();
    }

    @Test
    void readWaitsOnceForAnUnreachableShardThatHasManyRanges() {
        startCluster(3, UNLIMITED);
        int formerShardId = scenario.history.findMailbox(NAME).shardId;
        for (int hop = 1; hop <= 31; hop++) {
            sendAndHandle(5);
            scenario.moveMailbox(NAME, scenario.getMachine(hop % 2));
        }
        dropRequests(formerShardId);
        long startMs = scenario.scheduler.getNowMs();
        MessageHistory history = readHistory(HistoryQuery.ALL);
        assertThat(scenario.scheduler.getNowMs() - startMs).isLessThan(8000);
        assertThat(history.gaps()).hasSize(16).allMatch(gap -> gap.reason() == HistoryGap.Reason.UNREACHABLE);
        assertThat(history.messages()).hasSize(15 * 5);
    }

    @Test
    void mailboxWithoutRetentionHasNoHistoryUntilItGetsOne() {
        startCluster(3, null);
        sendAndHandle(300);
        assertThat(scenario.cluster.getMachines())
                .allMatch(machine -> listFiles(machine).isEmpty());
        scenario.assertFailure(
                scenario.operator.readMessages(NAME, HistoryQuery.ALL), ErrorCode.INVALID_ARGUMENT, "has no retention");
        scenario.assertFailure(
                scenario.operator.createMailbox(createSpec(UNLIMITED)), ErrorCode.GROUP_CONFLICT, "retention differs");
        scenario.assertFailure(
                scenario.operator.setRetention(Selector.of(NAME), new Retention(0, 0)),
                ErrorCode.INVALID_ARGUMENT,
                "at least one positive limit");
        long firstOffset = getEndOffset();
        scenario.cluster.await(scenario.operator.setRetention(Selector.of(NAME), UNLIMITED));
        scenario.cluster.await(scenario.operator.createMailbox(createSpec(UNLIMITED)));
        sendAndHandle(10);
        MessageHistory history = readHistory(HistoryQuery.ALL);
        assertThat(history.gaps()).containsExactly(createGap(0, firstOffset, HistoryGap.Reason.NOT_RETAINED));
        assertThat(history.messages()).hasSize(10);
    }

    private void startCluster(int machineCount, Retention retention) {
        startCluster(machineCount, retention, SETTINGS);
    }

    private void startCluster(int machineCount, Retention retention, HistorySettings settings) {
        ClusterSpec spec = Scenario.createSpec(machineCount);
        scenario = new Scenario(1, spec.withHistorySettings(settings));
        scenario.cluster.await(scenario.operator.createMailbox(createSpec(retention)));
        stream = scenario.openStream(NAME);
        sentCount = 1;
    }

    private SimulatedNetwork.FrameFilter dropRequests(int shardId) {
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || RequestFrame.decodeFrame(frame, Role.NODE).shardId() != shardId;
        scenario.cluster.getNetwork().addFilter(filter);
        return filter;
    }

    private MailboxSpec createSpec(Retention retention) {
        return new MailboxSpec(
                NAME,
                Target.ofMachine(scenario.getMachine(0).getName()),
                List.of(HandlerRuntime.defineGroup("limits", "version 1")),
                null,
                retention);
    }

    private void sendMessages(int count) {
        scenario.sendMessages(stream, count);
        sentCount += count;
    }

    private void sendAndHandle(int count) {
        sendMessages(count);
        scenario.waitUntilHandled(NAME);
    }

    private void waitForStatus(Predicate<ClusterStatus> condition) {
        scenario.cluster.waitUntilNoProblem(() -> {
            ClusterStatus status = scenario.cluster.await(scenario.operator.getStatus());
            return condition.test(status) ? null : Map.entry(Property.LIVENESS, "the status has " + status.reasons());
        });
    }

    private MessageHistory readHistory(HistoryQuery query) {
        return scenario.cluster.await(scenario.operator.readMessages(NAME, query));
    }

    private List<Long> readSequences(HistoryQuery query) {
        MessageHistory history = readHistory(query);
        assertThat(history.gaps()).isEmpty();
        return history.messages().stream().map(Message::sequence).toList();
    }

    private List<Message> assertWholeHistory() {
        MessageHistory history = readHistory(HistoryQuery.ALL);
        assertThat(history.gaps()).isEmpty();
        assertThat(history.messages().stream().map(Message::sequence)).isEqualTo(listSequences(1, sentCount));
        for (Message message : history.messages()) {
            SentMessage.Acceptance accepted =
                    scenario.history.identifyMessage(message.body().bytes().copyBytes()).acceptance;
            assertThat(List.of(message.offset(), message.sender(), message.acceptedAtMs()))
                    .isEqualTo(List.of(
                            accepted.readerOffset(),
                            accepted.record().sender(),
                            accepted.record().acceptedAtMs()));
        }
        return history.messages();
    }

    private long getEndOffset() {
        return scenario.history.findMailbox(NAME).events.size();
    }

    private long sumStoredBytes() {
        return scenario.cluster.getNodes().stream()
                .flatMap(node -> node.listArchives().stream())
                .mapToLong(HistoryReplica::getStoredBytes)
                .sum();
    }

    private static List<String> listFiles(SimulatedMachine machine) {
        return machine.getDisks().getFirst().listFiles().stream()
                .filter(name -> name.startsWith(HistoryFileName.PREFIX))
                .toList();
    }

    private static List<Long> listSequences(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }

    private static HistoryGap createGap(long fromOffset, long beforeOffset, HistoryGap.Reason reason) {
        return new HistoryGap(new OffsetRange(fromOffset, beforeOffset), reason);
    }
}
