package io.postrider.cli.command;

import static io.postrider.server.view.Trees.createObject;

import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.io.Output;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.model.ShardReport;
import io.postrider.protocol.value.JsonValues;
import io.postrider.server.view.Trees;
import io.postrider.server.view.Views;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code postrider status}. */
@Command(
        name = "status",
        description = "Show health, nodes, moves in progress, suspended groups and under-replicated shards.")
public final class StatusCommand implements Runnable {
    private record Section(String key, String title, List<Map<String, @Nullable Object>> rows) {}

    @Mixin
    private final ClusterConnection connection = new ClusterConnection();

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean printsJson;

    @Override
    public void run() {
        try (connection) {
            ClusterStatus status = connection.getClient().getStatus().join();
            PrintWriter out = connection.getOutput().out();
            Map<String, @Nullable Object> summary = createObject(
                    "healthy", status.isHealthy(),
                    "reasons", status.reasons(),
                    "mailboxCount", sumReports(status, ShardReport::mailboxCount),
                    "moveCount", sumReports(status, ShardReport::moveCount),
                    "suspendedGroupCount", sumReports(status, ShardReport::suspendedGroupCount),
                    "deadLetterCount", sumReports(status, ShardReport::deadLetterCount));
            if (printsJson) {
                listSections(status).forEach(section -> summary.put(section.key(), section.rows()));
                out.println(JsonValues.toJson(Trees.encodeTree(summary)));
                return;
            }
            out.printf(
                    "The cluster is %s: %s mailboxes, %s moves, %s suspended groups, %s dead letters%n",
                    status.isHealthy() ? "healthy" : "unhealthy",
                    summary.get("mailboxCount"),
                    summary.get("moveCount"),
                    summary.get("suspendedGroupCount"),
                    summary.get("deadLetterCount"));
            status.reasons().forEach(reason -> out.println("  - " + Output.escapeControlCharacters(reason)));
            listSections(status).stream()
                    .filter(section -> !section.rows().isEmpty())
                    .forEach(section -> printSection(out, section));
        }
    }

    private static long sumReports(ClusterStatus status, ToLongFunction<ShardReport> getCount) {
        return status.reports().stream().mapToLong(getCount).sum();
    }

    private static List<Section> listSections(ClusterStatus status) {
        var moves = status.reports().stream()
                .flatMap(report -> report.moves().stream())
                .map(move -> createObject("mailbox", move.mailbox(), "phase", move.phase(), "ageMs", move.ageMs()));
        var suspendedGroups = status.reports().stream()
                .flatMap(report -> report.problems().stream())
                .filter(problem -> problem.kind() == ShardReport.Problem.Kind.SUSPENDED_GROUP)
                .map(problem -> createObject(
                        "mailbox", problem.mailbox(), "group", problem.group(), "error", problem.detail()));
        var shards = status.degradedShards().stream()
                .map(shard -> createObject(
                        "shardId", shard.shardId(),
                        "hasLeader", shard.hasLeader(),
                        "liveReplicaCount", shard.liveReplicaCount(),
                        "reason", shard.reason()));
        return List.of(
                new Section(
                        "nodes",
                        "Nodes",
                        status.nodes().stream().map(StatusCommand::describeNode).toList()),
                new Section("moves", "Moves in progress", moves.toList()),
                new Section("suspendedGroups", "Suspended groups", suspendedGroups.toList()),
                new Section("underReplicatedShards", "Under-replicated shards", shards.toList()));
    }

    private static Map<String, @Nullable Object> describeNode(NodeStatus node) {
        Map<String, @Nullable Object> view = Views.describeNode(node);
        view.put("mailboxCount", node.mailboxCount());
        view.put("pid", node.process().pid());
        view.put("httpUrl", node.process().httpUrl());
        view.put("dataDir", node.process().dataDirectory());
        return view;
    }

    private static void printSection(PrintWriter out, Section section) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.copyOf(section.rows().getFirst().keySet()));
        for (Map<String, @Nullable Object> row : section.rows()) {
            rows.add(row.values().stream()
                    .map(cell -> Output.escapeControlCharacters(String.valueOf(cell)))
                    .toList());
        }
        StringBuilder format = new StringBuilder();
        for (int column = 0; column < rows.getFirst().size(); column++) {
            int width = 0;
            for (List<String> row : rows) {
                width = Math.max(width, row.get(column).length());
            }
            format.append("  %-").append(width).append('s');
        }
        out.println("\n" + section.title());
        rows.forEach(
                row -> out.println(format.toString().formatted(row.toArray()).stripTrailing()));
    }
}
