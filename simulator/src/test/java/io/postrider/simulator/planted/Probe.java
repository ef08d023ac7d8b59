package io.postrider.simulator.planted;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.EngineFaults;
import io.postrider.simulator.engine.HandlerBehavior;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Violation;
import io.postrider.simulator.harness.ClusterObserver;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.runner.Simulation;
import io.postrider.simulator.scenario.IdleClients;
import io.postrider.simulator.scenario.Scenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Runs one script with one checker, or all. Only strings pass between it and the test, which has another class loader. */
public final class Probe {
    private static final String MAILBOX = "rig";
    private static final int SEED_COUNT = 200;
    private static final int BACKLOG_BYTES = 32 << 10;
    private static final int TIMER_MESSAGE_COUNT = 30;
    private static final int BURST_MESSAGE_COUNT = 200;
    private static final long BURST_PERIOD_MS = 5;
    private static final int MAX_ROUND_COUNT = 1000;

    private Probe() {}

    /** Returns the message of the violation, or an empty string if there is none. */
    public static String findViolation(String script, String property) {
        Set<Property> properties =
                property.equals("all") ? EnumSet.allOf(Property.class) : EnumSet.of(Property.valueOf(property));
        try {
            switch (script) {
                case "random seeds" -> runSeeds(properties);
                case "small-heap seeds" -> runSmallHeapSeeds(properties);
                case "leader returns" -> returnIsolatedLeader(new Scenario(1, Scenario.createSpec(3), properties));
                case "delayed heartbeats",
                        "delayed heartbeats beside a console",
                        "delayed heartbeats through a relay" ->
                    delayHeartbeats(
                            new Scenario(1, ClusterSpec.ofMachines(3), properties),
                            script.endsWith("console"),
                            script.endsWith("relay"));
                case "idle client resumes" -> {
                    Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(4), properties);
                    new IdleClients(scenario, 8).resumeBehindLostLink(() -> {});
                    scenario.finishAndCheck();
                }
                case "relocated device" -> relocateDevice(new Scenario(1, ClusterSpec.ofMachines(3), properties));
                case "blocked device" -> blockDevice(new Scenario(1, ClusterSpec.ofMachines(3), properties));
                case "history" -> readHistoryAfterMoveAndReboot(new Scenario(1, Scenario.createSpec(3), properties));
                case "old disk" -> restoreOldDisk(new Scenario(1, Scenario.createSpec(3), properties));
                case "commands precede messages" ->
                    interleaveCommandsWithMessages(new Scenario(
                            1,
                            ClusterSpec.ofMachines(3).withQueueLimits(BACKLOG_BYTES, BACKLOG_BYTES, 60),
                            properties));
                default -> throw new IllegalArgumentException("unknown script '" + script + "'");
            }
            return "";
        } catch (Violation violation) {
            return violation.getMessage();
        }
    }

    /** Snapshots and a collection precede the read. */
    private static void readHistoryAfterMoveAndReboot(Scenario scenario) {
        MailboxHistory mailbox = scenario.createMailbox(MAILBOX, scenario.getMachine(0), "check");
        scenario.cluster.await(scenario.operator.setRetention(Selector.of(MAILBOX), Retention.ofBytes(1 << 30)));
        SendStream stream = scenario.openStream(MAILBOX);
        sendRound(scenario, stream);
        sendUntilSnapshotsAreDurable(scenario, stream, mailbox.shardId);
        scenario.cluster.getMachines().forEach(SimulatedMachine::cutPower);
        scenario.cluster.startMachines();
        scenario.waitUntilSettled();
        scenario.moveMailbox(MAILBOX, scenario.getMachine(1));
        scenario.scheduler.runFor(30_000);
        scenario.checkHistory(mailbox);
    }

    /** A replica without a newer snapshot would rebuild the history from its log, and supply it to its peers. */
    private static void sendUntilSnapshotsAreDurable(Scenario scenario, SendStream stream, int shardId) {
        List<ObservedReplica> replicas = scenario.cluster.groupReplicasByShard().get(shardId);
        List<ObservedReplica> snapshotStarts = new ArrayList<>();
        scenario.cluster.addObserver(new ClusterObserver() {
            @Override
            public Consumer<List<Slice>> onSnapshotStarted(ObservedReplica replica) {
                snapshotStarts.add(replica);
                return null;
            }
        });
        // The start of a replica's second snapshot shows that its first is durable.
        for (int round = 0;
                replicas.stream().anyMatch(replica -> Collections.frequency(snapshotStarts, replica) < 2);
                round++) {
            assertThat(round)
                    .as("rounds until each replica of shard %d starts two snapshots", shardId)
                    .isLessThan(MAX_ROUND_COUNT);
            sendRound(scenario, stream);
        }
    }

    /** Lets the followers apply the round. One that lags installs a snapshot, which makes its peers flush their history. */
    private static void sendRound(Scenario scenario, SendStream stream) {
        scenario.sendMessages(stream, 100);
        scenario.waitUntilHandled(MAILBOX);
        scenario.scheduler.runFor(1000);
    }

    private static void runSeeds(Set<Property> properties) {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            new Simulation(seed, properties).run();
        }
    }

    /** Runs as many seeds as {@link #runSeeds}, of which only a tenth can fill a heap. */
    private static void runSmallHeapSeeds(Set<Property> properties) {
        LongStream.iterate(0, seed -> seed + 1)
                .mapToObj(seed -> new Simulation(seed, properties))
                .filter(Simulation::hasSmallHeap)
                .limit(SEED_COUNT)
                .forEach(Simulation::run);
    }

    /** An isolated leader proposes a chain of commits, another leader commits its own, and the first leads again. */
    private static void returnIsolatedLeader(Scenario scenario) {
        SimulatedCluster cluster = scenario.cluster;
        SimulatedMachine leader = scenario.getMachine(0);
        MailboxHistory mailbox = scenario.createMailbox(MAILBOX, leader, "check");
        SendStream stream = scenario.openStream(MAILBOX);
        scenario.waitUntilHandled(MAILBOX);
        cluster.getHandlers().setFaults(new EngineFaults(0, 1, 0, 200));
        cluster.getHandlers().setBehavior(_ -> cluster.getNetwork().isolateHost(leader.getHost()));
        for (int index = 0; index < 10; index++) {
            stream.sendMessage(20);
        }
        scenario.scheduler.runFor(200);
        cluster.getHandlers().setFaults(EngineFaults.NONE);
        cluster.getHandlers().setBehavior(HandlerBehavior.NO_EFFECTS);
        scenario.waitUntilHandled(MAILBOX);
        cluster.removeFaults();
        cluster.waitUntil("leadership returns", () -> mailbox.getGroup("check").countRuns(Handler.FAILOVER) == 2);
        scenario.finishAndCheck();
    }

    /** During a stream of messages, timers expire, a group detaches, a sender is fenced and the backlog fills. */
    private static void interleaveCommandsWithMessages(Scenario scenario) {
        SimulatedCluster cluster = scenario.cluster;
        scenario.createMailbox(MAILBOX, scenario.getMachine(0), "check", "leaving");
        // Entries overlap on a long link, so that messages follow each command before it applies.
        cluster.getNetwork().setLatencyNanos(15_000_000);
        cluster.getHandlers().setFaults(new EngineFaults(0, 1, 0, 200));
        SenderHistory sender = scenario.openSender("device");

        SendStream stream = sender.getStream(MAILBOX);
        cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message != null && message.sequence() <= TIMER_MESSAGE_COUNT) {
                run.emitEffect(new Effect.SetTimer("timeout", 10, false));
            }
        });
        // Some of these messages follow a tick that has not applied yet.
        for (int index = 0; index < TIMER_MESSAGE_COUNT; index++) {
            stream.sendMessage(20);
            scenario.scheduler.runFor(100 + 5 * index);
        }
        startBurst(scenario, stream, 20);
        startBurst(scenario, stream, 20);
        cluster.await(scenario.operator.detachGroup(Selector.of(MAILBOX), "leaving", false));
        startBurst(scenario, stream, BACKLOG_BYTES / 2);
        startBurst(scenario, stream, 20);
        scenario.sendMessages(scenario.openSender("device").getStream(MAILBOX), 1);
        scenario.scheduler.runFor(BURST_MESSAGE_COUNT * BURST_PERIOD_MS);
        scenario.finishAndCheck();
    }

    /** Starts sending once the previous burst is handled, so that the leader predicts again. */
    private static void startBurst(Scenario scenario, SendStream stream, int messageBytes) {
        scenario.scheduler.runFor(BURST_MESSAGE_COUNT * BURST_PERIOD_MS);
        scenario.waitUntilAnswered(stream);
        // A message after blocked time is not predicted, nor is one that overlaps it.
        stream.sendMessage(20);
        scenario.waitUntilAnswered(stream);
        scenario.waitUntilHandled(MAILBOX);
        for (int index = 0; index < BURST_MESSAGE_COUNT; index++) {
            scenario.scheduler.scheduleMicros(index * BURST_PERIOD_MS * 1000, () -> {
                if (stream.getFailure() == null) {
                    stream.sendMessage(messageBytes);
                }
            });
        }
    }

    /** A device with a watchdog flushes while the whole cluster is paused. */
    private static void blockDevice(Scenario scenario) {
        scenario.createMailbox(MAILBOX, scenario.getMachine(0), "check");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("silence", 1000, false));
            }
        });
        SendStream stream = scenario.openStream(MAILBOX);
        stream.sender.waits.isComplete = true;
        scenario.cluster.getMachines().forEach(SimulatedMachine::pause);
        scenario.scheduler.scheduleMs(3000, scenario.cluster::removeFaults);
        for (int count = 0; count < 3; count++) {
            scenario.sendMessages(stream, 1);
            scenario.scheduler.runFor(250);
        }
        scenario.waitUntilHandled(MAILBOX);
        scenario.finishAndCheck();
    }

    /** The batches of a device with a watchdog are lost for a while, during which it first works and then pauses. */
    private static void delayHeartbeats(Scenario scenario, boolean hasConsole, boolean hasRelay) {
        scenario.createMailbox(MAILBOX, scenario.getMachine(0), "check");
        String destination = hasRelay ? scenario.createMailbox("relay", scenario.getMachine(1), "relay").name : MAILBOX;
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message != null && !run.getInvocation().mailbox().equals(MAILBOX)) {
                scenario.history.emitMessage(run, MAILBOX, 0);
            } else if (message != null && !message.sender().equals("console")) {
                run.emitEffect(new Effect.SetTimer("silence", hasRelay ? 2000 : 500, false));
            }
        });
        if (hasConsole) {
            scenario.startTraffic(scenario.openSender("console").getStream(MAILBOX), 50_000);
        }
        SendStream stream = scenario.openSender(null).getStream(destination);
        for (int index = 0; index < 20; index++) {
            if (index == 5) {
                scenario.cluster
                        .getNetwork()
                        .addFilter(
                                (source, _, type, frame, _) -> scenario.scheduler.getNowMs() - stream.openedAtMs > 4000
                                        || source != stream.sender.client.endpoint()
                                        || type != FrameType.REQUEST
                                        || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Append));
            }
            stream.sendMessage(20);
            scenario.scheduler.runFor(index == 15 ? 1000 : 100);
        }
        scenario.scheduler.runFor(5000);
        scenario.finishAndCheck();
    }

    private static void relocateDevice(Scenario scenario) {
        scenario.createMailbox(MAILBOX, scenario.getMachine(0), "check");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.SetTimer("silence", 500, false));
            }
        });
        SenderHistory successor = scenario.openSender("successor");
        scenario.cluster.await(scenario.openStream(MAILBOX).handOver("successor"));
        long healMs = scenario.scheduler.getNowMs() + 3000;
        scenario.cluster
                .getNetwork()
                .addFilter((source, _, _, _, _) ->
                        source != successor.client.endpoint() || scenario.scheduler.getNowMs() > healMs);
        successor.getStream(MAILBOX).sendMessage(20);
        scenario.scheduler.runFor(10_000);
        scenario.finishAndCheck();
    }

    /** One of the two replicas that have a message forgets it, while the other is away. */
    private static void restoreOldDisk(Scenario scenario) {
        scenario.createMailbox(MAILBOX, scenario.getMachine(0), "check");
        Runnable rollback = scenario.getMachine(1).captureDiskImage();
        SendStream stream = scenario.openStream(MAILBOX);
        scenario.cluster.getNetwork().isolateHost(scenario.getMachine(2).getHost());
        scenario.sendMessages(stream, 1);
        scenario.sendMessages(stream, 1);
        scenario.getMachine(0).pause();
        rollback.run();
        scenario.getMachine(1).start();
        scenario.cluster.getNetwork().healPartitions();
        scenario.scheduler.runFor(10_000);
        scenario.finishAndCheck();
    }
}
