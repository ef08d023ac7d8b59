package io.postrider.bench.usage;

import io.postrider.bench.load.MoveSample;
import io.postrider.bench.load.Report;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The tables that show where the time of a campaign on many machines went. */
public final class TimeBudget {
    private static final int SLOW_MOVE_COUNT = 8;
    private static final int BUSY_MACHINE_COUNT = 3;
    private static final double MIN_LISTED_CPU_PERCENT = 0.2;
    /** A move is shorter than the interval between a machine's samples. */
    private static final int MOVE_MARGIN_MS = 500;

    private final UsageSource source;
    private final List<TextTable> tables = new ArrayList<>();

    /** A move, and the machine whose devices made it. */
    public record SenderMove(String sender, MoveSample move) {}

    private record MoveLoad(SenderMove senderMove, double sender, double source, double destination) {
        double getHighest() {
            return Stream.of(sender, source, destination)
                    .filter(percent -> !percent.isNaN())
                    .max(Double::compare)
                    .orElse(0.0);
        }

        long getLatencyMs() {
            return senderMove.move().maxLatencyMs();
        }
    }

    public TimeBudget(UsageSource source) {
        this.source = source;
    }

    /** Adds when the participants finished each phase, and the machines' CPU time until 90% had. */
    public void addPhases(List<RunPhase> phases) {
        TextTable table = addTable("phases");
        for (RunPhase phase : phases) {
            Collection<Usage> usages =
                    fetchAllMachines(phase.getPeriodWithoutTail()).values();
            Map<String, Object> row = table.addRow();
            row.put("phase", phase.name());
            row.put("halfSeconds", phase.getCompletion(50).durationMs() / 1e3);
            row.put("p90Seconds", phase.getCompletion(90).durationMs() / 1e3);
            row.put("lastSeconds", phase.getCompletion(100).durationMs() / 1e3);
            row.put("last", phase.getCompletion(100).participant());
            Usage.CPU_STATES.forEach(state -> row.put(state, computeMean(usages, usage -> usage.getRate(state))));
        }
    }

    /** Adds the load of the machines with and without devices, and of the busiest ones. */
    public void addMachines(Period window, Set<String> deviceMachines) {
        Map<String, Usage> usages = fetchAllMachines(window);
        Map<String, Collection<Usage>> columns = new LinkedHashMap<>();
        columns.put("all", usages.values());
        columns.put("withDevices", selectUsages(usages, deviceMachines::contains));
        columns.put("withoutDevices", selectUsages(usages, machine -> !deviceMachines.contains(machine)));
        usages.entrySet().stream()
                .sorted(Comparator.comparingDouble(entry -> -entry.getValue().getBusyPercent()))
                .limit(BUSY_MACHINE_COUNT)
                .forEach(entry -> columns.put(entry.getKey(), List.of(entry.getValue())));

        TextTable table = addTable("machineLoad");
        Map<String, Object> counts = table.addRow();
        counts.put("figure", "machines");
        columns.forEach((name, group) -> counts.put(name, group.size()));
        addMeans(table, "busy", columns, Usage::getBusyPercent);
        Stream.of(List.of(Usage.STEAL), Usage.EVENTS, listThreadKinds(usages.values()))
                .flatMap(List::stream)
                .forEach(name -> addMeans(table, name, columns, usage -> usage.getRate(name)));
    }

    /** Adds the slowest moves, and the latency of hot moves by the load of their busiest machine. */
    public void addMoves(List<SenderMove> moves) {
        List<SenderMove> sorted = moves.stream()
                .sorted(Comparator.comparingLong(move -> -move.move().maxLatencyMs()))
                .toList();
        List<MoveLoad> loads = Stream.concat(
                        sorted.stream().limit(SLOW_MOVE_COUNT),
                        sorted.stream().filter(move -> move.move().isHot()))
                .distinct()
                .map(this::fetchMoveLoad)
                .toList();

        TextTable slowest = addTable("slowestMoves");
        loads.stream().limit(SLOW_MOVE_COUNT).forEach(load -> addMove(slowest.addRow(), load));

        Map<Integer, List<Long>> latenciesByLoad = new TreeMap<>();
        loads.stream()
                .filter(load -> load.senderMove().move().isHot())
                .forEach(load -> latenciesByLoad
                        .computeIfAbsent((int) Math.round(load.getHighest()) / 10 * 10, _ -> new ArrayList<>())
                        .add(load.getLatencyMs()));
        TextTable byLoad = addTable("hotMovesByLoad");
        latenciesByLoad.forEach((percent, descendingMs) -> {
            Map<String, Object> row = byLoad.addRow();
            row.put("highestBusyFrom", percent);
            row.put("moves", descendingMs.size());
            row.put("medianMaxLatencyMs", descendingMs.get(descendingMs.size() / 2));
            row.put("maxLatencyMs", descendingMs.getFirst());
        });
    }

