package io.postrider.bench.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.postrider.bench.campaign.Campaign;
import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.load.Gate;
import io.postrider.bench.mailbox.Layout;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.model.Target;
import io.postrider.server.local.LocalCluster;
import io.postrider.server.local.LocalClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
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

    @Test
    void refusesInvalidFlagsBeforeStartingCluster() {
        for (String arguments :
                List.of("campaign --rate 0", "campaign --groups 1", "failover --cluster operator.json")) {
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
        void runsCampaignWithChainsAndSeveralSenders() throws IOException {
            JsonNode result = runOnCluster(
                    "campaign --moves-per-minute 1200 --chain-length 1 --senders-per-mailbox 3 --groups 3");
            assertThat(result.get("messageCount").asInt()).isPositive();
            assertThat(result.fieldNames())
                    .toIterable()
                    .contains("seed", "handledPerSecond", "ackP99Ms", "latencyP99Ms", "movesPerMinute", "setupMs");
        }

        @Test
        void mergesRecordsOfDeviceProcesses() throws IOException {
            List<CompletableFuture<Integer>> exitCodes = new ArrayList<>();
            for (String sites : List.of("0-2", "3")) {
                exitCodes.add(CompletableFuture.supplyAsync(
                        () -> new CommandLine(new DevicesCommand())
                                .execute(
                                        "--join",
                                        "test",
                                        "--sites",
                                        sites,
                                        "--cluster",
                                        cluster.getOperatorFile().toString()),
                        Thread.ofPlatform().daemon()::start));
            }
            JsonNode result = runOnCluster("campaign --remote-devices test --sites 4");
            assertThat(result.get("deviceProcessCount").asInt()).isEqualTo(2);
            assertThat(result.get("mailboxes").asInt()).isEqualTo(20);
            assertThat(exitCodes).map(CompletableFuture::join).containsOnly(0);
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

    private static CommandLine createCommandLine() {
        return new CommandLine(new BenchCommand()).setCaseInsensitiveEnumValuesAllowed(true);
    }

    /** Returns the result of a run that must be exact. */
    private static JsonNode runScenario(String arguments) throws IOException {
        StringWriter output = new StringWriter();
        int exitCode = createCommandLine().setOut(new PrintWriter(output)).execute((arguments + " --json").split(" "));
        assertThat(exitCode).as(output.toString()).isZero();
        JsonNode result = new ObjectMapper().readTree(output.toString());
        assertThat(result.get("exact").asBoolean()).isTrue();
        return result;
    }
}
