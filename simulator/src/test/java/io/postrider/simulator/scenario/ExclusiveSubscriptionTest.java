package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.calls.ExclusiveReader;
import io.postrider.protocol.calls.ReaderSettings;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.ExclusiveSubscription;
import io.postrider.protocol.client.LeasedMessage;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DataRequest.PollLeases;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.routing.access.Router;
import io.postrider.simulator.check.LeaseChecker;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ExclusiveSubscriptionTest {
    private static final String MAILBOX = "alerts/0";
    private static final String NAME = "workers";
    private static final Selector SELECTOR = Selector.of("alerts/*");

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(4));
    private final SimulatedCluster cluster = scenario.cluster;
    private final LeaseChecker checker = new LeaseChecker(scenario.checked);
    private final MailboxHistory mailbox = scenario.createMailbox(MAILBOX, scenario.getMachine(0));
    private final SendStream stream = scenario.openStream(MAILBOX);
    private final List<Worker> workers = new ArrayList<>();

    /** The messages that all workers have received. */
    private final List<LeasedMessage> deliveries = new ArrayList<>();

    @AfterEach
    void finishAndCheck() {
        workers.forEach(worker -> worker.client.kill());
        scenario.finishAndCheck();
    }

    @Test
    void twoReadersShareExistingAndLaterMailboxesWithoutDuplicates() {
        Worker first = new Worker(Role.DEVICE).startLoop();
        Worker second = new Worker(Role.DEVICE).startLoop();
        scenario.createMailbox("other", scenario.getMachine(0));
        scenario.openStream("other");
        scenario.sendMessages(stream, 4);
        IntStream.range(1, 20).forEach(index -> {
            scenario.createMailbox("alerts/" + index, scenario.getMachine(index % 2));
            scenario.sendMessages(scenario.openStream("alerts/" + index), 4);
        });
        scenario.scheduler.runFor(10_000);
        assertThat(deliveries.stream()
                        .map(leased -> leased.mailbox() + " " + leased.message().sequence()))
                .hasSize(100)
                .doesNotHaveDuplicates();
        assertThat(List.of(first.receivedCount, second.receivedCount)).allMatch(count -> count >= 25);
        cluster.await(scenario.operator.deleteMailbox(SELECTOR, false));
    }

    @Test
    void killedReaderLosesItsLeaseAfterTheTimeout() {
        Worker killed = new Worker(Role.OPERATOR);
        List<LeasedMessage> handled = killed.pollMessages();
        checker.startAcknowledgement(NAME, handled);
        cluster.await(killed.subscription.acknowledge(handled));
        scenario.sendMessages(stream, 1);
        assertThat(killed.pollMessages()).hasSize(1);
        new Worker(Role.OPERATOR).startLoop();
        scenario.scheduler.runFor(20_000);
        assertThat(listSequences()).containsExactly(1L, 2L);

        killed.client.kill();
        scenario.scheduler.runFor(5000);
        assertThat(listSequences()).containsExactly(1L, 2L, 2L);
        waitUntilAcknowledged();
    }

    @Test
    void frozenReaderIsFencedAndCanReadAgain() {
        Worker frozen = new Worker(Role.OPERATOR);
        List<LeasedMessage> stale = frozen.pollMessages();
        frozen.client.process().pause();
        Worker successor = new Worker(Role.OPERATOR);
        assertThat(successor.pollMessages()).hasSize(1);
        frozen.client.process().resume();
        scenario.assertFailure(frozen.subscription.acknowledge(stale), ErrorCode.LEASE_LOST, "has ended");

        cluster.await(successor.subscription.close());
        long startMs = scenario.scheduler.getNowMs();
        List<LeasedMessage> repeated = frozen.pollMessages();
        assertThat(scenario.scheduler.getNowMs() - startMs).isLessThan(1000);
        scenario.assertFailure(frozen.subscription.acknowledge(stale), ErrorCode.LEASE_LOST, "has ended");
        cluster.await(frozen.subscription.acknowledge(repeated));
        assertThat(listSequences()).containsExactly(1L, 1L, 1L);
    }

    @Test
    void applicationThatStopsCallingLosesItsLease() {
        new Worker(Role.OPERATOR).pollMessages();
        new Worker(Role.OPERATOR).startLoop();
        scenario.scheduler.runFor(40_000);
        assertThat(listSequences()).containsExactly(1L, 1L);
    }

    @Test
    void repeatedAcknowledgementSucceedsAfterTheRelease() {
        Worker worker = new Worker(Role.OPERATOR);
        List<LeasedMessage> messages = worker.pollMessages();
        cluster.await(worker.subscription.acknowledge(messages));
        cluster.await(worker.subscription.close());
        cluster.waitUntil(
                "the lease is released",
                () -> mailbox.state.findSubscription(NAME).lease().holderId() == 0);
        cluster.await(worker.subscription.acknowledge(messages));
        scenario.assertFailure(worker.subscription.poll(0), ErrorCode.CANCELLED, "is closed");
    }

    @Test
    void movesAndAFailoverRepeatNoMessage() {
        new Worker(Role.OPERATOR).startLoop();
        new Worker(Role.OPERATOR).startLoop();
        scenario.startTraffic(stream, 5000);
        for (int index = 1; index <= 6; index++) {
            scenario.scheduler.runFor(200);
            scenario.moveMailbox(MAILBOX, scenario.getMachine(index % 4));
        }
        SimulatedMachine leader = scenario.getLeaderMachine(mailbox.shardId);
        leader.cutPower();
        scenario.scheduler.runFor(3000);
        leader.start();
        scenario.scheduler.runFor(3000);
        scenario.getLeaderMachine(mailbox.shardId).pause();
        scenario.scheduler.runFor(8000);
        scenario.stopTraffic();
        scenario.waitUntilAnswered(stream);
        waitUntilAcknowledged();
        assertThat(listSequences())
                .hasSizeGreaterThan(1000)
                .isEqualTo(LongStream.rangeClosed(1, deliveries.size()).boxed().toList());
    }

    @Test
    void followsAMailboxToAShardThatIsNewerThanTheReader() {
        new Worker(Role.OPERATOR).startLoop();
        waitUntilAcknowledged();
        SimulatedMachine added = cluster.addMachine();
        added.start();
        scenario.scheduler.runFor(5000);
        scenario.waitUntilSettled();
        scenario.moveMailbox(MAILBOX, added);
        scenario.sendMessages(stream, 1);
        waitUntilAcknowledged();
        assertThat(listSequences()).containsExactly(1L, 2L);
    }

    @Test
    void restartOfAllMachinesReplacesTheLease() {
        Worker worker = new Worker(Role.OPERATOR);
        List<LeasedMessage> stale = worker.pollMessages();
        cluster.getMachines().forEach(SimulatedMachine::cutPower);
        cluster.getMachines().forEach(SimulatedMachine::start);
        scenario.sendMessages(stream, 1);
        worker.startLoop();
        waitUntilAcknowledged();
        assertThat(listSequences()).containsExactly(1L, 1L, 2L);
        scenario.assertFailure(worker.subscription.acknowledge(stale), ErrorCode.LEASE_LOST, "has ended");
    }

    @Test
    void oldLeaseCannotAcknowledgeANewMailboxOfTheSameName() {
        Worker worker = new Worker(Role.OPERATOR);
        List<LeasedMessage> stale = worker.pollMessages();
        scenario.assertFailure(scenario.operator.deleteMailbox(SELECTOR, false), ErrorCode.UNREAD_MESSAGES, NAME);
        cluster.await(scenario.operator.deleteMailbox(SELECTOR, true));
        MailboxHistory successor = scenario.createMailbox(MAILBOX, scenario.getMachine(1));
        scenario.openStream(MAILBOX);
        assertThat(worker.pollMessages()).hasSize(1);
        scenario.assertFailure(worker.subscription.acknowledge(stale), ErrorCode.LEASE_LOST, "has ended");
        cluster.await(worker.subscription.delete());
        assertThat(successor.state.subscriptions).isEmpty();
    }

    @Test
    void drainsItsBacklogOnFullDisks() {
        Worker worker = new Worker(Role.OPERATOR);
        scenario.sendMessages(stream, 99);
        cluster.getMachines().forEach(machine -> machine.getDisks().forEach(disk -> disk.limitFreeBytes(0)));
        scenario.startTraffic(stream, 5000);
        cluster.waitUntil("a send is refused", () -> scenario.countRefusals(DataResponse.Reason.DISK_FULL) > 0);
        worker.startLoop();
        cluster.waitUntil(
                "the backlog is acknowledged",
                () -> mailbox.state.findSubscription(NAME).cursor() >= 100);
        assertThat(listSequences()).contains(1L, 100L);
    }

    @Test
    void exclusiveAndOtherReadersRefuseEachOther() {
        Subscription plain = cluster.await(scenario.operator.openSubscription(MAILBOX, NAME));
        scenario.assertFailure(
                scenario.operator.openExclusiveSubscription(SELECTOR, NAME),
                ErrorCode.INVALID_ARGUMENT,
                "is not exclusive");
        cluster.await(
                cluster.await(scenario.operator.openSubscription(MAILBOX, NAME)).delete());

        new Worker(Role.OPERATOR);
        scenario.assertFailure(
                scenario.operator.openSubscription(MAILBOX, NAME), ErrorCode.INVALID_ARGUMENT, "is exclusive");
        scenario.assertFailure(plain.poll(1000), ErrorCode.INVALID_ARGUMENT, "is exclusive");
        scenario.assertFailure(plain.acknowledge(0), ErrorCode.INVALID_ARGUMENT, "is exclusive");
    }

    @Test
    void deviceLearnsOnceThatASubscriptionHasAnotherOwner() {
        new Worker(Role.OPERATOR);
        Worker device = new Worker(Role.DEVICE);
        scenario.assertFailure(device.subscription.poll(5000), ErrorCode.UNAUTHORIZED, "belongs to 'operator'");
        assertThat(device.pollMessages()).isEmpty();
    }

    @Test
    void liveReaderKeepsItsLeaseOnANewShard() {
        Worker holder = new Worker(Role.OPERATOR);
        SimulatedMachine added = cluster.addMachine();
        List<LeasedMessage> messages = holder.pollMessages();
        added.start();
        scenario.scheduler.runFor(2000);
        scenario.moveMailbox(MAILBOX, added);
        new Worker(Role.OPERATOR).startLoop();
        scenario.scheduler.runFor(15_000);
        assertThat(listSequences()).containsExactly(1L);
        cluster.await(holder.subscription.acknowledge(messages));
    }

    @Test
    void movesDoNotRenewTheLeaseOfAKilledReader() {
        Worker killed = new Worker(Role.OPERATOR);
        killed.pollMessages();
        new Worker(Role.OPERATOR).startLoop();
        killed.client.kill();
        for (int index = 1; index <= 6; index++) {
            scenario.moveMailbox(MAILBOX, scenario.getMachine(index % 4));
            scenario.scheduler.runFor(1000);
        }
        assertThat(listSequences()).containsExactly(1L, 1L);
    }

    @Test
    void acknowledgementsThroughAnotherClientKeepTheLease() {
        scenario.sendMessages(stream, 9);
        List<LeasedMessage> messages = new Worker(Role.OPERATOR).pollMessages();
        Worker other = new Worker(Role.OPERATOR).startLoop();
        for (LeasedMessage message : messages) {
            scenario.scheduler.runFor(10_000);
            checker.startAcknowledgement(NAME, List.of(message));
            cluster.await(other.subscription.acknowledge(List.of(message)));
        }
        assertThat(listSequences()).hasSize(10);
    }

    @Test
    void pollWithoutATimeoutReturnsEachAcceptedMessage() {
        Worker worker = new Worker(Role.OPERATOR);
        for (int index = 0; index < 5; index++) {
            List<LeasedMessage> messages = cluster.await(worker.subscription.poll(0));
            assertThat(messages).hasSize(1);
            cluster.await(worker.subscription.acknowledge(messages));
            long startMs = scenario.scheduler.getNowMs();
            assertThat(cluster.await(worker.subscription.poll(0))).isEmpty();
            assertThat(scenario.scheduler.getNowMs() - startMs).isLessThan(200);
            scenario.sendMessages(stream, 1);
        }
    }

    @Test
    void deviceWithAGlobGetsNoLeaseWhileAControllerRefuses() {
        cluster.await(cluster.await(scenario.operator.openExclusiveSubscription(SELECTOR, NAME, "device"))
                .close());
        cluster.await(scenario.operator.setController(ControllerScope.CLUSTER, "allowSubscribe"));
        Worker device = new Worker(Role.DEVICE);
        scenario.assertFailure(device.subscription.poll(5000), ErrorCode.VETOED, MAILBOX);
        assertThat(device.pollMessages()).isEmpty();

        cluster.await(scenario.operator.setController(ControllerScope.CLUSTER, null));
        assertThat(cluster.await(device.subscription.poll(20_000))).hasSize(1);
    }

    @Test
    void laterReaderOpensDespiteARefusingMailboxAndCanDeleteTheGlob() {
        cluster.await(new Worker(Role.OPERATOR).subscription.close());
        scenario.createMailbox("alerts/1", scenario.getMachine(1));
        cluster.await(cluster.await(scenario.operator.openExclusiveSubscription(Selector.of("alerts/1"), NAME))
                .delete());
        cluster.await(scenario.operator.openSubscription("alerts/1", NAME));

        Worker worker = new Worker(Role.OPERATOR);
        scenario.assertFailure(
                worker.subscription.poll(5000).thenCompose(_ -> worker.subscription.poll(5000)),
                ErrorCode.INVALID_ARGUMENT,
                "'alerts/1' is not read");
        cluster.await(worker.subscription.delete());
        assertThat(cluster.await(scenario.operator.listGlobSubscriptions())).isEmpty();
    }

    @Test
    void laterReaderOpensWhileAMailboxIsUnreachable() {
        int silentShardId = scenario.createMailbox("alerts/1", scenario.getMachine(1)).shardId;
        cluster.await(new Worker(Role.OPERATOR).subscription.close());
        AtomicBoolean isSilent = new AtomicBoolean(true);
        cluster.getNetwork()
                .addFilter((_, _, type, frame, _) -> !(isSilent.get()
                        && type == FrameType.REQUEST
                        && RequestFrame.CODEC.decode(frame).shardId() == silentShardId));
        try {
            assertThat(new Worker(Role.OPERATOR).pollMessages()).hasSize(1);
        } finally {
            isSilent.set(false);
        }
    }

    @Test
    void skippedMailboxPassesToAnotherReaderOrContinuesWithoutAGap() {
        scenario.sendMessages(stream, 2);
        ExclusiveReader reader = (ExclusiveReader) new Worker(Role.OPERATOR).subscription;
        List<LeasedMessage> messages = cluster.await(reader.poll(10_000));
        reader.skipMailbox(messages.get(1));
        scenario.sendMessages(stream, 1);
        assertThat(cluster.await(reader.poll(20_000))).isEmpty();
        List<LeasedMessage> resumed = cluster.await(reader.poll(20_000));
        assertThat(resumed).extracting(leased -> leased.message().sequence()).containsExactly(2L, 3L, 4L);

        reader.skipMailbox(resumed.getFirst());
        assertThat(cluster.await(new Worker(Role.OPERATOR).subscription.poll(10_000)))
                .hasSize(4);
    }

    @Test
    void readerKeepsItsLeaseWhileItsPageIsInTransit() {
        Worker slow = new Worker(Role.OPERATOR);
        AtomicBoolean isDownloading = new AtomicBoolean(true);
        // The download holds up every later response, and the caller does not repeat a request that makes progress.
        Set<Integer> fetchedShardIds = new HashSet<>();
        cluster.getNetwork().addFilter((source, destination, type, frame, _) -> {
            if (type == FrameType.REQUEST && isDownloading.get() && source == slow.client.endpoint()) {
                RequestFrame request = RequestFrame.CODEC.decode(frame);
                return !(request.request() instanceof PollLeases poll && poll.kind() == PollLeases.Kind.FETCH)
                        || fetchedShardIds.add(request.shardId());
            }
            return !(isDownloading.get()
                    && destination == slow.client.endpoint()
                    && type == FrameType.RESPONSE
                    && ResponseFrame.CODEC.decode(frame).response() instanceof DataResponse.Leased);
        });
        CompletableFuture<List<LeasedMessage>> poll = slow.subscription.poll(60_000);
        scenario.scheduler.runFor(500);
        new Worker(Role.OPERATOR).startLoop();
        scenario.scheduler.runFor(10_000);
        isDownloading.set(false);

        assertThat(deliveries).isEmpty();
        cluster.await(slow.subscription.acknowledge(cluster.await(poll)));
    }

    @Test
    void formerHolderDropsThePageThatItHasFetchedAhead() {
        Worker former = new Worker(Role.OPERATOR);
        former.pollMessages();
        scenario.sendMessages(stream, 1);
        scenario.scheduler.runFor(100);
        cluster.getNetwork().isolateHost(former.client.host());
        new Worker(Role.OPERATOR).startLoop();
        waitUntilAcknowledged();
        assertThat(cluster.await(former.subscription.poll(1000))).isEmpty();

        cluster.getNetwork().healPartitions();
        scenario.scheduler.runFor(8000);
        assertThat(former.pollMessages()).isEmpty();
    }

    @Test
    void repeatedAcknowledgementIsInDoubtAfterTwoFurtherLeases() {
        Worker first = new Worker(Role.OPERATOR);
        List<LeasedMessage> messages = first.pollMessages();
        checker.startAcknowledgement(NAME, messages);
        cluster.await(first.subscription.acknowledge(messages));
        cluster.await(first.subscription.close());
        scenario.sendMessages(stream, 1);
        assertThat(new Worker(Role.OPERATOR).pollMessages()).hasSize(1);

        assertThat(scenario.assertFailure(
                                first.subscription.acknowledge(messages), ErrorCode.LEASE_LOST, "not delivered again")
                        .getOutcome())
                .isEqualTo(PostriderException.Outcome.UNKNOWN);
    }

    @Test
    void isolatedReaderOfANodeFailsItsPollsEarly() {
        SimulatedClient client = cluster.addClient(Role.OPERATOR);
        ExclusiveReader reader = cluster.await(new HostingClient(client.router()).openReader());
        cluster.await(reader.poll(10_000));
        cluster.getNetwork().isolateHost(client.host());
        assertThat(cluster.await(reader.poll(5000))).isEmpty();
        scenario.assertFailure(reader.poll(5000), ErrorCode.TIMEOUT, "no shard has responded");
        client.kill();
    }

    @Test
    void readerOfANodeIsInactiveBetweenAPollThatFailedForSilenceAndTheNext() {
        SimulatedClient client = cluster.addClient(Role.OPERATOR);
        ExclusiveReader reader = cluster.await(new HostingClient(client.router()).openReader());
        cluster.await(reader.poll(10_000));
        cluster.getNetwork().isolateHost(client.host());
        scenario.assertFailure(reader.poll(9000), ErrorCode.TIMEOUT, "no shard has responded");
        assertThat(reader.isActive()).isFalse();
        scenario.assertFailure(reader.poll(1000), ErrorCode.TIMEOUT, "no shard has responded");
        assertThat(reader.isActive()).isFalse();

        cluster.getNetwork().healPartitions();
        scenario.scheduler.runFor(5000);
        cluster.await(reader.poll(5000));
        assertThat(reader.isActive()).isTrue();
        client.kill();
    }

    private static final class HostingClient extends ClusterClient {
        HostingClient(Router router) {
            super(router);
        }

        CompletableFuture<ExclusiveReader> openReader() {
            return openExclusiveReader(
                    SELECTOR,
                    NAME,
                    null,
                    new ReaderSettings(null, 1 << 20, 100, 8000),
                    CallOptions.DEFAULT,
                    opened -> opened);
        }
    }

    private List<Long> listSequences() {
        return deliveries.stream().map(leased -> leased.message().sequence()).toList();
    }

    private void waitUntilAcknowledged() {
        cluster.waitUntil(
                "all messages are acknowledged",
                () -> mailbox.state.inbox.findMessage(
                                mailbox.state.findSubscription(NAME).cursor())
                        >= mailbox.state.inbox.getNextOffset());
    }

    private final class Worker {
        final SimulatedClient client;
        final ExclusiveSubscription subscription;
        int receivedCount;

        Worker(Role role) {
            client = cluster.addClient(role);
            subscription = cluster.await(client.operations().openExclusiveSubscription(SELECTOR, NAME));
            workers.add(this);
        }

        List<LeasedMessage> pollMessages() {
            return recordMessages(cluster.await(subscription.poll(10_000)));
        }

        Worker startLoop() {
            CompletableFuture<List<LeasedMessage>> poll = subscription.poll(1000);
            runAfter(poll, () -> {
                List<LeasedMessage> messages = recordMessages(poll.join());
                checker.startAcknowledgement(NAME, messages);
                CompletableFuture<Void> acknowledgement = subscription.acknowledge(messages);
                runAfter(acknowledgement, () -> {
                    acknowledgement.join();
                    startLoop();
                });
            });
            return this;
        }

        private void runAfter(CompletableFuture<?> future, Runnable task) {
            var _ = future.handle((_, _) -> scenario.scheduler.scheduleMs(0, task));
        }

        private List<LeasedMessage> recordMessages(List<LeasedMessage> messages) {
            messages.forEach(message -> checker.checkDelivery(this, NAME, message));
            deliveries.addAll(messages);
            receivedCount += messages.size();
            return messages;
        }
    }
}
