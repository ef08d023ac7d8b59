package io.postrider.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.postrider.bench.faults.PartitionProxy;
import io.postrider.cli.support.Commands;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Time in which the agent does not accept a device's messages is no silence of that device, and hides none of another. */
class WatchdogTest extends AgentFixture {
    private static final int WATCHDOG_MS = 3000;
    private static final int LONG_GAP_MS = WATCHDOG_MS + 1500;
    private static final String PUBACK = "400001";
    private static final String LAST_BODY = "last";

    @Test
    void missingMailboxIsNoSilence() throws Exception {
        startAgent(SPOOL);
        RawClient device = connectDevice(5, "probe", true);
        publishReading(device);
        readBodies("rig", 1);
        client.deleteMailbox(Selector.of("rig"), true).join();
        waitUntil(() -> !device.publishText("lab/rig", 1, 1, "0").equals(PUBACK));
        Thread.sleep(LONG_GAP_MS);
        client.createMailbox(new MailboxSpec("rig", Target.ANY, List.of(defineWatchdog(WATCHDOG_MS)), null))
                .join();
        waitUntil(() -> device.publishText("lab/rig", 1, 1, "0").equals(PUBACK));
        assertThat(readAlarms(device)).isEmpty();
    }

    @Test
    void fullSpoolIsNoSilenceOfADeviceThatBacksOff() throws Exception {
        attachWatchdog(WATCHDOG_MS);
        PartitionProxy proxy = startAgentBehindProxy(SPOOL, "--spool-size=1");
        RawClient device = connectDevice(5, "probe", true);
        publishReading(device);
        proxy.setBlocked(_ -> true);
        waitUntil(() -> !device.publishText("lab/rig", 1, 1, "x".repeat(50_000)).equals(PUBACK));
        Thread.sleep(11_000);
        proxy.setBlocked(_ -> false);
        assertThat(readAlarms(device)).isEmpty();
    }

