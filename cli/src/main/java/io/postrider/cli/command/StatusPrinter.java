package io.postrider.cli.command;

import static io.postrider.server.view.Trees.createObject;

import io.postrider.cli.io.Output;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.MachineStatus;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.value.JsonValues;
import io.postrider.server.view.Trees;
import io.postrider.server.view.Views;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Prints a cluster's status as JSON, as complete tables, or as a summary of bounded length. */
final class StatusPrinter {
    private static final int SUMMARY_ROW_COUNT = 5;
    private static final int SUMMARY_NODE_COUNT = 12;
    private static final int SUMMARY_REASON_LENGTH = 200;

    private record Section(String key, String title, List<Map<String, @Nullable Object>> rows) {}

    private StatusPrinter() {}

    static void printJson(PrintWriter out, ClusterStatus status) {
        Map<String, @Nullable Object> tree = createObject(
                "healthy", status.isHealthy(),
                "reasons", status.reasons(),
                "partial", status.isPartial(),
                "mailboxCount", status.sumReports(ShardReport::mailboxCount),
                "moveCount", status.sumReports(ShardReport::moveCount),
                "suspendedGroupCount", status.sumReports(ShardReport::suspendedGroupCount),
                "deadLetterCount", status.sumReports(ShardReport::deadLetterCount));
        listSections(status).forEach(section -> tree.put(section.key(), section.rows()));
        out.println(JsonValues.toJson(Trees.encodeTree(tree)));
    }

    static void printAll(PrintWriter out, ClusterStatus status) {
        printHeading(out, status, status.reasons());
        listSections(status).forEach(section -> printSection(out, section));
    }

    static void printSummary(PrintWriter out, ClusterStatus status) {
        printHeading(
                out,
                status,
                status.listReasons(status.reasonGroups().size() > 2 ? 1 : 3).stream()
                        .map(reason -> reason.length() > SUMMARY_REASON_LENGTH
                                ? reason.substring(0, SUMMARY_REASON_LENGTH) + "..."
                                : reason)
                        .toList());
        // The reasons already name suspended groups and under-replicated shards.
        Set<String> keys = Set.of(
                status.nodes().size() > SUMMARY_NODE_COUNT ? "machines" : "nodes", "lagging", "hottest", "moves");
        for (Section section : listSections(status)) {
            if (keys.contains(section.key())) {
                boolean isComplete =
                        section.key().equals("nodes") || section.rows().size() <= SUMMARY_ROW_COUNT;
                printSection(
                        out,
                        isComplete
                                ? section
                                : new Section(
                                        section.key(),
                                        section.title() + " (--all shows more)",
                                        section.rows().subList(0, SUMMARY_ROW_COUNT)));
            }
        }
    }

    private static void printHeading(PrintWriter out, ClusterStatus status, List<String> reasons) {
        out.printf(
                "The cluster is %s: %s mailboxes, %s moves, %s suspended groups, %s dead letters%n",
                status.isHealthy() ? "healthy" : "unhealthy",
                status.sumReports(ShardReport::mailboxCount),
                status.sumReports(ShardReport::moveCount),
                status.sumReports(ShardReport::suspendedGroupCount),
                status.sumReports(ShardReport::deadLetterCount));
        List<MachineStatus> machines = status.listMachines();
        out.printf(
                "%s of %s machines and %s of %s nodes are up.%s%n",
                machines.stream()
                        .filter(machine -> machine.state().equals("up"))
                        .count(),
                machines.size(),
                status.countUpNodes(),
                machines.stream().mapToInt(MachineStatus::nodeCount).sum(),
                status.isPartial() ? " The totals omit the shards without a leader." : "");
        reasons.forEach(reason -> out.println("  - " + Output.escapeControlCharacters(reason)));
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
        var machines = status.listMachines().stream()
                .map(machine -> createObject(
                        "name",
                        machine.name(),
                        "site",
                        machine.site(),
                        "state",
                        machine.state(),
                        "nodeCount",
                        machine.nodeCount(),
                        "upNodeCount",
                        machine.upNodeCount(),
                        "mailboxCount",
                        machine.mailboxCount()));
        var lagging = status.listLagging().stream()
                .map(lag -> createObject(
                        "mailbox",
                        lag.mailbox(),
                        "group",
                        lag.group(),
                        "oldestUnhandledAgeMs",
                        lag.oldestUnhandledAgeMs(),
                        "backlog",
                        lag.backlog(),
                        "suspended",
                        lag.suspended()));
        var hottest = status.listHottest().stream()
                .map(hot -> createObject(
                        "mailbox",
                        hot.mailbox(),
                        "messagesPerSecond",
                        Math.round(hot.messagesPerSecond() * 10) / 10.0));
        return List.of(
                new Section("machines", "Machines", machines.toList()),
                new Section(
                        "nodes",
                        "Nodes",
                        status.nodes().stream().map(StatusPrinter::describeNode).toList()),
                new Section("lagging", "Most lagging mailboxes", lagging.toList()),
                new Section("hottest", "Hottest mailboxes", hottest.toList()),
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
        if (section.rows().isEmpty()) {
            return;
        }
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
