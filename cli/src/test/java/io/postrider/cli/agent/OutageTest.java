package io.postrider.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Selector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutageTest extends AgentFixture {
    private static final int WATCHDOG_MS = 3000;

    @ParameterizedTest
    @ValueSource(strings = {SPOOL, NO_SPOOL})
    void silentDeviceRaisesItsAlarmWhileAnotherSends(String mode) throws Exception {
        attachWatchdog();
        client.createMailbox("other").join();
        startAgent(mode);
        assertThat(connectDevice(4, "probe", true).publishText("lab/rig", 1, 1, "0"))
                .isEqualTo("400001");
        RawClient other = connectDevice(4, "other", true);
        waitUntil(() -> other.publishText("lab/other", 1, 1, "0").equals("400001")
                && readEvents().size() > 1);
        assertThat(readEvents()).containsExactly(0, "alarm null");
    }

    @Test
    void outageWithARebootGivesTheVerdictsOfAnUndisturbedRun() throws Exception {
        attachWatchdog();
        startAgent(SPOOL);
        RawClient device = connectDevice(4, "probe", true);
        List<Object> expected = new ArrayList<>();
        sendReadings(device, expected);
        waitUntil(() -> readEvents().size() == expected.size());
        long outageEndMs;
        try (var _ = startOutage()) {
            sendReadings(device, expected);
            Thread.sleep(WATCHDOG_MS + 1000);
            expected.add("alarm null");
            sendReadings(device, expected);

            // The device cannot send for longer than the watchdog allows, which is not its silence.
            agent.killProcess();
            Thread.sleep(WATCHDOG_MS + 1000);
            agent.startProcess();
            device = connectDevice(4, "probe", true);
            sendReadings(device, expected);
            Thread.sleep(WATCHDOG_MS + 1000);
            expected.add("alarm null");
            sendReadings(device, expected);
            outageEndMs = System.currentTimeMillis();
        }
        expected.add("alarm null");
        waitUntil(() -> readEvents().size() >= expected.size());
        assertThat(readEvents()).isEqualTo(expected);
        assertThat(((Number) readBriefcase().get("lastSentAtMs")).longValue()).isLessThanOrEqualTo(outageEndMs);
    }

    @Test
    void deviceThatDoesNotReturnAfterARestartRaisesItsAlarm() throws Exception {
        attachWatchdog();
        startAgent(SPOOL);
        assertThat(connectDevice(4, "probe", true).publishText("lab/rig", 1, 1, "0"))
                .isEqualTo("400001");
        restartAgent();
        waitUntil(() -> readEvents().size() > 1);
        assertThat(readEvents()).containsExactly(0, "alarm null");
    }

    @Test
    void fullSpoolRefusesAndDiscardsNothing() throws Exception {
        startAgent(SPOOL, "--spool-size=1");
        checkRefusalAndRecovery("--spool-size is 1048576");
    }

    @Test
    void fullDiskRefusesAndDiscardsNothing() throws Exception {
        assumeTrue(new ProcessBuilder("unshare", "-rm", "true").start().waitFor() == 0, "namespaces are not available");
        Files.createDirectory(directory.resolve("spool"));
        List<String> wrapper =
                List.of("unshare", "-rm", "sh", "-c", "mount -t tmpfs -o size=8m tmpfs spool && exec \"$@\"", "sh");
        agent = addResource(new AgentProcess(directory, cluster.getDeviceFile(), wrapper, SPOOL, "--spool-size=32"))
                .startProcess();
        checkRefusalAndRecovery("the disk of spool is full");
    }

    @ParameterizedTest
    @ValueSource(strings = {SPOOL, NO_SPOOL})
    void followedFileArrivesOnceThroughKillsAndRotations(String mode) throws Exception {
        Path file = directory.resolve("console.log");
        startAgent(mode, "--follow=console.log=rig", "--follow=console.log=later");
        List<Object> expected = new ArrayList<>();
        for (int round = 1; round <= 4; round++) {
            for (int count = 0; count < 2000; count++) {
                expected.add("line " + expected.size());
                Files.writeString(
                        file, expected.getLast() + "\r\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                if (count == 1500) {
                    Thread.sleep(100);
                    agent.killProcess();
                }
            }
            if (round < 4) {
                Files.move(file, directory.resolve("console.log-" + round));
            }
            agent.startProcess();
        }
        assertThat(readBodies("rig", expected.size())).isEqualTo(expected);
        agent.waitForLog("for 'later': MAILBOX_NOT_FOUND");
        client.createMailbox("later").join();
        assertThat(readBodies("later", expected.size())).isEqualTo(expected);
    }

    private void checkRefusalAndRecovery(String reason) throws Exception {
        RawClient device = connectDevice(5, "probe", true);
        List<Object> expected = new ArrayList<>();
        try (var _ = startOutage()) {
            while (publishPadded(device, expected)) {
                assertThat(expected).hasSizeLessThan(1000);
            }
            assertThat(expected).hasSizeGreaterThan(40);
            assertThat(agent.readLog()).contains(reason);
        }
        waitUntil(() -> publishPadded(device, expected));
        assertThat(readBodies("rig", expected.size())).isEqualTo(expected);
    }

    private static boolean publishPadded(RawClient device, List<Object> accepted) throws Exception {
        String text = "reading " + accepted.size() + "x".repeat(20_000);
        String reply = device.publishText("lab/rig", 1, 1, text);
        assertThat(reply).matches("400001(97.*)?");
        return reply.equals("400001") && accepted.add(text);
    }

    private static void sendReadings(RawClient device, List<Object> sent) throws Exception {
        for (int count = 0; count < 5; count++) {
            Thread.sleep(100);
            assertThat(device.publishText("lab/rig", 1, 1, Integer.toString(sent.size())))
                    .isEqualTo("400001");
            sent.add(sent.size());
        }
    }

    private void attachWatchdog() {
        client.attachGroup(Selector.of("rig"), PostriderClient.defineGroup("watchdog", """
                        {
                          createBriefcase: () => ({ events: [] }),
                          onMessage(message, ctx) {
                            ctx.briefcase.events.push(message.body);
                            ctx.briefcase.lastSentAtMs = message.sentAtMs;
                            ctx.setTimer('silence', ctx.params);
                          },
                          onTimer(name, ctx) { ctx.briefcase.events.push('alarm ' + ctx.uncertainty); },
                        }
                        """, WATCHDOG_MS))
                .join();
    }

    private Map<?, ?> readBriefcase() {
        return (Map<?, ?>) client.getBriefcase("rig", "watchdog").join().decode();
    }

    private List<Object> readEvents() {
        return List.copyOf((List<?>) readBriefcase().get("events"));
    }
}
