package io.postrider.bench.usage;

import io.postrider.bench.load.MoveSample;
import io.postrider.bench.load.SlowSecond;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The tables of the episodes that decide a campaign's p99, with the loads and the logs of their sites. */
final class EpisodeTables {
    private static final int ROW_COUNT = 16;

    /** A move is shorter than the interval between a machine's samples. */
    private static final int SAMPLE_MARGIN_MS = 500;

    /** A change of leader delays messages for this long. */
    private static final int EVENT_MARGIN_MS = 3000;

    private static final int CLOCK_SKEW_MS = 100;

    private final UsageSource source;
    private final Period window;
    private final ShardEvents events;

    EpisodeTables(UsageSource source, Period window) {
        this.source = source;
        this.window = window;
        events = new ShardEvents(source, window.widenBy(EVENT_MARGIN_MS));
    }

    TextTable countEvents() {
        TextTable table = new TextTable("shardEvents");
        table.addRow().putAll(events.countKinds(window));
        return table;
    }

    TextTable listSlowestMoves(List<TimeBudget.SenderMove> moves) {
        TextTable table = new TextTable("slowestMoves");
        moves.stream()
                .sorted(Comparator.comparingLong(
                                (TimeBudget.SenderMove move) -> -move.move().slowMessageCount())
                        .thenComparingLong(move -> -move.move().maxLatencyMs()))
                .limit(ROW_COUNT)
                .forEach(move -> addMove(table.addRow(), move.sender(), move.move()));
        return table;
    }

    /** Has at most one row for each machine with devices. */
    TextTable listSlowestSeconds(Map<String, List<SlowSecond>> secondsByMachine) {
        TextTable table = new TextTable("slowestSites");
        secondsByMachine.entrySet().stream()
                .filter(entry -> !entry.getValue().isEmpty())
                .sorted(Comparator.comparingLong(entry -> -countSlowOutputs(entry.getValue())))
                .limit(ROW_COUNT)
                .forEach(entry -> addSite(table.addRow(), entry.getKey(), entry.getValue()));
        return table;
    }

    /** The source's own log knows it even if another process made the previous move. */
    String findSource(MoveSample move) {
        return findLoggedMove(move).map(ShardEvents.LoggedMove::source).orElse(move.source());
    }

    static Period getSampledPeriod(MoveSample move) {
        return new Period(move.startMs(), move.startMs() + move.durationMs()).widenBy(SAMPLE_MARGIN_MS);
    }

    private Optional<ShardEvents.LoggedMove> findLoggedMove(MoveSample move) {
        return events.findMove(
                move.mailbox(), new Period(move.startMs(), move.startMs() + move.durationMs()).widenBy(CLOCK_SKEW_MS));
    }

    private void addMove(Map<String, Object> row, String sender, MoveSample move) {
        Period period = getSampledPeriod(move);
        String sourceMachine = findSource(move);
        row.put("mailbox", move.mailbox());
        row.put("start", Instant.ofEpochMilli(move.startMs()).toString());
        row.put("durationMs", move.durationMs());
        row.put("maxLatencyMs", move.maxLatencyMs());
        row.put("slowMessages", move.slowMessageCount());
        row.put(
                "sourceStepsMs",
                findLoggedMove(move).map(ShardEvents.LoggedMove::steps).orElse(""));
        row.put("senderSite", formatSiteLoads(sender, period));
        row.put("sourceSite", formatSiteLoads(sourceMachine, period));
        row.put("destinationSite", formatSiteLoads(move.destination(), period));
        row.put("events", formatEvents(List.of(sender, sourceMachine, move.destination()), period, move.startMs()));
    }

    private void addSite(Map<String, Object> row, String machine, List<SlowSecond> seconds) {
        SlowSecond worst = seconds.stream()
                .max(Comparator.comparingInt(SlowSecond::outputCount))
                .orElseThrow();
        Period period = new Period(worst.startMs(), worst.startMs() + 1000);
        row.put("slowOutputs", countSlowOutputs(seconds));
        row.put("slowSeconds", seconds.size());
        row.put(
                "maxLatencyMs",
                seconds.stream().mapToLong(SlowSecond::maxLatencyMs).max().orElseThrow());
        row.put("siteInWindow", formatSiteLoads(machine, window));
        row.put("worstSecond", Instant.ofEpochMilli(worst.startMs()).toString());
        row.put("siteInThatSecond", formatSiteLoads(machine, period));
        row.put("events", formatEvents(List.of(machine), window, worst.startMs()));
    }

    private static long countSlowOutputs(List<SlowSecond> seconds) {
        return seconds.stream().mapToLong(SlowSecond::outputCount).sum();
    }

    private String formatEvents(List<String> machines, Period period, long originMs) {
        Set<String> siteMachines = new HashSet<>();
        machines.forEach(machine -> siteMachines.addAll(source.listSiteMachines(machine)));
        return events.formatEvents(siteMachines, period.widenBy(EVENT_MARGIN_MS), originMs);
    }

    /** Lists {@code machine} and then the others of its site, each with its busy and its steal percentage. */
    private String formatSiteLoads(String machine, Period period) {
        return source.listSiteMachines(machine).stream()
                .sorted(Comparator.comparing(other -> !other.equals(machine)))
                .map(other -> source.fetchUsage(other, period)
                        .thenApply(usage -> usage.isEmpty()
                                ? other
                                : "%s %d/%d"
                                        .formatted(
                                                other,
                                                Math.round(usage.getBusyPercent()),
                                                Math.round(usage.getRate(Usage.STEAL)))))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .collect(Collectors.joining(", "));
    }
}
