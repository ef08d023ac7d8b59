package io.postrider.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.bench.faults.PartitionProxy;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Selector;
import io.postrider.server.local.Directories;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import io.postrider.server.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An agent cannot tell a restored mailbox, which needs its lost messages again, from a recreated one, which must not get them. */
class LostMailboxStateTest extends AgentFixture {
    /** The blocked acknowledgement leaves the spool as a kill does within the 500 ms before the agent saves its cursor. */
    @Test
    @ExpectedToFail(value = "K102", withExceptions = AssertionError.class)
    void recreatedMailboxGetsNoMessageOfItsPredecessorAfterAKill() throws Exception {
        PartitionProxy proxy = startAgentBehindProxy(SPOOL);
        RawClient device = connectDevice(4, "probe", true);
        device.publishText("lab/rig", 1, 1, "0");
        readMessages("rig", 1);
        proxy.setBlocked(direction -> direction.destinationMachine() == AGENT_MACHINE);
        device.publishText("lab/rig", 1, 1, "1");
        waitUntil(() -> readBodies("rig", 1).contains(1));
        agent.killProcess();
        proxy.setBlocked(_ -> false);
        client.deleteMailbox(Selector.of("rig"), true).join();
        client.createMailbox("rig").join();

        agent.startProcess();
        connectDevice(4, "probe", true).publishText("lab/rig", 1, 1, "2");

        assertThat(readBodies("rig", 1)).containsExactly(2);
    }

    @Test
    @ExpectedToFail(value = "N234", withExceptions = AssertionError.class)
    void lineThatARestoreHasDiscardedIsSentAgain() throws Exception {
        cluster = addResource(LocalCluster.start(new LocalClusterOptions(directory.resolve("cluster"))));
        client = PostriderClient.connect(cluster.getOperatorFile());
        addResource(client::abort);
        client.createMailbox("rig").join();
        runWhileStopped(node -> Directories.copyTree(node.dataDirectory(), getBackupDirectory(node)));
        Path file = Files.writeString(directory.resolve("console.log"), "after the backup\n");
        startAgent(SPOOL, "--follow=console.log=rig");
        readMessages("rig", 1);
        agent.stopProcess();
        runWhileStopped(node -> {
            Directories.deleteTree(node.dataDirectory());
            Directories.copyTree(getBackupDirectory(node), node.dataDirectory());
        });

        Files.writeString(file, "after the restore\n", StandardOpenOption.APPEND);
        agent.startProcess();

        assertThat(readBodies("rig", 1)).startsWith("after the backup");
    }

    private Path getBackupDirectory(LocalNode node) {
        return directory.resolve("backup-" + node.index());
    }

    private void runWhileStopped(Consumer<LocalNode> action) {
        cluster.stop();
        cluster.listNodes().forEach(action);
        IntStream.range(0, 3).forEach(cluster::restartMachine);
        cluster.waitUntilServing();
    }
}
