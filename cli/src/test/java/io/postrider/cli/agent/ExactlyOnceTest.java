package io.postrider.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.Target;
import io.postrider.server.local.LocalNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.eclipse.paho.mqttv5.client.MqttAsyncClient;
import org.eclipse.paho.mqttv5.client.MqttConnectionOptions;
import org.eclipse.paho.mqttv5.client.persist.MemoryPersistence;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExactlyOnceTest extends AgentFixture {
    @ParameterizedTest
    @ValueSource(strings = {SPOOL, NO_SPOOL})
    void publicationSurvivesAKillAtEachStep(String mode) throws Exception {
        startAgent(mode);
        RawClient device = connectDevice(5, "probe", true);
        assertThat(device.publishText("lab/rig", 2, 7, "0")).isEqualTo("500007");

        // The device has missed PUBREC.
        device = restartAndResume();
        assertThat(device.publishText("lab/rig", 2, 7, "0")).isEqualTo("500007");
        assertThat(device.releasePacket(7)).isEqualTo("700007");

        // The device has missed PUBCOMP, and then uses the id again for the same content.
        device = restartAndResume();
        assertThat(device.releasePacket(7)).startsWith("70000792");
        assertThat(device.publishText("lab/rig", 2, 7, "0")).isEqualTo("500007");

        // The device has lost its state, so the id means another message.
        assertThat(device.publishText("lab/rig", 2, 7, "1")).isEqualTo("500007");

        // The message is on its way to the cluster.
        try (var _ = startOutage()) {
            device.writePublication("lab/rig", 2, 8, "2");
            if (mode.equals(SPOOL)) {
                assertThat(device.readPacket()).isEqualTo("500008");
            }
            Thread.sleep(500);
            assertThat(device.pingServer()).isEqualTo("d0");
            agent.killProcess();
        }
        device = restartAndResume();
        assertThat(device.publishText("lab/rig", 2, 8, "2")).isEqualTo("500008");

        assertThat(readBodies("rig", 4)).containsExactly(0, 0, 1, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {SPOOL, NO_SPOOL})
    void pahoStreamIsExactThroughKillsMovesAndFailovers(String mode) throws Exception {
        startAgent(mode);
        Process device = startPahoDevice(0);
        for (int round = 1; round <= 3; round++) {
            waitForProgress();
            restartAgent();
            waitForProgress();
            device.destroyForcibly().waitFor();
            device = startPahoDevice(round * 1_000_000);
            waitForProgress();
            client.moveMailbox(Selector.of("rig"), Target.ofSite("site-" + round % 3))
                    .join();
        }
        int machineIndex = findOwnerIndex();
        cluster.killMachine(machineIndex);
        restartAgent();
        waitForProgress();
        cluster.restartMachine(machineIndex);
        cluster.waitUntilServing();
        Files.createFile(directory.resolve("stop"));
        assertThat(device.waitFor()).isZero();

        List<Integer> published = listPublishedNumbers();
        List<Integer> saved = readBodies("rig", published.size()).stream()
                .map(Integer.class::cast)
                .toList();
        assertThat(saved).doesNotHaveDuplicates().isSorted().containsAll(published);
    }

    @Test
    void pahoResumesItsMqtt5Session() throws Exception {
        startAgent();
        MqttAsyncClient device = new MqttAsyncClient("tcp://127.0.0.1:" + agent.port, "paho5", new MemoryPersistence());
        MqttConnectionOptions options = new MqttConnectionOptions();
        options.setCleanStart(false);
        options.setSessionExpiryInterval(3600L);
        device.connect(options).waitForCompletion();
        addResource(() -> device.disconnectForcibly(0, 0, false));
        try (var _ = startOutage()) {
            for (int index = 0; index < 200; index++) {
                device.publish("lab/rig", Integer.toString(index).getBytes(StandardCharsets.UTF_8), 2, false);
            }
            Thread.sleep(500);
            agent.killProcess();
        }
        agent.startProcess();
        var reconnection = device.connect(options);
        reconnection.waitForCompletion();
        assertThat(reconnection.getSessionPresent()).isTrue();
        waitUntil(() -> device.getPendingTokens().length == 0);
        assertThat(readBodies("rig", 200)).isEqualTo(listNumbers(200));
    }

    private RawClient restartAndResume() throws Exception {
        restartAgent();
        RawClient device = addResource(new RawClient(agent.port, 5));
        assertThat(device.connectSession("probe", true)).isTrue();
        return device;
    }

    private int findOwnerIndex() {
        String machine = client.describeMailbox("rig")
                .join()
                .orElseThrow()
                .description()
                .node()
                .machine();
        List<LocalNode> nodes = cluster.listNodes();
        return IntStream.range(0, nodes.size())
                .filter(index -> nodes.get(index).machine().equals(machine))
                .findFirst()
                .orElseThrow();
    }

    private Process startPahoDevice(int firstNumber) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        PahoDevice.class.getName(),
                        Integer.toString(agent.port),
                        Integer.toString(firstNumber))
                .directory(directory.toFile())
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("published").toFile()))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        addResource(process::destroyForcibly);
        return process;
    }

    private void waitForProgress() throws Exception {
        int count = listPublishedNumbers().size();
        waitUntil(() -> listPublishedNumbers().size() > count + 100);
    }

    private List<Integer> listPublishedNumbers() throws IOException {
        return Files.readAllLines(directory.resolve("published")).stream()
                .map(Integer::valueOf)
                .toList();
    }
}
