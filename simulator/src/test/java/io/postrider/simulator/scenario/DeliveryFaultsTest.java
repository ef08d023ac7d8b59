package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.ShardSettings;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Kinds of fault that other systems have had with ownership, outboxes, sender identities and failing handlers. */
class DeliveryFaultsTest {
    private static final String MAILBOX = "rig";
    private static final int SWEEP_PERIOD_MS = 1600;
    private static final int IDLE_CHANNEL_SWEEPS = 20;

    private final Scenario scenario = new Scenario(
            1,
            ClusterSpec.ofMachines(3)
                    .withShardSettings(new ShardSettings(2000, 512, 4096, SWEEP_PERIOD_MS, 10_000, 64 << 20))
                    .withQueueLimits(2000, Limits.DEFAULT.maxOutboxBytes(), IDLE_CHANNEL_SWEEPS));
    private final SimulatedCluster cluster = scenario.cluster;
    private final History history = scenario.history;
    private final SimulatedMachine owner = scenario.getMachine(0);
    private final MailboxHistory mailbox = scenario.createMailbox(MAILBOX, owner, "first", "second");
    private final MailboxHistory alerts = scenario.createMailbox("alerts", scenario.getMachine(1));
    private final SendStream stream = scenario.openStream(MAILBOX);

    @Test
    void ownerThatWakesAfterAFailoverCommitsNothing() {
        scenario.waitUntilHandled(MAILBOX);
        List<Run> staleRuns = new ArrayList<>();
        cluster.getHandlers().setBehavior(run -> {
            emitAlert(run);
            if (staleRuns.isEmpty()) {
                staleRuns.add(run);
                owner.pause();
            }
        });
        scenario.sendMessages(stream, 1);
        cluster.waitUntil("the new owner has sent the alerts", () -> alerts.events.size() == 2);
        assertThat(cluster.groupReplicasByShard().get(mailbox.shardId))
                .filteredOn(replica -> replica.getLeaderTerm() > 0)
                .hasSize(2);

        scenario.finishAndCheck();
        assertThat(history.findCommittingGroup(staleRuns.getFirst())).isNull();
        assertThat(alerts.events).hasSize(2);
    }

    @Test
    void outboxSurvivesCrashesBeforeAndAfterDelivery() {
        scenario.waitUntilHandled(MAILBOX);
        cluster.getHandlers().setBehavior(this::emitAlert);
        for (int index = 0; index < 3; index++) {
            stream.sendMessage(20);
        }
        cluster.waitUntil("sends are committed", () -> mailbox.state.getOutboxBytes() > 0);
        assertThat(alerts.events).isEmpty();
        owner.kill();
        owner.start();

        cluster.waitUntil("sends are delivered", () -> !alerts.events.isEmpty());
        assertThat(mailbox.state.getOutboxBytes()).isPositive();
        scenario.getLeaderMachine(mailbox.shardId).kill();
        scenario.finishAndCheck();
        assertThat(alerts.events).hasSize(6);
    }

    @Test
    void retryAfterEveryRetentionPeriodIsNotAcceptedAgain() {
        SenderHistory sender = scenario.openSender("probe");
        List<Runnable> oldRequests = recordRequests(sender);
        SendStream idle = sender.getStream(MAILBOX);
        scenario.sendMessages(idle, 2);
        scenario.scheduler.runFor(2L * IDLE_CHANNEL_SWEEPS * SWEEP_PERIOD_MS);
        assertThat(mailbox.state.channels.asList())
                .singleElement()
                .matches(channel -> channel.isExpired() && channel.getLastSequence() == 2);

        List.copyOf(oldRequests).forEach(Runnable::run);
        scenario.sendMessages(idle, 1);
        assertThat(idle.getFailure().code()).isEqualTo(ErrorCode.SENDER_EXPIRED);
        scenario.sendMessages(sender.getStream(MAILBOX), 1);
        scenario.finishAndCheck();
        assertThat(sender.streams).extracting(opened -> opened.acceptedCount).containsExactly(2, 1);
    }

    @Test
    void refusalByOneMailboxDoesNotDisturbSendsInDoubtToAnother() {
        SendStream refused = stream.sender.getStream("alerts");
        scenario.sendMessages(refused, 1);
        long ownerNodeId = owner.getNodes().getFirst().getInfo().id();
        SimulatedNetwork.FrameFilter filter = (from, _, type, frame, _) -> from.getNodeId() != ownerNodeId
                || type != FrameType.RESPONSE
                || !(ResponseFrame.CODEC.decode(frame).response() instanceof DataResponse.Appended);
        cluster.getNetwork().addFilter(filter);
        SentMessage inDoubt = stream.sendMessage(20);
        refused.sendMessage(3000);
        refused.sendMessage(20);
        cluster.waitUntil("the backlog is full", () -> scenario.countRefusals(DataResponse.Reason.BACKLOG_FULL) > 0);
        cluster.await(scenario.operator.deleteMailbox(Selector.of("alerts"), true));
        scenario.waitUntilAnswered(refused);
        assertThat(refused.getFailure()).isNotNull();
        assertThat(inDoubt.acceptance).isNotNull();
        assertThat(inDoubt.outcome).isEqualTo(SentMessage.Outcome.PENDING);

        cluster.getNetwork().removeFilter(filter);
        scenario.sendMessages(stream, 1);
        scenario.finishAndCheck();
        assertThat(mailbox.getGroup("first").countRuns(Handler.MESSAGE)).isEqualTo(3);
    }

