package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What clients obtained between a backup and its restore. */
class BackupRestoreTest {
    private final ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
    private final List<Runnable> backups;

    BackupRestoreTest() {
        fixture.runFor(2000);
        fixture.cluster.getMachines().forEach(SimulatedMachine::kill);
        backups = fixture.cluster.getMachines().stream()
                .map(SimulatedMachine::captureDiskImage)
                .toList();
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
    }

    @Test
    void tokenThatTheBackupLacksCanBeRevoked() {
        DeviceToken token = new DeviceToken(7, "gateway", List.of("*"), List.of(), 0);
        callShard(ShardIds.CATALOG, new ClusterRequest.AddTokens(List.of(token)));
        restoreBackup();

        callShard(ShardIds.CATALOG, new ClusterRequest.RevokeTokens(List.of(token.id())));

        assertThat(fixture.cluster.getNodes())
                .allSatisfy(node -> assertThat(node.getRuntime().checkRevocation(new Principal(Role.DEVICE, token)))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHORIZED));
    }

    private void restoreBackup() {
        fixture.runFor(10_000);
        backups.forEach(Runnable::run);
        fixture.cluster.startMachines();
        fixture.waitUntilSettled();
    }

    private Response callShard(int shardId, Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        fixture.getClient().router().callUntilAvailable(shardId, request, response::complete);
        return fixture.await(response);
    }
}