    @Test
    void damagedReadingsAreNoSilence() throws Exception {
        attachWatchdog(WATCHDOG_MS);
        RawClient device;
        try (var _ = startOutage()) {
            startAgent(SPOOL);
            device = connectDevice(4, "probe", true);
            publishReading(device);
            for (int elapsedMs = 0; elapsedMs < LONG_GAP_MS; elapsedMs += 500) {
                device.publishText("lab/rig", 1, 1, "celsius=1");
                Thread.sleep(500);
            }
            for (int count = 0; count < 20; count++) {
                publishReading(device);
            }
            Path segment = directory.resolve("spool/0000000001.spool");
            String content = Files.readString(segment, StandardCharsets.ISO_8859_1);
            try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
                file.write(StandardCharsets.ISO_8859_1.encode(content.replace("celsius=1", "celsius=9")));
            }
        }
        assertThat(readAlarms(device)).isEmpty();
        assertThat(agent.readLog()).contains("lost a message of 'probe'");
    }

    @Test
    void drainOfAStopIsNoSilence() throws Exception {
        attachWatchdog(2000);
        PartitionProxy proxy = startAgentBehindProxy(SPOOL);
        RawClient device = connectDevice(4, "probe", true);
        publishReading(device);
        proxy.setBlocked(_ -> true);
        publishReading(device);
        agent.stopProcess();
        proxy.setBlocked(_ -> false);
        agent.startProcess();
        assertThat(readAlarms(connectDevice(4, "probe", true))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TERM", "KILL"})
    void restartWithoutASpoolRaisesNoUnmarkedAlarm(String signal) throws Exception {
        attachWatchdog(2000);
        startAgent(NO_SPOOL);
        publishReading(connectDevice(4, "probe", true));
        sendSignal(signal);
        agent.stopProcess();
        agent.startProcess();
        Thread.sleep(2500);
        assertThat(readAlarms(connectDevice(4, "probe", true))).doesNotContain("null");
    }

    @Test
    void deviceThatDoesNotReturnToAnAgentWithoutASpoolRaisesItsAlarm() throws Exception {
        attachWatchdog(WATCHDOG_MS);
        startAgent(NO_SPOOL);
        publishReading(connectDevice(4, "probe", true));
        restartAgent();
        waitUntil(() -> !((List<?>) readBriefcase().get("alarms")).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(strings = {SPOOL, NO_SPOOL})
    void freezeRaisesNoUnmarkedAlarmAndHidesNoLaterSilence(String mode) throws Exception {
        attachWatchdog(2000);
        startAgent(mode);
        RawClient device = connectDevice(4, "probe", true);
        publishReading(device);
        Thread.sleep(300);
        sendSignal("STOP");
        Thread.sleep(3000);
        sendSignal("CONT");
        Thread.sleep(300);
        assertThat(readAlarms(device)).doesNotContain("null");
        publishReading(device);
        sendSignal("STOP");
        Thread.sleep(1500);
        sendSignal("CONT");
        waitUntil(() -> ((List<?>) readBriefcase().get("alarms")).contains("null"));
    }

    @Test
    void stoppedAgentDelaysNoOtherSender() throws Exception {
        attachWatchdog(WATCHDOG_MS);
        startAgent(SPOOL);
        publishReading(connectDevice(4, "probe", true));
        agent.stopProcess();
        client.sendMessage("rig", "operator").join();
        waitUntil(() -> "operator".equals(readBriefcase().get("lastBody")));
        agent.startProcess();
        assertThat(readAlarms(connectDevice(4, "probe", true))).doesNotContain("null");
    }

    @ParameterizedTest
    @ValueSource(strings = {SPOOL, NO_SPOOL})
    void slowSyncIsNoSilence(String mode) throws Exception {
        assumeTrue(Commands.hasTool("strace"), "strace is not installed");
        attachWatchdog(WATCHDOG_MS);
        startAgent(mode);
        RawClient device = connectDevice(4, "probe", true);
        publishReading(device);
        String options = "strace -f -qq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=";
        Process tracer = new ProcessBuilder((options + LONG_GAP_MS + "ms -p " + agent.getPid()).split(" ", -1)).start();
        addResource(tracer::destroyForcibly);
        waitUntil(() -> {
            assumeTrue(tracer.isAlive(), "strace may not attach to the agent");
            long startNs = System.nanoTime();
            publishReading(device);
            return (System.nanoTime() - startNs) / 1_000_000 > WATCHDOG_MS;
        });
        tracer.destroy();
        assertThat(readAlarms(device)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {SPOOL, NO_SPOOL})
    void heldLinesOfALogAreNoSilence(String mode) throws Exception {
        attachWatchdog(2000);
        Path file = Files.writeString(directory.resolve("console.log"), "");
        startAgent(mode, "--follow=console.log=rig");
        Files.writeString(file, "first\nlogin: ", StandardOpenOption.APPEND);
        Files.move(file, directory.resolve("console.log.1"));
        Files.writeString(file, LAST_BODY + "\n");
        waitUntil(() -> LAST_BODY.equals(readBriefcase().get("lastBody")));
        assertThat((List<?>) readBriefcase().get("alarms")).isEmpty();
        Files.writeString(file, "next\n", StandardOpenOption.APPEND);
        waitUntil(() -> ((List<?>) readBriefcase().get("alarms")).contains("null"));
    }

    @Test
    void timeoutOfAPublicationIsNoSilence() throws Exception {
        attachWatchdog(WATCHDOG_MS);
        startAgent(NO_SPOOL);
        RawClient device = connectDevice(4, "probe", true);
        publishReading(device);
        try (var _ = startOutage()) {
            device.writePublication("lab/rig", 1, 1, "0");
            Thread.sleep(LONG_GAP_MS);
            device.close();
            device = connectDevice(4, "probe", true);
            device.writePublication("lab/rig", 1, 1, "0");
            Thread.sleep(500);
        }
        assertThat(device.readPacket()).isEqualTo(PUBACK);
        assertThat(readAlarms(device)).isEmpty();
    }

    @Test
    void waitOfOneDeviceHidesNoSilenceOfAnother() throws Exception {
        fillBacklog();
        attachWatchdog(WATCHDOG_MS);
        startAgent(NO_SPOOL);
        connectDevice(4, "stalled", true).writePublication("lab/full", 1, 1, "0");
        RawClient device = connectDevice(4, "probe", true);
        Thread.sleep(1000);
        publishReading(device);
        Thread.sleep(LONG_GAP_MS);
        drainBacklog();
        Thread.sleep(1000);
        assertThat(readAlarms(device)).containsExactly("null");
    }

    @Test
    void waitForOneTopicIsNoSilenceOnAnother() throws Exception {
        fillBacklog();
        attachWatchdog(WATCHDOG_MS);
        client.createMailbox("other").join();
        startAgent(NO_SPOOL);
        RawClient other = connectDevice(4, "other", true);
        RawClient device = connectDevice(4, "probe", true);
        publishReading(device);
        device.writePublication("lab/full", 1, 1, "0");
        for (int elapsedMs = 0; elapsedMs < LONG_GAP_MS; elapsedMs += 50) {
            other.publishText("lab/other", 0, 0, "0");
            Thread.sleep(50);
        }
        drainBacklog();
        assertThat(device.readPacket()).isEqualTo(PUBACK);
        assertThat(readAlarms(device)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"+2h", "-2h"})
    void wrongWallClockChangesNoVerdict(String offset) throws Exception {
        assumeTrue(Commands.hasTool("faketime"), "faketime is not installed");
        attachWatchdog(WATCHDOG_MS);
        // The command `faketime` would keep signals from the agent.
        String script = "export LD_PRELOAD=$(faketime -m -f +0 printenv LD_PRELOAD); exec \"$@\"";
        List<String> wrapper = List.of(
                "env",
                "FAKETIME=" + offset,
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0",
                "sh",
                "-c",
                script,
                "sh");
        agent = addResource(new AgentProcess(directory, cluster.getDeviceFile(), wrapper, SPOOL))
                .startProcess();
        RawClient device = connectDevice(4, "probe", true);
        long startMs = System.currentTimeMillis();
        publishReading(device);
        try (var _ = startOutage()) {
            for (int elapsedMs = 0; elapsedMs < LONG_GAP_MS; elapsedMs += 250) {
                publishReading(device);
                Thread.sleep(250);
            }
            Thread.sleep(LONG_GAP_MS);
            publishReading(device);
        }
        assertThat(readAlarms(device)).containsExactly("null");
        assertThat(((Number) readBriefcase().get("lastSentAtMs")).longValue())
                .isBetween(startMs, System.currentTimeMillis());
    }

    private void sendSignal(String signal) throws Exception {
        assertThat(new ProcessBuilder("kill", "-" + signal, Long.toString(agent.getPid()))
                        .start()
                        .waitFor())
                .isZero();
    }

    private void fillBacklog() throws Exception {
        client.createMailbox("full").join();
        long limit = client.getLimits().maxBacklogBytes();
        client.setLimits(Map.of("maxBacklogBytes", 8L << 20)).join();
        addResource(() -> client.setLimits(Map.of("maxBacklogBytes", limit)).join());
        client.attachGroup(Selector.of("full"), PostriderClient.defineGroup("reader", "{ onMessage() {} }"))
                .join();
        client.openSubscription("full", "unread").join().close().join();
        waitUntil(() -> client.sendMessage("full", new byte[1 << 20])
                .handle((_, failure) -> failure != null)
                .join());
    }

    private void drainBacklog() {
        client.openSubscription("full", "unread").join().delete().join();
    }

    private static void publishReading(RawClient device) throws IOException {
        assertThat(device.publishText("lab/rig", 1, 1, "0")).isEqualTo(PUBACK);
    }

    /** Publishes a last reading, and returns the uncertainties of the alarms before it. */
    private List<Object> readAlarms(RawClient device) throws Exception {
        waitUntil(() -> device.publishText("lab/rig", 1, 1, LAST_BODY).equals(PUBACK));
        waitUntil(() -> LAST_BODY.equals(readBriefcase().get("lastBody")));
        return List.copyOf((List<?>) readBriefcase().get("alarms"));
    }

    private void attachWatchdog(int timeoutMs) {
        client.attachGroup(Selector.of("rig"), defineWatchdog(timeoutMs)).join();
    }

    private static GroupSpec defineWatchdog(int timeoutMs) {
        return PostriderClient.defineGroup("watchdog", """
                {
                  createBriefcase: () => ({ alarms: [] }),
                  onMessage({ body, sentAtMs }, ctx) {
                    ctx.briefcase.lastBody = body;
                    ctx.briefcase.lastSentAtMs = sentAtMs;
                    if (body === 'last') ctx.cancelTimer('silence');
                    else if (body !== 'operator') ctx.setTimer('silence', ctx.params);
                  },
                  onTimer(name, ctx) { ctx.briefcase.alarms.push(String(ctx.uncertainty)); },
                }
                """, timeoutMs);
    }

    private Map<?, ?> readBriefcase() {
        return (Map<?, ?>) client.getBriefcase("rig", "watchdog").join().decode();
    }
}
