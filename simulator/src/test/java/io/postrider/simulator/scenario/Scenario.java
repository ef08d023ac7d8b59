package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.ShardSettings;
import io.postrider.core.directory.DirectoryCommand;
import io.postrider.core.state.Command;
import io.postrider.core.state.LogEntry;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.MessageHistory;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.check.RetentionChecker;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterObserver;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A running cluster with all checkers, and the steps from which scripted tests are built. */
public final class Scenario {
    /** The log entries of a move, in order. */
    static final List<String> MOVE_STEPS =
            List.of("Move", "ReserveMailbox", "ApplyChunk", "Depart", "ApplyLastChunk", "ChangeLocations", "Release");

    public final SimulatedCluster cluster;
    public final Scheduler scheduler;
    public final History history;
    public final ClusterClient operator;

    final CheckedCluster checked;
    private final Map<String, Runnable> tasksByStep = new HashMap<>();
    private final Map<Integer, Long> committedIndexes = new HashMap<>();
    private boolean trafficStopped;

    public Scenario(long seed, ClusterSpec spec) {
        this(seed, spec, EnumSet.allOf(Property.class));
    }

    public Scenario(long seed, ClusterSpec spec, Set<Property> properties) {
        scheduler = new Scheduler(seed + Long.getLong("seedOffset", 0));
        if (Boolean.getBoolean("trace")) {
            scheduler.setTraceOutput(System.out::println);
        }
        checked = CheckedCluster.create(scheduler, spec, properties);
        cluster = checked.cluster();
        history = checked.history();
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onEntryCommitted(ObservedReplica replica, long index, long term, Slice entry) {
                if (index > committedIndexes.getOrDefault(replica.getShardId(), 0L)) {
                    committedIndexes.put(replica.getShardId(), index);
                    listSteps(replica.getShardId(), entry).stream()
                            .map(tasksByStep::remove)
                            .filter(Objects::nonNull)
                            .forEach(Runnable::run);
                }
            }
        });
        cluster.startMachines();
        operator = cluster.addClient(Role.OPERATOR).operations();
        waitUntilSettled();
    }

    /** Returns a spec whose chunks are so small that a briefcase of 1 KiB is copied in advance. */
    public static ClusterSpec createSpec(int machineCount) {
        ShardSettings defaults = ShardSettings.DEFAULT;
        return ClusterSpec.ofMachines(machineCount)
                .withShardSettings(new ShardSettings(
                        defaults.commitAgeMs(),
                        defaults.commitEventCount(),
                        512,
                        defaults.sweepPeriodMs(),
                        0,
                        defaults.checkpointBytes()));
    }

    private static List<String> listSteps(int shardId, Slice entry) {
        if (ShardIds.isDataShard(shardId)) {
            return LogEntry.CODEC.decode(entry).commands().stream()
                    .map(Scenario::getStepName)
                    .toList();
        }
        return shardId == ShardIds.CATALOG
                ? List.of()
                : List.of(DirectoryCommand.CODEC.decode(entry).getClass().getSimpleName());
    }

    private static String getStepName(Command command) {
        return switch (command) {
            case Command.ApplyOperation apply ->
                apply.group().operation().getClass().getSimpleName();
            case Command.ApplyChunk apply when apply.chunk().last() -> "ApplyLastChunk";
            default -> command.getClass().getSimpleName();
        };
    }

    /** Runs {@code task} once, when the next entry with {@code step} is committed and before any replica applies it. */
    public CompletableFuture<Void> runAtStep(String step, Runnable task) {
        CompletableFuture<Void> reached = new CompletableFuture<>();
        tasksByStep.put(step, () -> {
            task.run();
            reached.complete(null);
        });
        return reached;
    }

    public void waitUntilSettled() {
        cluster.waitUntilNoProblem(() -> cluster.findReplicationGap() == null
                        && cluster.await(operator.getStatus()).settled()
                ? null
                : Map.entry(Property.LIVENESS, "the cluster has not settled: " + cluster.findReplicationGap()));
    }

    public SimulatedMachine getMachine(int index) {
        return cluster.getMachines().get(index);
    }

    public SimulatedMachine getLeaderMachine(int shardId) {
        return cluster.findLeader(shardId).getNode().getMachine();
    }

    public CompletableFuture<Void> startCreation(String name, SimulatedMachine machine, String... groupNames) {
        List<GroupSpec> groups = Arrays.stream(groupNames)
                .map(group -> HandlerRuntime.defineGroup(group, "version 1"))
                .toList();
        return operator.createMailbox(new MailboxSpec(name, Target.ofMachine(machine.getName()), groups, null));
    }

    public MailboxHistory createMailbox(String name, SimulatedMachine machine, String... groupNames) {
        cluster.await(startCreation(name, machine, groupNames));
        waitUntilHandled(name);
        return history.findMailbox(name);
    }

    public CompletableFuture<Map<String, OperationResult.Located>> startMove(String name, SimulatedMachine machine) {
        return operator.moveMailbox(Selector.of(name), Target.ofMachine(machine.getName()));
    }

    public void moveMailbox(String name, SimulatedMachine machine) {
        cluster.await(startMove(name, machine));
    }

    public void waitUntilHandled(String name) {
        cluster.await(operator.waitUntilHandled(Selector.of(name), new WaitOptions(false, false, true)));
    }

    /** Waits until {@code call} fails, and requires {@code code} and a message that contains {@code text}. */
    public PostriderException assertFailure(CompletableFuture<?> call, ErrorCode code, String text) {
        cluster.waitUntil("the call ends", call::isDone);
        PostriderException exception = (PostriderException) call.exceptionNow();
        assertThat(exception).hasMessageContaining(text);
        assertThat(exception.getCode()).isEqualTo(code);
        return exception;
    }

    /** Opens a sender on a new device. It is unnamed if {@code name} is null. */
    public SenderHistory openSender(String name) {
        SenderHistory sender = history.openSender(cluster.addClient(Role.DEVICE), name);
        cluster.waitUntil("the sender is open", sender::isOpen);
        return sender;
    }

    /** Returns the stream of a new device, which has cached the mailbox's location by sending one message. */
    public SendStream openStream(String mailbox) {
        SendStream stream = openSender(null).getStream(mailbox);
        sendMessages(stream, 1);
        return stream;
    }

    /** Sends {@code count} messages and waits for their answers. */
    public void sendMessages(SendStream stream, int count) {
        for (int index = 0; index < count; index++) {
            stream.sendMessage(20);
        }
        waitUntilAnswered(stream);
    }

    /** The device is blocked meanwhile, as in a flush. */
    public void waitUntilAnswered(SendStream stream) {
        stream.startFlush();
        cluster.waitUntil(stream + " has its answers", () -> stream.getUnansweredCount() == 0);
    }

    /** Sends without waiting for answers, until the stream fails or {@link #stopTraffic} is called. */
    public void startTraffic(SendStream stream, long periodMicros) {
        if (!trafficStopped && stream.getFailure() == null) {
            stream.sendMessage(20);
            scheduler.scheduleMicros(periodMicros, () -> startTraffic(stream, periodMicros));
        }
    }

    public void stopTraffic() {
        trafficStopped = true;
    }

    /** Counts the runs of messages that a shard refused for {@code reason}. */
    public long countRefusals(DataResponse.Reason reason) {
        return cluster.getCoverage().getCount("refusal " + reason);
    }

    /** Reads the whole history of {@code mailbox}, and compares it with what was accepted. */
    public void checkHistory(MailboxHistory mailbox) {
        MessageHistory result = cluster.await(operator.readMessages(mailbox.name, HistoryQuery.ALL));
        RetentionChecker.checkRead(checked, mailbox, Set.copyOf(history.messages), HistoryQuery.ALL, result, true);
    }

    /** Ends the traffic and the faults, and waits until every checker is satisfied. */
    public void finishAndCheck() {
        stopTraffic();
        cluster.removeFaults();
        checked.waitUntilFinished(() -> null);
    }
}