    @Test
    void copyOfARefusedBatchIsRefusedToo() {
        MailboxHistory alerts = scenario.createMailbox("alerts", owner);
        SendStream refused = scenario.openStream("alerts");
        refused.sendMessage(3000);
        scenario.waitUntilAnswered(refused);
        List<Runnable> copies = recordRequests(refused.sender);
        SentMessage message = refused.sendMessage(20);
        cluster.waitUntil("the backlog is full", () -> scenario.countRefusals(DataResponse.Reason.BACKLOG_FULL) > 0);
        refused.sender.client.process().pause();

        cluster.await(scenario.operator.attachGroup(
                Selector.of("alerts"), HandlerRuntime.defineGroup("reader", "version 1")));
        scenario.waitUntilHandled("alerts");
        assertThat(alerts.state.inbox.getByteCount()).isZero();
        copies.forEach(Runnable::run);
        scenario.scheduler.runFor(50);
        cluster.await(scenario.operator.deleteMailbox(Selector.of("alerts"), true));
        refused.sender.client.process().resume();
        scenario.finishAndCheck();
        assertThat(message.outcome).isEqualTo(SentMessage.Outcome.REFUSED);
        assertThat(message.acceptance).isNull();
    }

    /** The leader keeps the responses to about 1,000 batches, and only sequence numbers cover older ones. */
    @Test
    void copyOfASavedBatchIsIgnoredAfterItsResponseIsEvicted() {
        List<Runnable> requests = recordRequests(stream.sender);
        scenario.sendMessages(stream, 1);
        List<Runnable> copies = List.copyOf(requests);
        for (int count = 0; count < 1100; count++) {
            scenario.sendMessages(stream, 1);
        }

        copies.forEach(Runnable::run);

        scenario.finishAndCheck();
        assertThat(mailbox.getGroup("first").countRuns(Handler.MESSAGE)).isEqualTo(1102);
    }

    @Test
    void retransmissionsOfAPendingBatchAreNotLogged() {
        long entryCount = cluster.getCoverage().getCount("AppendRuns");
        List<Runnable> copies = recordRequests(stream.sender);
        stream.sendMessage(20);
        cluster.waitUntil("the batch has arrived", () -> !copies.isEmpty());
        copies.forEach(Runnable::run);
        scenario.finishAndCheck();
        assertThat(cluster.getCoverage().getCount("AppendRuns")).isEqualTo(entryCount + 1);
    }

    /** Returns a growing list of tasks, each of which delivers a copy of one later request of {@code sender}. */
    private List<Runnable> recordRequests(SenderHistory sender) {
        List<Runnable> deliveries = new ArrayList<>();
        cluster.getNetwork()
                .addFilter((from, _, _, _, delivery) -> from != sender.client.endpoint() || deliveries.add(delivery));
        return deliveries;
    }

    @Test
    void poisonMessageSuspendsOneGroupUntilItsCodeIsReplaced() {
        scenario.waitUntilHandled(MAILBOX);
        String faultyHash = mailbox.getGroup("first").state.definition.codeHash();
        cluster.getHandlers().setBehavior(run -> {
            GroupDefinition definition = run.getInvocation().definition();
            if (definition.name().equals("first") && definition.codeHash().equals(faultyHash)) {
                run.throwError("celsius is undefined");
            }
        });
        scenario.sendMessages(stream, 3);
        assertThat(cluster.await(
                        scenario.operator.waitUntilHandled(Selector.of(MAILBOX), new WaitOptions(false, true))))
                .singleElement()
                .matches(suspended -> suspended.group().error().message().equals("celsius is undefined"));
        assertThat(cluster.await(scenario.operator.getStatus()).reasons())
                .anyMatch(reason -> reason.contains("suspended"));
        assertThat(mailbox.getGroup("first").countRuns(Handler.MESSAGE)).isEqualTo(1);
        assertThat(mailbox.getGroup("second").countRuns(Handler.MESSAGE)).isEqualTo(4);

        cluster.await(
                scenario.operator.replaceGroup(Selector.of(MAILBOX), HandlerRuntime.defineGroup("first", "version 2")));
        scenario.finishAndCheck();
        assertThat(mailbox.getGroup("first").countRuns(Handler.MESSAGE)).isEqualTo(4);
    }

    private void emitAlert(Run run) {
        if (run.getInvocation().message() != null) {
            history.emitMessage(run, "alerts", 20);
        }
    }
}
