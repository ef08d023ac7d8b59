package io.postrider.bench.usage;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.bench.load.MoveSample;
import io.postrider.bench.load.Report;
import java.io.IOException;
import java.net.InetAddress;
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

    private final TimeBudget budget = new TimeBudget(new UsageSource() {
        @Override
        public Set<String> listMachines() {
            return histories.keySet();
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
    void movesShowTheLoadOfTheirMachines() {
        budget.addMoves(List.of(
                new TimeBudget.SenderMove("b", new MoveSample("rig/1", true, 15_000, 90, 40, "", "b")),
                new TimeBudget.SenderMove("b", new MoveSample("rig/1", true, 17_000, 120, 300, "b", "a"))));
        Report report = new Report();

        assertThat(budget.finishTables(report))
                .containsSubsequence(
                        "| rig/1 | hot | 1970-01-01T00:00:17Z | 120 | 300 | b | 20.0 | b | 20.0 | a | 80.0 |",
                        "| rig/1 | hot | 1970-01-01T00:00:15Z | 90 | 40 | b | 20.0 |  |  | b | 20.0 |",
                        "| 20 | 1 | 40 | 40 |",
                        "| 80 | 1 | 300 | 300 |");
        assertThat(report.toString()).contains("\"destinationBusy\":80");
    }

    @Test
    void readsTheCountersOfThisMachine(@TempDir Path directory) throws IOException {
        assertThat(new SystemCounters(directory, InetAddress.getLoopbackAddress()).readCounters())
                .containsKeys(Usage.USER, Usage.STEAL, Usage.PACKETS, Usage.CONTEXT_SWITCHES);
        assertThat(new ThreadCounters().readCounters()).containsKey("cpu devices java");
    }
}
