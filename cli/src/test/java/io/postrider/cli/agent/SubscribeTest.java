package io.postrider.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.bench.faults.PartitionProxy;
import io.postrider.client.Sender;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.Operation.PromiseTime.Kind;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubscribeTest extends AgentFixture {
    private static final String TOPIC = "0007" + RawClient.formatHex("lab/rig");

    @ParameterizedTest
    @ValueSource(strings = {"-V 311 -q 0", "-V 311 -q 1", "-V 5 -q 2"})
    void mosquittoReceivesEachCommandOnce(String options) throws Exception {
        startAgent();
        sendCommands("start", Map.of("celsius", 85), new byte[] {'a', 'b'});
        assertThat(runMosquitto("mosquitto_sub -i probe -t lab/rig -C 3 " + options))
                .isEqualTo("start\n{\"celsius\":85}\nab\n");
    }

    @Test
    void cleanSessionDoesNotReceiveAcknowledgedCommandsAgain() throws Exception {
        startAgent();
        for (int index = 0; index < 3; index++) {
            sendCommands(index);
            RawClient device = connectDevice(4, "probe" + index / 2, false);
            assertThat(device.subscribeTopic("lab/rig", 1)).isEqualTo("01");
            String packet = device.readPacket();
            assertThat(packet).matches("32" + TOPIC + "....3" + index);
            device.writePacket(0x40, getPacketId(packet));
            device.writePacket(0xE0);
            assertThat(device.readPacket()).isEqualTo(RawClient.CLOSED);
            waitUntil(() -> listSubscriptions().isEmpty());
        }
    }

    @Test
    void qos2CommandContinuesAtItsStepAfterEachKill() throws Exception {
        startAgent();
        RawClient device = connectDevice(4, "probe", true);
        assertThat(device.subscribeTopic("lab/rig", 2)).isEqualTo("02");
        sendCommands(1, 2);
        String packet = device.readPacket();
        assertThat(packet).matches("34" + TOPIC + "....31");
        int packetId = getPacketId(packet);

        restartAgent();
        device = connectDevice(4, "probe", true);
        assertThat(device.readPacket()).isEqualTo("3c" + packet.substring(2));
        device.writePacket(0x50, packetId);
        assertThat(device.readPacket()).isEqualTo("62%04x".formatted(packetId));

        restartAgent();
        client.moveMailbox(Selector.of("rig"), Target.ofSite("site-1")).join();
        device = connectDevice(4, "probe", true);
        assertThat(device.readPacket()).isEqualTo("62%04x".formatted(packetId));
        device.writePacket(0x70, packetId);
        assertThat(device.readPacket()).matches("34" + TOPIC + "....32");
    }

    @Test
    void subscriptionContinuesInALaterMailboxOfTheSameName() throws Exception {
        startAgent();
        RawClient device = connectDevice(4, "probe", true);
        device.subscribeTopic("lab/rig", 1);
        for (int index = 0; index < 2; index++) {
            sendCommands(index);
            String packet = device.readPacket();
            assertThat(packet).endsWith("3" + index);
            device.writePacket(0x40, getPacketId(packet));
            client.deleteMailbox(Selector.of("rig"), true).join();
            client.createMailbox("rig").join();
        }
    }

    @Test
    void durableSubscriptionEndsWithItsSession() throws Exception {
        startAgent();
        RawClient persistent = connectDevice(4, "persistent", true);
        persistent.subscribeTopic("lab/rig", 1);
        connectDevice(4, "clean", false).subscribeTopic("lab/rig", 1);
        waitUntil(() -> listSubscriptions().size() == 2);

        restartAgent();
        waitUntil(() -> listSubscriptions().equals(List.of("persistent:lab/rig")));
        persistent = connectDevice(4, "persistent", true);
        persistent.writePacket(0xA2, 5, "lab/rig");
        assertThat(persistent.readPacket()).isEqualTo("b00005");
        waitUntil(() -> listSubscriptions().isEmpty());
    }

    @Test
    void commandPassesAReplyThatWaitsForAFullBacklog() throws Exception {
        client.createMailbox("full").join();
        long limit = client.getLimits().maxBacklogBytes();
        client.setLimits(Map.of("maxBacklogBytes", 8L << 20)).join();
        addResource(() -> client.setLimits(Map.of("maxBacklogBytes", limit)).join());
        waitUntil(() -> client.sendMessage("full", new byte[1 << 20])
                .handle((_, failure) -> failure != null)
                .join());
        startAgent();
        RawClient device = connectDevice(4, "probe", true);
        device.subscribeTopic("lab/rig", 1);
        device.writePublication("lab/full", 1, 1, "1");
        assertThat(device.pingServer()).isEqualTo("d0");
        sendCommands(1);
        assertThat(device.readPacket()).matches("32" + TOPIC + "....31");
        agent.waitForLog("1 messages are waiting for the cluster; 'full'");
    }

    @Test
    void refusedSubscriptionGetsItsReasonCode() throws Exception {
        startAgent();
        RawClient device = connectDevice(5, "probe", false);
        assertThat(device.subscribeTopic("other", 1)).isEqualTo("8f");
        assertThat(device.subscribeTopic("lab/missing", 1)).isEqualTo("8f");
        assertThat(device.subscribeTopic("lab/+", 1)).isEqualTo("a2");
        assertThat(connectDevice(4, "probe", false).subscribeTopic("lab/missing", 1))
                .isEqualTo("80");
    }

    @Test
    void subackAwaitsTheDurableSubscriptionAndDelaysNoReceipt() throws Exception {
        client.createMailbox("readings").join();
        PartitionProxy proxy = startAgentBehindProxy(SPOOL);
        RawClient device = connectDevice(4, "probe", true);
        proxy.setBlocked(_ -> true);
        device.writePacket(0x82, 1, "lab/rig", new byte[] {1});
        Thread.sleep(3000);
        assertThat(device.publishText("lab/readings", 1, 2, "0")).isEqualTo("400002");
        proxy.setBlocked(_ -> false);
        assertThat(device.readPacket()).isEqualTo("90000101");
        assertThat(listSubscriptions()).containsExactly("probe:lab/rig");

        proxy.setBlocked(_ -> true);
        restartAgent();
        assertThat(connectDevice(4, "probe", true).subscribeTopic("lab/rig", 1)).isEqualTo("01");
    }

    @Test
    void sortedCommandsAreNotRepeatedAfterALostAcknowledgement() throws Exception {
        client.setRetention(Selector.of("rig"), Retention.ofAge(3_600_000)).join();
        Sender buffered = client.openSender("buffered").join();
        long startMs = System.currentTimeMillis();
        buffered.send("rig", 0, startMs);
        buffered.flush().join();
        Thread.sleep(300);
        sendCommands(2);
        Thread.sleep(300);
        buffered.send("rig", 1, startMs + 1);
        buffered.promiseTime("rig", System.currentTimeMillis(), Kind.FINAL).join();
        assertThat(readBodies("rig", 3)).containsExactly(0, 1, 2);
        client.openSubscription("rig", "test").thenCompose(Subscription::delete).join();

        PartitionProxy proxy = startAgentBehindProxy();
        RawClient device = connectDevice(4, "probe", true);
        device.subscribeTopic("lab/rig", 2);
        for (int index = 0; index < 3; index++) {
            String packet = device.readPacket();
            assertThat(packet).endsWith("3" + index);
            proxy.setBlocked(direction -> direction.sourceMachine() == AGENT_MACHINE);
            device.writePacket(0x50, getPacketId(packet));
            assertThat(device.readPacket()).startsWith("62");
            device.writePacket(0x70, getPacketId(packet));
        }
        // The reply follows a sync.
        device.releasePacket(1);
        agent.killProcess();
        startAgent();
        sendCommands(3);
        assertThat(connectDevice(4, "probe", true).readPacket()).matches("34" + TOPIC + "....33");
    }

    @Test
    void endOfASessionAtAFormerAgentKeepsTheCommandsOfTheNewOne() throws Exception {
        client.createMailbox("marker").join();
        startAgent("--state-dir=former");
        AgentProcess former = agent;
        try (RawClient device = connectDevice(4, "probe", true)) {
            device.subscribeTopic("lab/rig", 1);
            device.subscribeTopic("lab/marker", 1);
        }
        startAgent();
        try (RawClient device = connectDevice(4, "probe", true)) {
            device.subscribeTopic("lab/rig", 1);
        }
        sendCommands(1);
        addResource(new RawClient(former.port, 4)).connectSession("probe", false);
        waitUntil(() -> listSubscriptions("marker").isEmpty());
        Thread.sleep(500);
        assertThat(listSubscriptions()).containsExactly("probe:lab/rig");
        assertThat(connectDevice(4, "probe", true).readPacket()).matches("32" + TOPIC + "....31");
    }

    @Test
    void readingsAreSavedWhileALargeCommandIsUnread() throws Exception {
        client.createMailbox("readings").join();
        startAgent();
        RawClient device = connectDevice(4, "probe", true);
        device.subscribeTopic("lab/rig", 0);
        for (int index = 0; index < 5; index++) {
            sendCommands((Object) new byte[3 << 20]);
        }
        for (int index = 0; index < 10; index++) {
            Thread.sleep(200);
            device.writePublication("lab/readings", 1, index + 1, Integer.toString(index));
        }
        assertThat(readBodies("readings", 10)).isEqualTo(listNumbers(10));
    }

    @Test
    void commandWhoseReferencesExceedTheHeapEndsNoAgent() throws Exception {
        List<String> wrapper = List.of("env", "JAVA_TOOL_OPTIONS=-Xmx96m");
        agent = addResource(new AgentProcess(directory, cluster.getDeviceFile(), wrapper))
                .startProcess();
        RawClient device = connectDevice(4, "probe", true);
        device.subscribeTopic("lab/rig", 1);
        assertThat(sharedCluster
                        .runScript("sendMessage('rig', Array(4000).fill(Array(4000).fill(false)));")
                        .exitCode())
                .isZero();
        agent.waitForLog("start the agent with a larger heap");
        assertThat(device.pingServer()).isEqualTo("d0");
    }

    private void sendCommands(Object... bodies) {
        for (Object body : bodies) {
            client.sendMessage("rig", body).join();
        }
    }

    private List<String> listSubscriptions() {
        return listSubscriptions("rig");
    }

    private List<String> listSubscriptions(String mailbox) {
        return client.describeMailbox(mailbox).join().orElseThrow().description().subscriptions().stream()
                .map(MailboxDescription.Subscription::name)
                .toList();
    }

    private static int getPacketId(String publication) {
        return Integer.parseInt(publication.substring(2 + TOPIC.length(), 6 + TOPIC.length()), 16);
    }
}
