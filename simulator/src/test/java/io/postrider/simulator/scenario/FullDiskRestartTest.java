package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.server.node.config.NodeSettings;
import io.postrider.simulator.environment.SimulatedDisk;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FullDiskRestartTest {
    @Test
    @ExpectedToFail(value = "K30", withExceptions = AssertionError.class)
    void shardElectsALeaderAfterFourRestartsWithNoFreeByte() {
        shardElectsALeaderAfterRestartsWithNoFreeByte(4);
    }

    @Test
    void readerGetsEarlierMessagesAfterARestartWhileNoEntryCanBeStored() {
        Scenario scenario = new Scenario(1, Scenario.createSpec(3));
        scenario.createMailbox("rig", scenario.getMachine(0));
        Subscription reader = scenario.cluster.await(scenario.operator.openSubscription("rig", "reader"));
        scenario.sendMessages(scenario.openStream("rig"), 3);
        scenario.cluster.getMachines().forEach(SimulatedMachine::kill);
        scenario.cluster.startMachines();
        scenario.scheduler.runFor(20_000);
        scenario.cluster.await(scenario.operator.describeMailbox("rig"));
        scenario.cluster.getMachines().forEach(machine -> machine.getDisks().forEach(SimulatedDisk::refuseAllWrites));

        CompletableFuture<List<Message>> messages = reader.poll(60_000);
        scenario.scheduler.runFor(300);

        assertThat(messages.getNow(List.of())).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void shardElectsALeaderAfterRestartsWithNoFreeByte(int restartCount) {
        Scenario scenario = new Scenario(1, new ClusterSpec(3, 1, 1, 3, Limits.DEFAULT, NodeSettings.DEFAULT, 1 << 14));
        int shardId = scenario.createMailbox("rig", scenario.getMachine(0), "check").shardId;
        SendStream stream = scenario.openStream("rig");
        for (int index = 0; index < restartCount; index++) {
            for (SimulatedMachine machine : scenario.cluster.getMachines()) {
                machine.kill();
                machine.getDisks().forEach(disk -> disk.limitFreeBytes(0));
            }
            scenario.cluster.startMachines();
            assertThat(scenario.scheduler.runUntil(() -> scenario.cluster.findLeader(shardId) != null, 5000))
                    .isTrue();
        }

        stream.sendMessage(20);
        scenario.scheduler.runFor(5000);

        assertThat(stream.getStallReason().code()).isEqualTo(ErrorCode.DISK_FULL);
        scenario.finishAndCheck();
    }
}
