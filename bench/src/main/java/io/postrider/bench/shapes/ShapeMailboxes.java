package io.postrider.bench.shapes;

import io.postrider.bench.mailbox.Groups;
import io.postrider.bench.mailbox.Layout;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The mailboxes and groups of a shape. Stage 0 is the rigs of {@code layout}, and the last stage sends to its results. */
record ShapeMailboxes(Shape shape, Layout layout) {
    static String getGroupName(int groupIndex) {
        return "group-" + groupIndex;
    }

    int countGroups(int stage) {
        return stage == 0 ? shape.groups() : 1;
    }

    String getPrefix(int stage) {
        if (stage > shape.chainLength()) {
            return layout.getOutputPrefix();
        }
        return stage == 0 ? layout.getStagePrefix(0) : layout.prefix() + "stage-" + stage + "/";
    }

    void createMailboxes(PostriderClient client) {
        layout.createMailboxes(client, defineGroups(0), layout::getSiteIndex, null);
        for (int stage = 1; stage <= shape.chainLength(); stage++) {
            IntFunction<List<GroupSpec>> listGroups = defineGroups(stage);
            List<MailboxSpec> specs = new ArrayList<>();
            for (int index = 0; index < shape.countMailboxes(stage); index++) {
                specs.add(new MailboxSpec(
                        getPrefix(stage) + index, layout.getLocation(index, stage), listGroups.apply(index), null));
            }
            client.createMailboxes(specs).join();
        }
    }

    /** Returns the groups by mailbox index. They use the shape's distinct sources in turn. */
    private IntFunction<List<GroupSpec>> defineGroups(int stage) {
        int groupCount = countGroups(stage);
        Map<Integer, List<GroupSpec>> groupsByFirstSource = new HashMap<>();
        return mailboxIndex -> groupsByFirstSource.computeIfAbsent(
                mailboxIndex * groupCount % shape.sources(),
                firstSource -> IntStream.range(0, groupCount)
                        .mapToObj(index -> Groups.defineRevision(
                                getGroupName(index),
                                "shape.js",
                                (firstSource + index) % shape.sources(),
                                createParams(stage, index)))
                        .toList());
    }

    /** Only a mailbox's first group has effects. */
    private Map<String, ?> createParams(int stage, int groupIndex) {
        boolean last = stage == shape.chainLength();
        return Map.of(
                "stage", stage,
                "mailboxCount", shape.mailboxes(),
                "container", shape.container().name(),
                "entries", shape.countEntries(stage),
                "nesting", shape.nesting(),
                "timers", shape.timers().name(),
                "timerMs", shape.timerMs(),
                "nextPrefix", groupIndex == 0 ? getPrefix(stage + 1) : "",
                "nextCount", last ? layout.outputCount() : shape.countMailboxes(stage + 1),
                "fanIn", last ? 1 : shape.fanIn());
    }
}
