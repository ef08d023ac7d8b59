package io.postrider.core.shard.report;

import io.postrider.protocol.cluster.ShardReport.Problem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Counts all problems of a shard, and describes the first of each kind. */
final class ProblemList {
    static final int MAX_LISTED = 100;

    final List<Problem> listed = new ArrayList<>();
    private final int[] counts = new int[Problem.Kind.values().length];

    void addProblem(Problem.Kind kind, String mailbox, String group, Supplier<String> detail) {
        if (counts[kind.ordinal()]++ < MAX_LISTED) {
            listed.add(new Problem(kind, mailbox, group, detail.get()));
        }
    }

    void addProblem(Problem problem) {
        if (counts[problem.kind().ordinal()]++ < MAX_LISTED) {
            listed.add(problem);
        }
    }

    void setCount(Problem.Kind kind, int count) {
        counts[kind.ordinal()] = count;
    }

    List<Integer> listCounts() {
        return Arrays.stream(counts).boxed().toList();
    }
}
