package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.value.Values;
import io.postrider.routing.sending.SendChannel;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A forced recovery during which a shard has no running replica. */
class IncompleteRecoveryTest extends RecoveryTestBase {
    @Test
    void mailboxHasOneOwnerAfterItsShardReturns() {
        List<SimulatedMachine> stoppedMachines =
                recoverSourceWithout(destinationShardId, () -> moveMailbox(destinationShardId));

        stoppedMachines.forEach(SimulatedMachine::start);
        fixture.runFor(15_000);

        assertThat(countMailboxes()).isEqualTo(1);
    }

    @Test
    void staleCopyAcceptsNoMessageWhileOtherMailboxesServe() {
        createMailbox(OTHER_NAME, sourceShardId);
        CompletableFuture<Void> saved = new CompletableFuture<>();
        SendChannel channel = openChannel(2, saved);
        channel.send(Values.encode(1));
        ClusterClient otherClient = fixture.cluster.addClient(Role.OPERATOR).operations();
        List<SimulatedMachine> stoppedMachines = recoverSourceWithout(destinationShardId, () -> {
            fixture.await(otherClient.moveMailbox(Selector.of(NAME), getTarget(destinationShardId)));
            // The directory learns the location after the arrival.
            fixture.runFor(1000);
        });

        channel.send(Values.encode(2));
        fixture.runFor(10_000);

        assertThat(saved).isNotDone();
        assertThat(fixture.describeMailbox(OTHER_NAME).location().shardId()).isEqualTo(sourceShardId);
        assertThat(fixture.getStatus().reasons().toString()).contains("suspended copies of mailboxes", "'box'");
        stoppedMachines.forEach(SimulatedMachine::start);
        fixture.await(saved);
        fixture.runFor(15_000);
        assertThat(channel.getShardId()).isEqualTo(destinationShardId);
        assertThat(fixture.getStatus().reasons().toString()).doesNotContain("suspended copies");
        fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS));
        fixture.waitUntilSettled();
    }

    @Test
    void mailboxResumesWhenItsDirectoryShardReturns() {
        Subscription reader = fixture.await(fixture.getOperator().openSubscription(NAME, "reader"));
        sendMessages(3);
        List<SimulatedMachine> stoppedMachines = recoverSourceWithout(DIRECTORY_SHARD_ID, () -> {});
        assertThat(countMailboxes()).isZero();

        // The new replicas receive the suspended copy in a snapshot.
        fixture.runFor(40_000);
        getLeaderMachine(sourceShardId).destroy();
        stoppedMachines.forEach(SimulatedMachine::start);
        fixture.runFor(15_000);
        fixture.await(fixture.getOperator().recover(RecoveryMode.TRUST_DISKS));
        sendMessages(2);

        List<Message> messages = new ArrayList<>(fixture.await(reader.poll(60_000)));
        messages.addAll(fixture.await(reader.poll(1000)));
        assertThat(messages).hasSize(5);
        fixture.await(fixture.getOperator().waitUntilHandled(Selector.of(NAME)));
    }

    @Test
    void mailboxResumesIfTheCatalogMissedTheRecovery() {
        fixture.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                        || !(RequestFrame.CODEC.decode(frame).request()
                                instanceof ClusterRequest.RecordReconciliation));
        List<SimulatedMachine> stoppedMachines = recoverSourceWithout(DIRECTORY_SHARD_ID, () -> {});
        assertThat(countMailboxes()).isZero();

        stoppedMachines.forEach(SimulatedMachine::start);
        fixture.runFor(30_000);

        assertThat(countMailboxes()).isOne();
    }

    @Test
    void messageOfAStaleCopySurvivesTheDeletionOfTheListedCopyAndASecondRecovery() {
        AtomicBoolean dropsLocations = new AtomicBoolean(true);
        fixture.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> !(dropsLocations.get()
                        && type == FrameType.REQUEST
                        && RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest.UpdateLocations));
        ClusterClient otherClient = fixture.cluster.addClient(Role.OPERATOR).operations();
        Subscription reader = fixture.await(fixture.getOperator().openSubscription(NAME, "reader"));
        List<SimulatedMachine> stoppedMachines = recoverSourceWithout(destinationShardId, () -> {
            var _ = otherClient.moveMailbox(Selector.of(NAME), getTarget(destinationShardId));
            fixture.runFor(2000);
        });
        dropsLocations.set(false);
        sendMessages(1);
        fixture.runFor(40_000);
        // The catalog reconciles the returning shard, and may share machines with the source, so those stop afterwards.
        SimulatedNetwork.FrameFilter dropComparisons = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.CompareCopies);
        fixture.cluster.getNetwork().addFilter(dropComparisons);
        stoppedMachines.forEach(SimulatedMachine::start);
        fixture.runFor(30_000);
        assertThat(countMailboxes()).isEqualTo(2);
        stopSourceQuorum();
        fixture.cluster.getNetwork().removeFilter(dropComparisons);
        assertThat(getShardId()).isEqualTo(destinationShardId);
        fixture.await(fixture.cluster.addClient(Role.OPERATOR).operations().deleteMailbox(Selector.of(NAME), true));
        assertThat(fixture.cluster.findLeader(sourceShardId)).isNull();

        fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS));

        assertThat(listNames()).containsExactly(NAME);
        assertThat(fixture.await(reader.poll(60_000))).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "N152", withExceptions = AssertionError.class)
    void mailboxHasOneOwnerIfTheCatalogWasDownAndTheDirectoryLacksTheMove() {
        SimulatedNetwork.FrameFilter dropLocations = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest.UpdateLocations);
        fixture.cluster.getNetwork().addFilter(dropLocations);
        ClusterClient otherClient = fixture.cluster.addClient(Role.OPERATOR).operations();
        List<SimulatedMachine> catalogMachines = fixture.listReplicaMachines(ShardIds.CATALOG);
        List<SimulatedMachine> stoppedMachines = recoverSourceWithout(destinationShardId, () -> {
            var _ = otherClient.moveMailbox(Selector.of(NAME), getTarget(destinationShardId));
            fixture.runFor(2000);
            // Only the catalog records which shards missed the recovery.
            catalogMachines.forEach(SimulatedMachine::kill);
        });
        fixture.cluster.getNetwork().removeFilter(dropLocations);

        Stream.concat(catalogMachines.stream(), stoppedMachines.stream())
                .distinct()
                .forEach(SimulatedMachine::start);
        fixture.runFor(60_000);

        assertThat(countMailboxes()).isOne();
    }

    /** Kills the source shard's machines and restarts one, such that the directory and the destination keep a quorum. */
    private void stopSourceQuorum() {
        List<SimulatedMachine> sourceMachines = fixture.listReplicaMachines(sourceShardId);
        SimulatedMachine survivor = sourceMachines.stream()
                .filter(candidate -> IntStream.of(DIRECTORY_SHARD_ID, destinationShardId)
                        .allMatch(shardId -> fixture.listReplicaMachines(shardId).stream()
                                        .filter(machine -> machine != candidate && sourceMachines.contains(machine))
                                        .count()
                                <= 1))
                .findFirst()
                .orElseThrow();
        sourceMachines.forEach(SimulatedMachine::kill);
        survivor.start();
    }

    /** Loses {@code changes} on the source shard, and returns the machines of {@code stoppedShardId}, which are down. */
    private List<SimulatedMachine> recoverSourceWithout(int stoppedShardId, Runnable changes) {
        fixture.runFor(1000);
        SimulatedMachine staleMachine = getStaleMachine(sourceShardId);
        List<SimulatedMachine> lostMachines = listLostMachines(sourceShardId);
        List<SimulatedMachine> stoppedMachines = fixture.listReplicaMachines(stoppedShardId);
        staleMachine.kill();
        changes.run();
        lostMachines.forEach(SimulatedMachine::destroy);
        stoppedMachines.forEach(SimulatedMachine::kill);
        staleMachine.start();
        fixture.await(
                fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS).exceptionally(_ -> List.of()));
        return stoppedMachines;
    }
}
