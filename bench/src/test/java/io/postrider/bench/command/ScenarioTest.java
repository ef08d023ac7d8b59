package io.postrider.bench.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.LabSettings;
import io.postrider.bench.cluster.BenchCluster;
import io.postrider.bench.cluster.CpuMeter;
import io.postrider.bench.load.Gate;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.Report;
import io.postrider.bench.mailbox.Groups;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.bench.shapes.Shape;
import io.postrider.bench.shapes.ShapeRun;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.StageLatency;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Target;
import io.postrider.script.resource.TextResources;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ScenarioTest {
    private static final String SMALL_LOAD = " --mailboxes 20 --rate 400 --warm-up-seconds 0 --duration-seconds 1";

    @Test
    void keepsEveryPromiseWithOldDisk() throws IOException {
        JsonNode result = runScenario(
                "faults --faults old-disk --moves-per-minute 600 --mailboxes 20 --rate 100 --warm-up-seconds 1 --duration-seconds 4");
        assertThat(result.at("/faultCounts/old-disk").asInt()).isPositive();
        assertThat(result.at("/eventCounts/ack").asLong())
                .isEqualTo(result.get("messageCount").asLong());
        assertThat(result.get("promises").toString())
                .isEqualTo("{\"P1\":true,\"P2\":true,\"P3\":true,\"P4\":true,\"P5\":true}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"crash", "link --archive-mib 1", "burst --noisy-mailboxes 4", "watchdogs --noisy-mailboxes 5000"
            })
    void measuresBackgroundWork(String variant) throws IOException {
        JsonNode result = runScenario("background --variant " + variant + SMALL_LOAD);
        assertThat(result.get("workMs").asDouble()).isPositive();
        assertThat(result.get("latencySampleCount").asInt()).isPositive();
    }

    @Test
    void refusesInvalidFlagsBeforeStartingCluster() {
        for (String arguments : List.of(
                "campaign --rate 0",
                "campaign --groups 1",
                "shapes --set size=1",
                "shapes --set groups=0",
                "campaign --hot-rate 500 --rate 400",
                "failover --cluster operator.json")) {
            StringWriter errors = new StringWriter();
            assertThat(createCommandLine().setErr(new PrintWriter(errors)).execute(arguments.split(" ")))
                    .isEqualTo(2);
            assertThat(errors.toString().lines().findFirst().orElseThrow())
                    .contains(arguments.split(" ", -1)[1]);
        }
    }

    @Nested
    class OnRunningCluster {
        private static LocalCluster cluster;

        @BeforeAll
        static void startCluster(@TempDir Path directory) {
            cluster = LocalCluster.start(new LocalClusterOptions(directory).setAllowJavaHandlers(true));
        }

        @AfterAll
        static void stopCluster() {
            cluster.close();
        }

        @Test
        void checksHistoryThatExpires() throws IOException {
            JsonNode result = runScenario(
                    "campaign --retention --retention-seconds 2 --mailboxes 20 --rate 400 --warm-up-seconds 0"
                            + " --duration-seconds 4 --cluster " + cluster.getOperatorFile());
            assertThat(result.has("historyReadP50Ms")).isTrue();
            assertThat(result.has("replayMs")).isFalse();
        }

        @Test
        void runsCampaignWithChainsAndSeveralSenders() throws IOException {
            JsonNode result = runOnCluster(
                    "campaign --moves-per-minute 1200 --chain-length 1 --senders-per-mailbox 3 --groups 3 --retention");
            assertThat(result.get("messageCount").asInt()).isPositive();
            assertHasEveryStage(result);
            assertThat(result.fieldNames())
                    .toIterable()
                    .contains("seed", "handledPerSecond", "ackP99Ms", "latencyP99Ms", "movesPerMinute", "setupMs");
        }

        @Test
        void mergesResultsOfDeviceProcessesInSuccessiveRuns() throws IOException {
            List<Thread> processes = Stream.of("0-2", "3")
                    .map(sites -> Thread.ofPlatform()
                            .daemon()
                            .start(() -> new CommandLine(new DevicesCommand())
                                    .execute(
                                            "--join=test",
                                            "--sites=" + sites,
                                            "--cluster=" + cluster.getOperatorFile())))
                    .toList();
            try {
                for (String flags : List.of("--moves-per-minute 1200", "--baseline")) {
                    JsonNode result = runOnCluster("campaign --remote-devices test --sites 4 " + flags);
                    assertThat(result.get("deviceProcessCount").asInt()).isEqualTo(2);
                    assertThat(result.get("mailboxes").asInt()).isEqualTo(20);
                    assertHasEveryStage(result);
                }
            } finally {
                processes.forEach(Thread::interrupt);
            }
        }

        /** A relay alters one part of one message. Only the digest can notice. */
        @ParameterizedTest
        @CsvSource(
                delimiter = '|',
                quoteCharacter = '"',
                value = {
                    "600|body.detail[body.detail.length - 1] ^= 1", "600|body.detail[250] ^= 1",
                    "100|body.detail = 'X' + body.detail.slice(1)", "100|body.sentAt += body.output ? 0 : 1"
                })
        void failsGateWhenPayloadIsAltered(int messageBytes, String alteration) {
            String prefix = "altered-" + alteration.hashCode() + "/";
            CampaignPlan plan =
                    CampaignPlan.withoutMoves(new Layout(prefix, 1, 1, 1, 1, 1, List.of(Target.ANY)), 1, messageBytes);
            GroupSpec relay = PostriderClient.defineGroup(
                    "relay",
                    "{ onMessage({ body }, ctx) { if (body.sequence === 2) %s; ctx.send('%srig/0', body); } }"
                            .formatted(alteration, prefix));
            assertThat(runWithGroup(plan, prefix + "relay-0/0", relay))
                    .singleElement()
                    .asString()
                    .contains("group audit on " + prefix + "rig/0");
        }

        @Test
        void failsGateWhenWatchdogOfSendingDeviceExpires() {
            Layout layout = Layout.of("false-alarm/", 1, 1, 1, List.of(Target.ANY));
            LabSettings lab = new LabSettings(true, 32_000, false, 1, 0, 0, 0, 0, false);
            CampaignPlan plan = new CampaignPlan(layout, 1, 2, 0, 0, CampaignPlan.Attachment.NONE, 1, lab);
            // The final message follows the others after most of a heartbeat period of 4 s.
            String source = TextResources.readText("/io/postrider/bench/groups/verdict.js")
                    .replace("'silence', params.watchdogMs", "'silence', 1");
            assertThat(runWithGroup(plan, layout.getMailbox(0), PostriderClient.defineGroup("verdict", source)))
                    .singleElement()
                    .asString()
                    .containsPattern("expected .*silenceCount=0");
        }

        /** Returns the violations of one second of load after {@code group} has replaced its namesake. */
        private List<String> runWithGroup(CampaignPlan plan, String mailbox, GroupSpec group) {
            Gate gate = new Gate();
            try (PostriderClient client = PostriderClient.connect(cluster.getOperatorFile());
                    Campaign campaign = Campaign.createCampaign(
                            new LoadContext(cluster.getOperatorFile(), client, 1, 1, gate), plan, List.of())) {
                client.replaceGroup(Selector.of(mailbox), group).join();
                campaign.runPhase(new LoadPhase(10, 0, 0, 1, 10), LoadObserver.NONE, _ -> {});
                campaign.checkVerdicts();
            }
            return gate.listViolations();
        }

        @Test
        void exitsWithOneWhenLoadIsNotSustained() {
            Scenario scenario = new UnsustainedScenario();
            assertThat(new CommandLine(scenario).execute("--cluster=" + cluster.getOperatorFile()))
                    .isOne();
            assertThat(scenario.gate.isExact()).isTrue();
        }

        @ParameterizedTest
        @CsvSource({"bytes,object,none", "unicode_text,array,watchdog", "records,map,repeating", "numbers,map,deadlines"
        })
        void runsShape(String bodyKind, String container, String timers) throws IOException {
            JsonNode result =
                    runScenario("shapes --seed 1 --rate 200 --warm-up-seconds 0 --duration-seconds 1 --cluster "
                            + cluster.getOperatorFile()
                            + " --set mailboxes=10,entries=5,sources=2,groups=2,sendersPerMailbox=2,bodyBytes=99,timerMs=200"
                            + ",chainLength=2,fanIn=3,movedPercent=25,reconnectedPercent=25,effectInterval=5"
                            + ",bodyKind=%s,container=%s,timers=%s".formatted(bodyKind, container, timers));
            assertThat(result.at("/shapes/0/moveCount").asInt()).isGreaterThanOrEqualTo(3);
            assertHasEveryStage(result.at("/shapes/0"));
            assertThat(result.get("worstLatencyP99Ms")).isEqualTo(result.at("/shapes/0/latencyP99Ms"));
        }

        @Test
        void failsShapeWhenNestedEntryIsWrongOrUnsetTimerExpires() {
            Shape shape = Shape.drawShape(
                    1,
                    Map.of(
                            "mailboxes",
                            "10",
                            "entries",
                            "2",
                            "sources",
                            "1",
                            "groups",
                            "1",
                            "sendersPerMailbox",
                            "1",
                            "timers",
                            "none",
                            "chainLength",
                            "0",
                            "hottestPercent",
                            "10"));
            String source =
                    new String(Groups.defineGroup("shape", Map.of()).code().content(), StandardCharsets.UTF_8);
            Map<String, String> faults = Map.of(
                    "wrong-shape/rig/0",
                    "entry.count += 2;",
                    "wrong-shape/rig/1",
                    "entry.count++; this.onTimer('idle', ctx);");
            Gate gate = new Gate();
            try (PostriderClient client = PostriderClient.connect(cluster.getOperatorFile());
                    ShapeRun run = new ShapeRun(
                            shape,
                            new LoadContext(cluster.getOperatorFile(), client, 1, 1, gate),
                            "wrong-shape/",
                            List.of(Target.ANY),
                            0)) {
                faults.forEach((mailbox, fault) -> client.replaceGroup(
                                Selector.of(mailbox),
                                PostriderClient.defineGroup("group-0", source.replace("entry.count++;", fault)))
                        .join());
                run.measureLatency(new LoadPhase(200, 0, 0, 1, 10), new CpuMeter(() -> 0), new Report());
            }
            assertThat(gate.listViolations())
                    .satisfiesExactly(
                            violation -> assertThat(violation).contains("group-0 on wrong-shape/rig/0"),
                            violation -> assertThat(violation)
                                    .containsPattern("rig/1 is .*unexpectedExpirationCount=[1-9]"));
        }

        @Test
        void runsEveryHotMoveVariant() throws IOException {
            JsonNode result = runOnCluster(
                    "hot-move --between site-2,site-0 --hops 2 --senders 4 --backlog-seconds 1 --briefcase-mib 1");
            assertThat(result.findValues("moveCount")).map(JsonNode::asInt).containsExactly(2, 2, 2, 5);
            assertThat(result.findValues("movePauseMaxMs")).hasSize(3);
        }

        @Test
        void servesCampaignBesideFaultyHandlers() throws IOException {
            JsonNode result = runOnCluster("isolation --variants slow,looping --faulty-mailboxes 4");
            assertThat(result.get("trials").findValues("latencySampleCount"))
                    .hasSize(2)
                    .allMatch(count -> count.asInt() > 0);
        }

        @Test
        void runsPeerWorkloadInBothLanguages() throws IOException {
            for (String language : List.of("javascript", "java")) {
                assertThat(runOnCluster("peer --handlers " + language)
                                .get("latencySampleCount")
                                .asInt())
                        .isPositive();
            }
        }

        @Test
        void recordsHistoryWithoutInjectingFaults(@TempDir Path directory) throws IOException {
            Path file = directory.resolve("history.jsonl");
            assertThat(runOnCluster("faults --history " + file).has("faultCounts"))
                    .isFalse();
            assertThat(createCommandLine().execute("check-history", file.toString()))
                    .isZero();

            Files.write(
                    file,
                    Files.readAllLines(file).stream()
                            .filter(line -> !line.contains("\"ack\""))
                            .toList());
            assertThat(createCommandLine().execute("check-history", file.toString()))
                    .isOne();
        }

        @Test
        void failsGateWhenMailboxHandledAnAdditionalMessage() {
            Gate gate = new Gate();
            Layout layout = Layout.of("doctored/", 2, 1, 1, List.of(Target.ANY));
            try (PostriderClient client = PostriderClient.connect(cluster.getOperatorFile());
                    Campaign campaign = Campaign.createCampaign(
                            new LoadContext(cluster.getOperatorFile(), client, 1, 1, gate),
                            CampaignPlan.withoutMoves(layout, 1, 0),
                            List.of())) {
                client.sendMessage(
                                "doctored/rig/1",
                                Map.of(
                                        "kind",
                                        "test",
                                        "device",
                                        1,
                                        "sequence",
                                        1,
                                        "value",
                                        1,
                                        "sentAt",
                                        0,
                                        "output",
                                        0,
                                        "detail",
                                        ""))
                        .join();
                campaign.checkVerdicts();
            }
            assertThat(gate.listViolations())
                    .satisfiesExactly(
                            violation -> assertThat(violation).contains("verdict on doctored/rig/1", "verdict=fail"),
                            violation -> assertThat(violation).contains("audit on doctored/rig/1"));
        }

        private JsonNode runOnCluster(String arguments) throws IOException {
            return runScenario(arguments + SMALL_LOAD + " --cluster " + cluster.getOperatorFile());
        }
    }

    @CommandLine.Command
    private static final class UnsustainedScenario extends Scenario {
        @Override
        void runScenario(BenchCluster cluster, Report report) {
            cluster.getClient().createMailbox(cluster.getPrefix() + "rig").join();
            report.addFigure("sustained", false);
        }
    }

    private static void assertHasEveryStage(JsonNode result) {
        assertThat(StageLatency.Stage.values())
                .allMatch(stage ->
                        result.at("/stages/" + stage.getLabel() + "/p99Ms").asDouble() > 0);
        assertThat(result.at("/worstStage/machine").asText()).startsWith("machine-");
    }

    private static CommandLine createCommandLine() {
        return new CommandLine(new BenchCommand()).setCaseInsensitiveEnumValuesAllowed(true);
    }

    /** Returns the result of a run that must be exact. */
    private static JsonNode runScenario(String arguments) throws IOException {
        StringWriter output = new StringWriter();
        int exitCode = createCommandLine().setOut(new PrintWriter(output)).execute((arguments + " --json").split(" "));

        JsonNode result = new ObjectMapper().readTree(output.toString());
        assertThat(result.get("exact").asBoolean()).as(output.toString()).isTrue();
        boolean passed =
                arguments.startsWith("faults") || result.get("sustained").asBoolean();
        assertThat(exitCode).isEqualTo(passed ? 0 : 1);
        return result;
    }
}