    /** Adds the tables to {@code report}, and returns them as lines of Markdown. */
    public List<String> finishTables(Report report) {
        tables.forEach(table -> table.addFigures(report));
        return tables.stream().flatMap(table -> table.formatLines().stream()).toList();
    }

    private TextTable addTable(String key) {
        tables.add(new TextTable(key));
        return tables.getLast();
    }

    private static void addMove(Map<String, Object> row, MoveLoad load) {
        MoveSample move = load.senderMove().move();
        row.put("mailbox", move.mailbox());
        row.put("kind", move.isHot() ? "hot" : "ordinary");
        row.put("start", Instant.ofEpochMilli(move.startMs()).toString());
        row.put("durationMs", move.durationMs());
        row.put("maxLatencyMs", move.maxLatencyMs());
        row.put("sender", load.senderMove().sender());
        row.put("senderBusy", load.sender());
        row.put("source", move.source());
        row.put("sourceBusy", load.source());
        row.put("destination", move.destination());
        row.put("destinationBusy", load.destination());
    }

    private MoveLoad fetchMoveLoad(SenderMove senderMove) {
        MoveSample move = senderMove.move();
        Period period =
                new Period(move.startMs() - MOVE_MARGIN_MS, move.startMs() + move.durationMs() + MOVE_MARGIN_MS);
        List<CompletableFuture<Double>> percents = Stream.of(senderMove.sender(), move.source(), move.destination())
                .map(machine -> source.fetchUsage(machine, period).thenApply(Usage::getBusyPercent))
                .toList();
        return new MoveLoad(
                senderMove,
                percents.get(0).join(),
                percents.get(1).join(),
                percents.get(2).join());
    }

    private Map<String, Usage> fetchAllMachines(Period period) {
        Map<String, CompletableFuture<Usage>> answers = new TreeMap<>();
        source.listMachines().forEach(machine -> answers.put(machine, source.fetchUsage(machine, period)));
        Map<String, Usage> usages = new TreeMap<>();
        answers.forEach((machine, answer) -> usages.put(machine, answer.join()));
        usages.values().removeIf(Usage::isEmpty);
        return usages;
    }

    private static List<Usage> selectUsages(Map<String, Usage> usages, Predicate<String> isSelected) {
        return usages.keySet().stream()
                .filter(isSelected)
                .map(machine -> Objects.requireNonNull(usages.get(machine)))
                .toList();
    }

    /** Returns the kinds that matter, with the most CPU time first. */
    private static List<String> listThreadKinds(Collection<Usage> usages) {
        Map<String, Double> means = new TreeMap<>();
        usages.stream()
                .flatMap(usage -> usage.rates().stream())
                .filter(rate -> rate.name().startsWith(Usage.THREAD_PREFIX))
                .forEach(rate -> means.merge(rate.name(), rate.perSecond() / usages.size(), Double::sum));
        return means.entrySet().stream()
                .filter(entry -> entry.getValue() >= MIN_LISTED_CPU_PERCENT)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static void addMeans(
            TextTable table, String figure, Map<String, Collection<Usage>> columns, ToDoubleFunction<Usage> getValue) {
        Map<String, Object> row = table.addRow();
        row.put("figure", figure);
        columns.forEach((name, usages) -> row.put(name, computeMean(usages, getValue)));
    }

    private static double computeMean(Collection<Usage> usages, ToDoubleFunction<Usage> getValue) {
        return usages.stream()
                .mapToDouble(getValue)
                .filter(Double::isFinite)
                .average()
                .orElse(Double.NaN);
    }
}
