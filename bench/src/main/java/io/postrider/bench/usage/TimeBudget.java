package io.postrider.bench.usage;

import io.postrider.bench.load.MoveSample;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.SlowSecond;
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
    private static final int BUSY_MACHINE_COUNT = 3;
    private static final double MIN_LISTED_CPU_PERCENT = 0.2;

    private final UsageSource source;
    private final List<TextTable> tables = new ArrayList<>();

    /** A move, and the machine whose devices made it. */
    public record SenderMove(String sender, MoveSample move) {}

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

    /** Adds the changes of leader, the slowest moves and sites, and the latency of hot moves by the load of their busiest machine. */
    public void addEpisodes(Period window, List<SenderMove> moves, Map<String, List<SlowSecond>> secondsByMachine) {
        EpisodeTables episodes = new EpisodeTables(source, window);
        tables.add(episodes.countEvents());
        tables.add(episodes.listSlowestMoves(moves));
        tables.add(episodes.listSlowestSeconds(secondsByMachine));

        Map<Integer, List<Long>> latenciesByLoad = new TreeMap<>();
        moves.stream()
                .filter(move -> move.move().isHot())
                .sorted(Comparator.comparingLong(move -> -move.move().maxLatencyMs()))
                .forEach(move -> latenciesByLoad
                        .computeIfAbsent(
                                fetchHighestPercent(move, episodes.findSource(move.move())) / 10 * 10,
                                _ -> new ArrayList<>())
                        .add(move.move().maxLatencyMs()));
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

    private int fetchHighestPercent(SenderMove senderMove, String sourceMachine) {
        Period period = EpisodeTables.getSampledPeriod(senderMove.move());
        return Stream.of(senderMove.sender(), sourceMachine, senderMove.move().destination())
                .map(machine -> source.fetchUsage(machine, period))
                .toList()
                .stream()
                .mapToInt(usage -> (int) Math.round(usage.join().getBusyPercent()))
                .max()
                .orElseThrow();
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
