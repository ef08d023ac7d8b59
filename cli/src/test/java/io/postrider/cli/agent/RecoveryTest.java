package io.postrider.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.postrider.bench.faults.PartitionProxy;
import io.postrider.cli.support.Commands;
import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.model.Target;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage, deletions, restarts and exhausted resources, each of which must harm only what it touches. */
class RecoveryTest extends AgentFixture {
    @Test
    void damagedMessageIsReportedAndTheOthersArrive() throws Exception {
        List<Object> expected = new ArrayList<>();
        try (var _ = startOutage()) {
            startAgent(SPOOL);
            RawClient device = connectDevice(4, "probe", true);
            for (int index = 0; index < 20; index++) {
                expected.add("reading " + index + " celsius=11.5");
                assertThat(device.publishText("lab/rig", 1, 1, (String) expected.getLast()))
                        .isEqualTo("400001");
            }
            Path segment = directory.resolve("spool/0000000001.spool");
            String content = Files.readString(segment, StandardCharsets.ISO_8859_1);
            Files.writeString(segment, content.replace("g 3 celsius=1", "g 3 celsius=9"), StandardCharsets.ISO_8859_1);
            expected.remove(3);
        }
        assertThat(readBodies("rig", expected.size())).isEqualTo(expected);
        assertThat(agent.readLog()).contains("lost a message of 'probe' to 'rig' after sequence 3");
    }

    @Test
    void deletionOfOneMailboxKeepsTheAcknowledgementsOfAnother() throws Exception {
        var relay = PostriderClient.defineGroup("relay", "{ onMessage({ body }, ctx) { ctx.send('rig', body); } }");
        List<String> machines = cluster.listNodes().stream()
                .map(node -> node.machine())
                .distinct()
                .toList();
        client.setMailboxTemplate(new MailboxTemplate(
                        new MailboxSpec("log/*", Target.ofMachine(machines.get(0)), List.of(), null), false))
                .join();
        client.setMailboxTemplate(new MailboxTemplate(
                        new MailboxSpec("probe/*", Target.ofMachine(machines.get(1)), List.of(relay), null), false))
                .join();
        PartitionProxy proxy = startAgentBehindProxy(SPOOL);
        RawClient device = connectDevice(4, "probe", true);
        List<String> logs =
                IntStream.range(0, 8).mapToObj(index -> "log/" + index).toList();
        for (String log : logs) {
            device.publishText("lab/" + log, 1, 1, "0");
            // A receipt can precede the creation.
            waitUntil(() -> client.describeMailbox(log).join().isPresent());
            readMessages(log, 1);
        }
        device.publishText("lab/probe/1", 1, 1, "0");
        readMessages("rig", 1);

        proxy.setBlocked(direction -> direction.sourceMachine() == 1);
        device.publishText("lab/probe/1", 1, 1, "1");
        readMessages("rig", 2);
        client.deleteMailbox(Selector.of("probe/1"), true).join();
        client.deleteMailbox(Selector.of("log/*"), true).join();
        for (String log : logs) {
            device.publishText("lab/" + log, 1, 1, "1");
        }
        Thread.sleep(500);
        device.publishText("lab/probe/1", 1, 1, "2");
        Thread.sleep(200);
        proxy.setBlocked(_ -> false);
        waitUntil(() -> readBodies("rig", 3).contains(2));
        // On a slow machine, the blocked connection can time out with the acknowledgement.
        boolean isAcknowledgementLost = agent.readLog().contains("'probe/1' was deleted before it answered");
        assertThat(readBodies("rig", 3)).isIn(listNumbers(3), isAcknowledgementLost ? List.of(0, 1, 1, 2) : List.of());
        for (String log : logs) {
            waitUntil(() -> client.describeMailbox(log).join().isPresent());
            assertThat(readBodies(log, 1)).containsExactly(1);
        }
    }

