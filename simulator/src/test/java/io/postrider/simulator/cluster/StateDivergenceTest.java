package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.catalog.CatalogCommand;
import io.postrider.core.directory.DirectoryCommand;
import io.postrider.core.shard.lifecycle.apply.Sweeper;
import io.postrider.core.state.Command;
import io.postrider.core.state.LogEntry;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DirectoryRequest.NamedLocation;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.value.Values;
import io.postrider.routing.sending.SenderSession;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One replica's state differs although the logs are equal. */
class StateDivergenceTest {
    private static final String MAILBOX = "machine-0";
    private static final int DETECTION_MS = 240_000;

    private final ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
    private MailboxLocation location;

    @BeforeEach
    void createMailbox() {
        fixture.createMailboxes(List.of(fixture.getMachine(0)));
        fixture.runFor(1000);
        location = fixture.describeMailbox(MAILBOX).location();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void dataShardStopsAndRecoversTheStateOfTheMajority(int machineIndex) {
        corruptMailbox(machineIndex);

        assertStopAndRecovery(location.shardId());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void directoryStopsAndRecoversTheStateOfTheMajority(int machineIndex) {
        int shardId = ShardIds.getDirectoryShard(MAILBOX);
        MailboxLocation wrong = new MailboxLocation(location.mailboxId(), location.shardId(), location.epoch() + 1);
        findReplica(shardId, machineIndex)
                .corruptState(DirectoryCommand.CODEC.encode(new DirectoryCommand.ChangeLocations(
                        List.of(new NamedLocation(MAILBOX, wrong)), List.of(), List.of())));

        assertStopAndRecovery(shardId);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void catalogStopsAndRecoversTheStateOfTheMajority(int machineIndex) {
        findReplica(ShardIds.CATALOG, machineIndex)
                .corruptState(CatalogCommand.CODEC.encode(new CatalogCommand.ApplyRequests(
                        List.of(new ClusterRequest.RevokeTokens(List.of(DeviceToken.SHARED.id()))))));

        assertStopAndRecovery(ShardIds.CATALOG);
    }

    @Test
    void recoveryRefusesToChooseBetweenTwoStatesAlsoAfterARestart() {
        corruptMailbox(0);
        assertStop(location.shardId());
        fixture.cluster.getMachines().forEach(SimulatedMachine::kill);
        fixture.getMachine(0).start();
        fixture.getMachine(1).start();
        fixture.runFor(10_000);

        assertThat(recoverShards()).doesNotContain(location.shardId());

        fixture.getMachine(2).start();
        fixture.runFor(10_000);
        assertThat(recoverShards()).contains(location.shardId());
    }

    /** The step skips buckets, so an idle shard's entry of 16 sweeps has other buckets twice. */
    @Test
    void clockStepDoesNotStopAnIdleShard() {
        fixture.runFor(70_000);
        SenderSession sender =
                SenderSession.createUnnamed(fixture.getClient().router().getSendContext(), "");
        for (int index = 0; index < 4 * Sweeper.BUCKET_COUNT; index++) {
            String name = "idle-" + index;
            fixture.await(fixture.getOperator().createMailbox(name, Target.ofMachine(MAILBOX)));
            sender.openChannel(name, ClusterFixture.createListener(_ -> {})).send(Values.encode("reading"));
        }
        fixture.runFor(1000);
        // The second sweep removes a closed channel, so it has another hash than the first.
        sender.close(() -> {});
        fixture.runFor(10_000);
        fixture.getMachine(0).getHost().setWallClockOffsetMs(5000);

        fixture.runFor(DETECTION_MS);

        assertThat(fixture.cluster.groupReplicasByShard().values().stream().flatMap(List::stream))
                .allSatisfy(
                        replica -> assertThat(replica.getReplica().getStatus().waitReason())
                                .isNull());
    }

    @Test
    @ExpectedToFail(value = "K21", withExceptions = AssertionError.class)
    void corruptLeaderGivesNoWrongAnswer() {
        corruptMailbox(0);
        var answer = fixture.getOperator().describeMailbox(MAILBOX);
        fixture.runFor(5000);
        if (answer.state() == Future.State.SUCCESS) {
            assertThat(answer.join().orElseThrow().description().location()).isEqualTo(location);
        }
    }

    private void corruptMailbox(int machineIndex) {
        Command change = new Command.RaiseEpoch(location.mailboxId(), location.epoch(), location.epoch() + 1);
        findReplica(location.shardId(), machineIndex)
                .corruptState(LogEntry.CODEC.encode(new LogEntry(0, 0, List.of(change), false, 0, 0)));
    }

    private void assertStop(int shardId) {
        fixture.runFor(DETECTION_MS);
        assertThat(listReplicas(shardId))
                .allSatisfy(
                        replica -> assertThat(replica.getReplica().getStatus().waitReason())
                                .contains("different histories"));
    }

    private void assertStopAndRecovery(int shardId) {
        assertStop(shardId);

        assertThat(recoverShards()).containsExactly(shardId);

        fixture.runFor(DETECTION_MS);
        fixture.assertThreeReplicasPerShard();
        assertThat(fixture.describeMailbox(MAILBOX).location()).isEqualTo(location);
        fixture.assertMessagesRetained();
    }

    private List<Integer> recoverShards() {
        return fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS));
    }

    private List<ObservedReplica> listReplicas(int shardId) {
        return fixture.cluster.groupReplicasByShard().get(shardId);
    }

    private ObservedReplica findReplica(int shardId, int machineIndex) {
        return listReplicas(shardId).stream()
                .filter(replica -> replica.getNode().getMachine().equals(fixture.getMachine(machineIndex)))
                .findFirst()
                .orElseThrow();
    }
}
