package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.value.Values;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.sending.SendChannel;
import io.postrider.routing.sending.SenderSession;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster with a mailbox, in which two data shards and a directory shard can lose entries independently. */
abstract class RecoveryTestBase {
    static final String NAME = "box";
    static final int DIRECTORY_SHARD_ID = ShardIds.getDirectoryShard(NAME);
    static final String OTHER_NAME = IntStream.range(0, 1000)
            .mapToObj(index -> "other/" + index)
            .filter(name -> ShardIds.getDirectoryShard(name) == DIRECTORY_SHARD_ID)
            .findFirst()
            .orElseThrow();

    final ClusterFixture fixture = new ClusterFixture(1, 1, 1);
    final int sourceShardId;
    final int destinationShardId;

    RecoveryTestBase() {
        fixture.setSeeds(fixture.addSite("site-0", 20).subList(0, 3));
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
        // The tests must stop their machines before leaders repair shards, which starts 30 s after a process.
        fixture.assertNoStaleReplicasAfter(10_000);
        sourceShardId = listIndependentShards(DIRECTORY_SHARD_ID).stream()
                .filter(shardId -> retainsMetadataShards(shardId, DIRECTORY_SHARD_ID))
                .filter(shardId -> findDestinationShard(shardId).isPresent())
                .findFirst()
                .orElseThrow();
        destinationShardId = findDestinationShard(sourceShardId).orElseThrow();
        createMailbox(NAME, sourceShardId);
    }

    /** Completes {@code saved} when the sequence {@code count} is acknowledged. */
    SendChannel openChannel(int count, CompletableFuture<Void> saved) {
        return SenderSession.createUnnamed(fixture.getClient().router().getSendContext(), "")
                .openChannel(NAME, new ClusterAccess.ChannelListener() {
                    @Override
                    public void onAcknowledged(long sequence) {
                        if (sequence == count) {
                            saved.complete(null);
                        }
                    }

                    @Override
                    public void onFailed(Failure failure, boolean inDoubt) {
                        throw new AssertionError(failure);
                    }
                });
    }

    void sendMessages(int count) {
        CompletableFuture<Void> saved = new CompletableFuture<>();
        SendChannel channel = openChannel(count, saved);
        IntStream.range(0, count).forEach(index -> channel.send(Values.encode(index)));
        fixture.await(saved);
    }

    List<String> listNames() {
        return fixture.await(fixture.getOperator().listNames("*", 16));
    }

    void deleteMailbox(String name) {
        fixture.await(fixture.getOperator().deleteMailbox(Selector.of(name), true));
    }

    /** Recovers each shard from a follower that was down during {@code changes}. */
    void loseChanges(Runnable changes, int... shardIds) {
        fixture.runFor(1000);
        List<SimulatedMachine> staleMachines =
                IntStream.of(shardIds).mapToObj(this::getStaleMachine).toList();
        List<SimulatedMachine> lostMachines = listLostMachines(shardIds);
        staleMachines.forEach(SimulatedMachine::kill);
        changes.run();
        fixture.runFor(1000);
        lostMachines.forEach(SimulatedMachine::destroy);
        staleMachines.forEach(SimulatedMachine::start);
        assertThat(fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS)))
                .containsAll(IntStream.of(shardIds).boxed().toList());
        assertThat(fixture.getStatus().degradedShards()).allMatch(shard -> shard.hasLeader(), "has a leader");
    }

    Response callCatalog(ClusterRequest request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        fixture.getClient().router().callUntilAvailable(ShardIds.CATALOG, request, response::complete);
        return fixture.await(response);
    }

    /** Returns a data shard that shares no machine with {@code otherId}, and whose recovery with it loses no whole shard. */
    int findIndependentShard(int otherId) {
        return listIndependentShards(otherId).getFirst();
    }

    private List<Integer> listIndependentShards(int otherId) {
        return fixture.cluster.groupReplicasByShard().keySet().stream()
                .filter(ShardIds::isDataShard)
                .filter(candidateId -> IntStream.of(DIRECTORY_SHARD_ID, otherId)
                        .allMatch(shardId -> Collections.disjoint(
                                fixture.listReplicaMachines(shardId), fixture.listReplicaMachines(candidateId))))
                .filter(candidateId -> retainsEveryShard(candidateId, otherId))
                .toList();
    }

    private boolean retainsEveryShard(int... lostIds) {
        return fixture.cluster.groupReplicasByShard().keySet().stream()
                .map(fixture::listReplicaMachines)
                .noneMatch(listLostMachines(lostIds)::containsAll);
    }

    private Optional<Integer> findDestinationShard(int sourceId) {
        return listIndependentShards(sourceId).stream()
                .filter(shardId -> retainsMetadataShards(sourceId, shardId))
                .filter(shardId -> retainsEveryShard(DIRECTORY_SHARD_ID, sourceId, shardId))
                .findFirst();
    }

    /** Only the catalog and all directory shards together reconcile {@code stoppedId} when it returns after the recovery of {@code lostId}. */
    private boolean retainsMetadataShards(int lostId, int stoppedId) {
        List<SimulatedMachine> downMachines = Stream.concat(
                        listLostMachines(lostId).stream(), fixture.listReplicaMachines(stoppedId).stream())
                .toList();
        return IntStream.range(ShardIds.CATALOG, ShardIds.FIRST_DATA_SHARD)
                .filter(shardId -> shardId != stoppedId)
                .mapToObj(fixture::listReplicaMachines)
                .noneMatch(downMachines::containsAll);
    }

    SimulatedMachine getStaleMachine(int shardId) {
        return fixture.listReplicaMachines(shardId).stream()
                .filter(machine -> machine != getLeaderMachine(shardId))
                .findFirst()
                .orElseThrow();
    }

    List<SimulatedMachine> listLostMachines(int... shardIds) {
        return IntStream.of(shardIds)
                .boxed()
                .flatMap(shardId -> fixture.listReplicaMachines(shardId).stream()
                        .filter(machine -> machine != getStaleMachine(shardId)))
                .toList();
    }

    void createMailbox(String name, int shardId) {
        fixture.await(fixture.getOperator()
                .createMailbox(new MailboxSpec(
                        name, getTarget(shardId), List.of(HandlerRuntime.defineGroup("check", "version 1")), null)));
    }

    void moveMailbox(int shardId) {
        fixture.await(fixture.getOperator().moveMailbox(Selector.of(NAME), getTarget(shardId)));
    }

    /** A new client has no cached location. */
    int getShardId() {
        ClusterClient client = fixture.cluster.addClient(Role.OPERATOR).operations();
        return fixture.await(client.describeMailbox(NAME))
                .orElseThrow()
                .description()
                .location()
                .shardId();
    }

    long countMailboxes() {
        return fixture.getStatus().reports().stream()
                .mapToLong(ShardReport::mailboxCount)
                .sum();
    }

    Target getTarget(int shardId) {
        return Target.ofMachine(getLeaderMachine(shardId).getName());
    }

    SimulatedMachine getLeaderMachine(int shardId) {
        return fixture.cluster.findLeader(shardId).getNode().getMachine();
    }
}