    @Test
    void closingASenderEndsItsPendingOpening() throws Exception {
        Sender sender = client.openSender("probe").join();
        try (var _ = startOutage()) {
            CompletableFuture<Void> opening = sender.openChannels(List.of("rig"));
            var _ = sender.close();
            assertThatThrownBy(() -> opening.get(30, TimeUnit.SECONDS)).hasMessageContaining("the sender is closed");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {SPOOL, NO_SPOOL})
    void linesThatTheMailboxHasLostAreReported(String mode) throws Exception {
        Path file = Files.writeString(directory.resolve("console.log"), "a\nb\n");
        startAgent(mode, "--follow=console.log=rig");
        readMessages("rig", 2);
        agent.stopProcess();
        client.deleteMailbox(Selector.of("rig"), true).join();
        client.createMailbox("rig").join();
        agent.startProcess();
        Thread.sleep(1000);
        Files.writeString(file, "c\n", StandardOpenOption.APPEND);
        assertThat(readBodies("rig", 1)).containsExactly("c");
        assertThat(agent.readLog()).containsOnlyOnce("mailbox 'rig' lacks the acknowledged messages 1 to 2");
    }

    /** A new mailbox with the first of two messages stands for a restored one. */
    @Test
    void idleDeviceStillGetsPromisesAfterARestore() throws Exception {
        startAgent(SPOOL);
        RawClient device = connectDevice(4, "probe", true);
        device.publishText("lab/rig", 1, 1, "0");
        device.publishText("lab/rig", 1, 1, "1");
        readMessages("rig", 2);
        agent.stopProcess();
        client.deleteMailbox(Selector.of("rig"), true).join();
        client.createMailbox("rig").join();
        client.setRetention(Selector.of("rig"), Retention.ofAge(3_600_000)).join();
        PostriderClient earlier = PostriderClient.connect(cluster.getDeviceFile());
        Sender sender = earlier.openSender("probe").join();
        sender.send("rig", 0, System.currentTimeMillis());
        sender.flush().join();
        addResource(earlier::abort);
        agent.startProcess();
        client.sendMessage("rig", "other").join();
        assertThat(readBodies("rig", 2)).containsExactly(0, "other");
    }

    @Test
    void delayedWillSurvivesARestartAndIsPublishedOnce() throws Exception {
        startAgent();
        try (RawClient device = new RawClient(agent.port, 5)) {
            byte[] expiry = HexFormat.of().parseHex("0511ffffffff");
            byte[] willDelay = HexFormat.of().parseHex("051800000004");
            device.writePacket(0x10, "MQTT", new byte[] {5, 0x04}, 0, expiry, "probe", willDelay, "lab/rig", "0");
            assertThat(device.readPacket()).startsWith("200000");
            device.writePacket(0xE0, new byte[] {0x04});
            assertThat(device.readPacket()).isEqualTo(RawClient.CLOSED);
        }
        agent.stopProcess();
        agent.startProcess();
        assertThat(readBodies("rig", 1)).containsExactly(0);
        restartAgent();
        Thread.sleep(5000);
        assertThat(readBodies("rig", 1)).containsExactly(0);
    }

    @Test
    void surplusConnectionsLeaveDescriptorsForTheSpool() throws Exception {
        assumeTrue(Commands.hasTool("prlimit"), "prlimit is not installed");
        List<String> wrapper = List.of("prlimit", "--nofile=512:512");
        agent = addResource(new AgentProcess(directory, cluster.getDeviceFile(), wrapper, "--spool-size=8"))
                .startProcess();
        RawClient device = connectDevice(4, "probe", false);
        assertThat(device.publishText("lab/rig", 1, 1, "0")).isEqualTo("400001");
        List<RawClient> surplus = new ArrayList<>();
        for (int count = 0; count < 520; count++) {
            surplus.add(addResource(new RawClient(agent.port, 4)));
        }
        for (int count = 0; count < 30; count++) {
            assertThat(device.publishText("lab/rig", 1, 1, "x".repeat(100_000))).isEqualTo("400001");
        }
        agent.waitForLog("refusing new connections, because the agent's limit on open files");
        for (RawClient connection : surplus) {
            connection.close();
        }
        waitUntil(() -> {
            try (RawClient later = new RawClient(agent.port, 4)) {
                later.writePacket(0x10, "MQTT", new byte[] {4, 2}, 0, "later");
                return later.readPacket().equals("200000");
            } catch (SocketException _) {
                return false;
            }
        });
    }

    @Test
    void unknownSiteIsReported() throws Exception {
        startAgent("--site=site-l");
        agent.waitForLog("no node is at --site 'site-l'");
    }
}
