package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Handler;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.harness.SimulatedNode;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** At most one copy of a data directory acts as its node, and only with current data. The checkers run throughout. */
class CopiedDirectoryTest {
    private static final String MAILBOX = "rig";

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedMachine leader = scenario.getMachine(0);
    private final SimulatedMachine follower = scenario.getMachine(1);
    private final SimulatedMachine laggingMachine = scenario.getMachine(2);
    private final MailboxHistory mailbox = scenario.createMailbox(MAILBOX, leader, "check");
    private final SendStream stream = scenario.openStream(MAILBOX);

    @AfterEach
    void checkThatEveryMessageIsHandled() {
        scenario.finishAndCheck();
        assertThat(mailbox.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(stream.messages.size());
    }

    @Test
    void oldDirectoryWithAValidWatermarkDoesNotElectALaggingPeer() {
        Runnable restoreOldDirectories = follower.migrateDirectories();
        follower.start();
        scenario.waitUntilSettled();
        laggingMachine.kill();
        scenario.sendMessages(stream, 100);
        leader.kill();
        restoreOldDirectories.run();
        follower.start();
        laggingMachine.start();

        SentMessage waiting = stream.sendMessage(20);
        scenario.scheduler.runFor(20_000);
        assertThat(waiting.acceptance).isNull();
        assertThat(cluster.findLeader(mailbox.shardId)).isNull();
        assertThat(cluster.getCoverage().getCount(SimulatedNode.SUPERSEDED_EXIT))
                .isZero();
    }

    /** The partition starts before, during or after the copy's recovery. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 5", "0, 8", "0, 700", "0, 5000", "1, 0", "1, 5", "1, 8", "1, 700", "1, 5000"})
    void runningCopyFormsNoSecondQuorum(int machineIndex, long partitionDelayMs) {
        SimulatedMachine copy = scenario.getMachine(machineIndex).createCopy();
        scenario.startTraffic(stream, 50_000);
        copy.start();
        scenario.scheduler.runFor(partitionDelayMs);
        for (SimulatedMachine first : List.of(leader, follower)) {
            for (SimulatedMachine second : List.of(laggingMachine, copy)) {
                first.getHost().blockFramesTo(second.getHost());
                second.getHost().blockFramesTo(first.getHost());
            }
        }
        scenario.scheduler.runFor(15_000);

        assertThat(Stream.of(leader, follower, laggingMachine, copy)
                        .flatMap(machine -> machine.getNodes().getFirst().getReplicas().stream())
                        .filter(replica -> replica.getLeaderTerm() > 0)
                        .map(ObservedReplica::getShardId))
                .doesNotHaveDuplicates();
        copy.destroy();
    }

    @Test
    void frozenOriginalExitsWhenItResumesBesideItsCopy() {
        leader.pause();
        SimulatedMachine copy = leader.createCopy();
        copy.start();
        cluster.waitUntil("the copy serves", copy.getNodes().getFirst().getRuntime()::isServing);
        scenario.sendMessages(stream, 10);

        leader.resume();
        scenario.scheduler.runFor(900);
        assertThat(leader.getNodes().getFirst().isRunning()).isFalse();
        assertThat(copy.getNodes().getFirst().isRunning()).isTrue();
        copy.destroy();
    }

    @Test
    void restoredCopyOfTheWholeClusterStartsByItself() {
        scenario.sendMessages(stream, 100);
        cluster.getMachines().forEach(SimulatedMachine::migrateDirectories);
        cluster.startMachines();

        scenario.sendMessages(stream, 100);
        assertThat(cluster.getCoverage().getCount(SimulatedNode.SUPERSEDED_EXIT))
                .isZero();
    }
}
