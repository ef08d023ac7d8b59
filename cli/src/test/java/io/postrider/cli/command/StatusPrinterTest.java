package io.postrider.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.cluster.ProcessInfo;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatusPrinterTest {
    @Test
    void summaryOfTwoThousandNodesIsShortAndStartsWithTheFaults() {
        List<NodeStatus> nodes = IntStream.range(0, 2000)
                .mapToObj(index -> new NodeStatus(
                        new NodeInfo(index + 1, "127.0.0.1", 1, 1, "region", "site", "machine-" + index / 4),
                        index >= 1995 ? "down" : "up",
                        new ProcessInfo(1, "", ""),
                        0))
                .toList();
        List<String> reasons =
                IntStream.range(0, 10).mapToObj(index -> "reason " + index).toList();
        ClusterStatus status = new ClusterStatus(
                List.of(new ClusterStatus.ReasonGroup(reasons, 20_000)), true, nodes, List.of(), List.of());
        StringWriter output = new StringWriter();

        StatusPrinter.printSummary(new PrintWriter(output), status);

        assertThat(output.toString())
                .hasLineCount(14)
                .containsSubsequence(
                        "498 of 500 machines and 1995 of 2000 nodes are up",
                        "and 19997 more of this kind",
                        "machine-498",
                        "degraded",
                        "machine-499",
                        "down",
                        "machine-0");
    }
}
