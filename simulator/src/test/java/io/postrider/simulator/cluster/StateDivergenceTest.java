package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.state.Command;
import io.postrider.core.state.LogEntry;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.simulator.harness.ObservedReplica;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateDivergenceTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shardStopsUntilARecoveryIfOneStateDiffersDespiteEqualLogs(boolean isLeader) {
        ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
        fixture.createMailboxes(List.of(fixture.getMachine(0)));
        fixture.runFor(1000);
        MailboxLocation location = fixture.describeMailbox("machine-0").location();
        List<ObservedReplica> replicas = fixture.cluster.groupReplicasByShard().get(location.shardId());
        Command change = new Command.RaiseEpoch(location.mailboxId(), location.epoch(), location.epoch() + 1);

        replicas.stream()
                .filter(replica -> (replica.getLeaderTerm() != 0) == isLeader)
                .findFirst()
                .orElseThrow()
                .corruptState(LogEntry.CODEC.encode(new LogEntry(0, 0, List.of(change), false, 0)));
        fixture.runFor(240_000);

        assertThat(replicas)
                .allSatisfy(
                        replica -> assertThat(replica.getReplica().getStatus().waitReason())
                                .contains("different histories"));
        fixture.await(fixture.getOperator().recover(RecoveryMode.ACCEPT_DATA_LOSS));
        fixture.runFor(240_000);
        fixture.assertMessagesRetained();
    }
}
