package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.mailbox.Group;
import io.postrider.core.state.Command;
import io.postrider.core.state.LogEntry;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica that has applied entries of an earlier format becomes the leader, and runs handlers before the migration applies. */
class EarlierFormatTest {
    /** A shard ignores an id below those that it has installed. */
    private static final long MAILBOX_ID = 1L << 60;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3), Set.of());
    private final MailboxHistory neighbor = scenario.createMailbox("neighbor", scenario.getMachine(0), "check");
    private final List<Command> commands = new ArrayList<>();

    @BeforeEach
    void installMailbox() {
        var installation =
                new DataRequest.Installation(List.of(new DataRequest.NamedId("old", MAILBOX_ID)), List.of(), null);
        commands.add(new Command.InstallMailboxes(new DataRequest.Install(1, List.of(installation))));
        addOperation(new Operation.OpenChannel(new SenderIdentity(SenderIdentity.Kind.NAMED, "device", 1, "")));
        attachGroup(1, 0);
    }

    @Test
    void groupOfFormat1HandlesItsBacklog() {
        appendMessages(1, 30);

        assertThat(listHandledSequences(1)).hasSize(30);
    }

    @Test
    void groupOfFormat2ThatStartsAtReleasedEventsHandlesOnlyLaterMessages() {
        addOperation(new Operation.OpenSubscription("reader", false, "device", ""));
        appendMessages(1, 1);
        addOperation(new Operation.DetachGroup("check", false, true));
        appendMessages(2, 5);
        addOperation(new Operation.Acknowledge("reader", 5, "device"));
        for (int version = 1; version <= Group.MAX_ATTEMPTS; version++) {
            commands.add(new Command.FailRun(new Command.RunId(MAILBOX_ID, 1, 1, version), "failed", "", null, false));
        }
        addOperation(new Operation.ResumeGroup("check", false));
        addCommit(1, 1 + Group.MAX_ATTEMPTS + (2L << 24), Handler.MESSAGE, 6);
        addOperation(new Operation.DetachGroup("check", true, true));
        attachGroup(2, 1);
        appendMessages(7, 2);

        assertThat(listHandledSequences(2)).containsExactly(7L, 8L);
    }

    private Set<Long> listHandledSequences(int formatVersion) {
        Set<Long> sequences = new LinkedHashSet<>();
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                // The first task must still be running when the migration applies.
                run.setDurationMs(20);
                sequences.add(run.getInvocation().message().sequence());
            }
        });
        SimulatedMachine leader = scenario.getLeaderMachine(neighbor.shardId);
        scenario.cluster.await(scenario.operator.detachGroup(Selector.of(neighbor.name), "check", false));
        scenario.scheduler.runFor(1000);
        leader.kill();
        scenario.cluster.getNetwork().setLatencyNanos(5 * Scheduler.NANOS_PER_MS);
        for (ObservedReplica replica : scenario.cluster.groupReplicasByShard().get(neighbor.shardId)) {
            replica.corruptState(LogEntry.CODEC.encode(new LogEntry(0, 1, commands, false, formatVersion - 1L, 0)));
        }
        CompletableFuture<Void> commit = scenario.runAtStep("Commit", () -> {});
        scenario.scheduler.runFor(4000);
        assertThat(commit).isDone();
        return sequences;
    }

    private void attachGroup(int groupId, long startOffset) {
        addOperation(new Operation.AttachGroups(List.of(HandlerRuntime.defineGroup(
                "check", "version 1", 1 << Handler.MESSAGE.ordinal(), GroupSpec.ErrorPolicy.SUSPEND))));
        addCommit(groupId, 0, Handler.ATTACH, startOffset);
    }

    private void addCommit(int groupId, long version, Handler handler, long nextOffset) {
        commands.add(new Command.Commit(
                new Command.RunId(MAILBOX_ID, 1, groupId, version),
                handler,
                nextOffset,
                neighbor.state.groups[0].briefcase.read(),
                List.of(),
                List.of(),
                false));
    }

    private void appendMessages(long firstSequence, int count) {
        ByteWriter run = new ByteWriter();
        run.writeLong(MAILBOX_ID);
        run.writeLong(firstSequence);
        run.writeInt(1);
        run.writeInt(count);
        for (int index = 0; index < count; index++) {
            run.writeInt(Long.BYTES);
            run.writeLong(0);
        }
        commands.add(new Command.AppendRuns(run.toSlice()));
    }

    private void addOperation(Operation operation) {
        var item = new DataRequest.Item(MAILBOX_ID, new RequestId(1, commands.size()), 0);
        commands.add(new Command.ApplyOperation(new DataRequest.OperationGroup(operation, List.of(item))));
    }
}
