package io.postrider.bench.usage;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.bench.load.MoveSample;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.SlowSecond;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeBudgetTest {
    private final Map<String, CounterHistory> histories =
            Map.of("a", createHistory(0, 80), "b", createHistory(0, 20), "restarted", createHistory(9000, 100));

    private List<LogLine> logLines = List.of();

    private final TimeBudget budget = new TimeBudget(new UsageSource() {
        @Override
        public Set<String> listMachines() {
            return histories.keySet();
        }

        @Override
        public List<String> listSiteMachines(String machine) {
            return machine.isEmpty() ? List.of() : List.of("a", "b");
        }

        @Override
        public CompletableFuture<List<LogLine>> fetchLog(String machine, Period period) {
            return CompletableFuture.completedFuture(machine.equals("b") ? logLines : List.of());
        }

        @Override
        public CompletableFuture<Usage> fetchUsage(String machine, Period period) {
            return CompletableFuture.completedFuture(new Usage(
                    histories.getOrDefault(machine, new CounterHistory()).computeRates(period)));
        }
    });

    /** The machine is idle until second 10, and {@code busyPercent} busy until second 20. */
    private static CounterHistory createHistory(long startMs, long busyPercent) {
        CounterHistory history = new CounterHistory();
        history.addSample(startMs, Map.of(Usage.IDLE, 0L));
        history.addSample(10_000, Map.of(Usage.IDLE, 1000L));
        history.addSample(
                20_000,
                Map.of(Usage.IDLE, 2000 - 10 * busyPercent, Usage.USER, 10 * busyPercent, "cpu loop", 5 * busyPercent));
        return history;
    }

    @Test
    void phaseExcludesItsTailAndMachinesThatRanOnlyPartOfIt() {
        List<RunPhase.Completion> completions = IntStream.rangeClosed(1, 10)
                .mapToObj(index -> new RunPhase.Completion("m" + index, index == 3 ? 14_000 : 1000L * index))
                .toList();
        budget.addPhases(List.of(new RunPhase("open", 5000, completions)));

        assertThat(budget.finishTables(new Report()))
                .contains("| open | 6.0 | 10.0 | 14.0 | m3 | 25.0 | 0.0 | 0.0 | 0.0 | 75.0 |");
    }

    @Test
    void machinesAreGroupedByDevicesAndRankedByLoad() {
        budget.addMachines(new Period(10_000, 20_000), Set.of("a"));

        assertThat(budget.finishTables(new Report()))
                .contains(
                        "| figure | all | withDevices | withoutDevices | restarted | a | b |",
                        "| busy | 66.7 | 80.0 | 60.0 | 100 | 80.0 | 20.0 |",
                        "| cpu loop | 33.3 | 40.0 | 30.0 | 50.0 | 40.0 | 10.0 |");
    }

    @Test
    void episodesShowTheLoadsAndLogsOfTheirSites(@TempDir Path directory) throws IOException {
        Period window = new Period(10_000, 20_000);
        Path logFile = Files.write(
                directory.resolve("log"),
                List.of(
                        "machine-1 is at site-0, without devices",
                        "1970-01-01T00:00:01.000Z node-0 [loop-0] INFO ShardReplica - shard 9: elected leader of term 1",
                        "1970-01-01T00:00:17.100Z node-0 [loop-0] INFO MoveDriver - Shard 9: moved 'rig/1' to shard 10 in 95 ms: reserve 90, arrive 5",
                        "1970-01-01T01:00:19.500+01:00 node-0 [loop-0] INFO ShardReplica - shard 9: elected leader of term 2"));
        logLines = NodeLog.readLines(logFile, window);
        budget.addEpisodes(
                window,
                List.of(
                        new TimeBudget.SenderMove("b", new MoveSample("rig/1", true, 15_000, 90, 40, 0, "", "b")),
                        new TimeBudget.SenderMove("b", new MoveSample("rig/1", true, 17_000, 120, 300, 700, "", "a"))),
                Map.of("a", List.of(new SlowSecond(12_000, 1, 400), new SlowSecond(17_000, 7, 300)), "b", List.of()));
        Report report = new Report();

        assertThat(budget.finishTables(report))
                .containsSubsequence(
                        "| balanced | elected | leaderSilent | transferred |",
                        "| 0 | 1 | 0 | 0 |",
                        "| rig/1 | 1970-01-01T00:00:17Z | 120 | 300 | 700 | reserve 90, arrive 5 | b 20/0, a 80/0 | b 20/0, a 80/0 | a 80/0, b 20/0 | b elected at 2.5 |",
                        "| rig/1 | 1970-01-01T00:00:15Z | 90 | 40 | 0 |  | b 20/0, a 80/0 |  | b 20/0, a 80/0 |  |",
                        "| 8 | 2 | 400 | a 80/0, b 20/0 | 1970-01-01T00:00:17Z | a 80/0, b 20/0 | b elected at 2.5 |",
                        "| 20 | 1 | 40 | 40 |",
                        "| 80 | 1 | 300 | 300 |");
        assertThat(report.toString()).contains("\"slowMessages\":700");
    }

    @Test
    void readsTheCountersOfThisMachine(@TempDir Path directory) throws IOException {
        assertThat(new SystemCounters(directory, InetAddress.getLoopbackAddress()).readCounters())
                .containsKeys(Usage.USER, Usage.STEAL, Usage.PACKETS, Usage.CONTEXT_SWITCHES);
        assertThat(new ThreadCounters().readCounters()).containsKey("cpu devices java");
    }
}
