package io.postrider.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.support.Commands;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Selector;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PublishTest extends AgentFixture {
    @ParameterizedTest
    @ValueSource(strings = {SPOOL, NO_SPOOL})
    void mosquittoPublishesInOrderAtEachVersionAndQos(String mode) throws Exception {
        startAgent(mode);
        List<Object> expected = new ArrayList<>();
        for (String version : List.of("31", "311", "5")) {
            for (int qos = 0; qos <= 2; qos++) {
                Process publisher =
                        startMosquitto("mosquitto_pub -V " + version + " -q " + qos + " -i probe -t lab/rig -l");
                for (int count = 0; count < 100; count++) {
                    publisher.getOutputStream().write((expected.size() + "\n").getBytes(StandardCharsets.UTF_8));
                    expected.add(expected.size());
                }
                assertThat(readOutput(publisher)).isEmpty();
                assertThat(readBodies("rig", expected.size())).isEqualTo(expected);
            }
        }
        assertThat(readMessages("rig", 1)).extracting(Message::sender).containsOnly("probe");
    }

    @Test
    void payloadBecomesItsValueTextOrBytes() throws Exception {
        startAgent();
        Files.write(directory.resolve("binary"), new byte[] {1, (byte) 0xFF});
        Files.writeString(directory.resolve("windows"), "\uFEFF{\"unit\": \"°C\"}\r\n");
        for (String arguments : List.of(
                "-m {\"celsius\":91.5}",
                "-m 007",
                "-m {1}",
                "-n",
                "-f binary",
                "-f windows",
                "-m 7 -r",
                "-m 7 -V 5 -D publish content-type text/plain",
                "-m 7 -V 5 -D publish content-type application/octet-stream")) {
            assertThat(runMosquitto("mosquitto_pub -q 1 -t lab/rig " + arguments))
                    .isEmpty();
        }
        assertThat(readBodies("rig", 9))
                .containsExactly(
                        Map.of("celsius", 91.5),
                        "007",
                        "{1}",
                        "",
                        new byte[] {1, -1},
                        Map.of("unit", "°C"),
                        7,
                        "7",
                        new byte[] {'7'});
        assertThat(readMessages("rig", 9).stream().map(Message::sender).distinct())
                .singleElement()
                .asString()
                .startsWith("anonymous@");
    }

    @ParameterizedTest
    @ValueSource(strings = {SPOOL, NO_SPOOL})
    void refusedPublicationGetsTheErrorOfItsProtocol(String mode) throws Exception {
        startAgent(mode);
        RawClient device = connectDevice(5, "probe", true);
        assertThat(device.publishText("other", 1, 1, "1")).startsWith("40000190");
        assertThat(device.publishText("lab/ri*", 1, 1, "1")).startsWith("40000190");
        assertThat(device.publishText("lab/missing", 2, 2, "1"))
                .startsWith("50000290")
                .contains(RawClient.formatHex("MAILBOX_NOT_FOUND"));
        assertThat(device.publishText("lab/rig", 1, 3, "[".repeat(100) + "]".repeat(100)))
                .startsWith("40000383");
        assertThat(device.publishText("lab/rig", 1, 3, "[".repeat(5000) + "]".repeat(5000)))
                .startsWith("40000399");
        assertThat(device.publishText("lab/rig", 1, 4, "x".repeat((4 << 20) + 1)))
                .startsWith("40000483");
        client.createMailbox("missing").join();
        assertThat(device.publishText("lab/missing", 2, 2, "1")).isEqualTo("500002");
        assertThat(device.publishText("lab/rig", 1, 5, "x".repeat(5 << 20))).startsWith("e095");

        device = connectDevice(5, "probe", false);
        device.publishText("other", 0, 0, "1");
        assertThat(device.readPacket()).startsWith("e090");
        assertThat(connectDevice(4, "probe", false).publishText("lab/absent", 1, 1, "1"))
                .isEqualTo(RawClient.CLOSED);
        assertThat(runMosquitto("mosquitto_pub -V 5 -q 1 -t lab/absent -m 1")).contains("Topic Name invalid");

        assertThat(readBodies("missing", 1)).containsExactly(1);
        assertThat(readBodies("rig", 0)).isEmpty();
        assertThat(agent.readLog())
                .contains("to topic 'other': NO_MATCH", "to topic 'lab/absent': MAILBOX_NOT_FOUND", "maxMessageBytes");
    }

    @Test
    void repliesKeepTheOrderOfTheirPublications() throws Exception {
        startAgent();
        RawClient device = connectDevice(5, "probe", false);
        for (int packetId = 1; packetId <= 3000; packetId++) {
            device.writePublication(packetId % 100 == 0 ? "other" : "lab/rig", 1, packetId, "1");
        }
        for (int packetId = 1; packetId <= 3000; packetId++) {
            assertThat(device.readPacket()).startsWith("40%04x".formatted(packetId));
        }
    }

    @Test
    void spooledMessagesOfADeletedMailboxAreKeptAndBlockNoOther() throws Exception {
        client.createMailbox("oven").join();
        startAgent(SPOOL);
        RawClient device = connectDevice(5, "probe", true);
        assertThat(device.publishText("lab/oven", 1, 1, "0")).isEqualTo("400001");
        assertThat(readBodies("oven", 1)).containsExactly(0);
        agent.stopProcess();
        client.deleteMailbox(Selector.of("oven"), true).join();
        try (var _ = startOutage()) {
            agent.startProcess();
            device = connectDevice(5, "probe", true);
            assertThat(device.publishText("lab/oven", 1, 1, "1")).isEqualTo("400001");
            assertThat(device.publishText("lab/rig", 1, 1, "2")).isEqualTo("400001");
        }
        agent.waitForLog("messages of 'probe' for 'oven': MAILBOX_NOT_FOUND");
        assertThat(device.publishText("lab/oven", 1, 1, "3")).startsWith("40000190");
        assertThat(device.publishText("lab/rig", 1, 1, "4")).isEqualTo("400001");
        assertThat(readBodies("rig", 2)).containsExactly(2, 4);

        restartAgent();
        client.createMailbox("oven").join();
        assertThat(readBodies("oven", 1)).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {SPOOL, NO_SPOOL})
    void deviceThatAlternatesBetweenAgentsLosesNothing(String mode) throws Exception {
        startAgent(mode + "-1");
        RawClient first = connectDevice(4, "probe", false);
        startAgent(mode + "-2");
        RawClient second = connectDevice(4, "probe", false);
        for (int index = 0; index < 6; index++) {
            assertThat((index % 2 == 0 ? first : second).publishText("lab/rig", 1, 1, "" + index))
                    .isEqualTo("400001");
            assertThat(readBodies("rig", index + 1)).isEqualTo(listNumbers(index + 1));
        }
    }

    @Test
    void willFollowsOnlyAnAbnormalEnd() throws Exception {
        startAgent();
        assertThat(runMosquitto(
                        "mosquitto_pub -i probe -q 1 -t lab/rig -m 0 --will-topic lab/rig --will-payload unexpected"))
                .isEmpty();
        RawClient silent = addResource(new RawClient(agent.port, 4));
        silent.writePacket(0x10, "MQTT", new byte[] {4, 0x06}, 1, "probe", "lab/rig", "1");
        assertThat(silent.readPacket()).isEqualTo("200000");
        assertThat(silent.readPacket()).isEqualTo(RawClient.CLOSED);
        assertThat(readBodies("rig", 2)).containsExactly(0, 1);
        assertThat(agent.readLog()).contains("keep alive");
    }

    @Test
    void protocolViolationClosesOnlyItsConnection() throws Exception {
        startAgent();
        RawClient first = connectDevice(5, "probe", false);
        RawClient device = connectDevice(5, "probe", false);
        assertThat(first.readPacket()).startsWith("e08e");

        RawClient unconnected = addResource(new RawClient(agent.port, 4));
        assertThat(unconnected.publishText("lab/rig", 1, 1, "1")).isEqualTo(RawClient.CLOSED);
        RawClient future = addResource(new RawClient(agent.port, 6));
        future.writePacket(0x10, "MQTT", new byte[] {6, 2}, 0, "probe");
        assertThat(future.readPacket()).isEqualTo("200001");
        RawClient nameless = addResource(new RawClient(agent.port, 4));
        nameless.writePacket(0x10, "MQTT", new byte[] {4, 0}, 0, "");
        assertThat(nameless.readPacket()).isEqualTo("200002");
        assertThat(connectDevice(5, "other", false).publishText("lab/+", 1, 1, "1"))
                .startsWith("e081");
        assertThat(connectDevice(5, "other", false).publishText("lab/rig", 3, 1, "1"))
                .startsWith("e081");

        assertThat(device.releasePacket(9)).startsWith("70000992");
        assertThat(device.publishText("lab/rig", 1, 1, "0")).isEqualTo("400001");
        agent.stopProcess();
        assertThat(device.readPacket()).startsWith("e08b");
        assertThat(readBodies("rig", 1)).containsExactly(0);
    }

    @Test
    void invalidOptionsAreNamed() throws Exception {
        Map<String, String> errorsByOptions = Map.of(
                "--site=a", "pass --mqtt, --follow or both",
                "--mqtt=1883", "--mqtt and --route require each other",
                "--mqtt=0.0.0.0:1883 --route=a=b", "requires --tls-cert and --tls-key",
                "--mqtt=1883 --route=a/+=b/$2", "its filter has 1 wildcards",
                "--mqtt=1883 --route=a/+=b/", "in single quotes",
                "--mqtt=1883 --route=a/#/c=b", "'#' the last",
                "--follow=console.log", "is not FILE=MAILBOX");
        errorsByOptions.forEach((options, error) -> {
            Commands.Result result =
                    Commands.runCommand(("agent " + sharedCluster.getOption() + " " + options).split(" ", -1));
            assertThat(result.exitCode()).isEqualTo(2);
            assertThat(result.err()).contains(error);
        });
        startAgent(SPOOL);
        assertThat(Commands.runCommand(
                                "agent",
                                sharedCluster.getOption(),
                                "--follow=a=b",
                                "--spool-dir=" + directory.resolve("spool"))
                        .requireFailure())
                .contains("is in use by another agent");
    }
}
