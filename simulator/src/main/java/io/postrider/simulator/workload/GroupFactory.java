package io.postrider.simulator.workload;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.MailboxHistory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Defines groups with unique code, by which it recognizes a request that takes effect twice or without a commit. */
final class GroupFactory implements HistoryListener {
    static final List<String> NAMES = List.of("first", "second", "messages", "timers");

    private static final int REQUEST_RETENTION_SWEEPS = 15;

    private final CheckedCluster checked;
    private final SimulatedCluster cluster;
    private final History history;
    private final List<Origin> origins = new ArrayList<>();

    /** {@code run} is null for the request of a client. */
    private record Origin(@Nullable Run run, boolean isCreation, long timeMs, List<MailboxHistory> attachedTo) {}

    GroupFactory(CheckedCluster checked) {
        this.checked = checked;
        cluster = checked.cluster();
        history = checked.history();
    }

    GroupSpec defineGroup(String name, @Nullable Run run, boolean isCreation) {
        int handlerMask = switch (name) {
            case "messages" -> Handler.MESSAGE.getMask();
            case "timers" -> Handler.ATTACH.getMask() | Handler.TIMER.getMask() | Handler.ARRIVAL.getMask();
            default -> Handler.ALL_MASK;
        };
        origins.add(new Origin(run, isCreation, history.getNowMs(), new ArrayList<>()));
        GroupSpec.ErrorPolicy onError = cluster.getScheduler().drawElement(List.of(GroupSpec.ErrorPolicy.values()));
        return HandlerRuntime.defineGroup(name, Integer.toString(origins.size() - 1), handlerMask, onError);
    }

    MailboxSpec defineMailbox(String name, @Nullable Run run) {
        List<GroupSpec> groups = new ArrayList<>();
        for (String group : NAMES) {
            if (cluster.getScheduler().drawChance(0.4)) {
                groups.add(defineGroup(group, run, true));
            }
        }
        return new MailboxSpec(name, drawTarget(), groups, null);
    }

    Target drawTarget() {
        Scheduler scheduler = cluster.getScheduler();
        NodeInfo node = scheduler.drawElement(cluster.getNodes()).getInfo();
        return switch (scheduler.getRandom().nextInt(8)) {
            case 0 -> Target.ANY;
            case 1, 2 -> Target.ofSite(node.site());
            case 3, 4 -> Target.ofMachine(node.machine());
            default -> Target.ofNode(node.getName());
        };
    }

    @Override
    public void onGroupAttached(GroupHistory group) {
        Origin origin = origins.get(
                Integer.parseInt(new String(group.state.definition.code().content(), StandardCharsets.UTF_8)));
        Run run = origin.run();
        checked.require(
                Property.P3,
                run == null || history.findCommittingGroup(run) != null,
                () -> group + " was attached by the uncommitted " + run);
        long retentionMs = (long) REQUEST_RETENTION_SWEEPS
                * cluster.getSpec().settings().shard().sweepPeriodMs();
        boolean isRepeated = origin.isCreation()
                ? !origin.attachedTo().isEmpty()
                : origin.attachedTo().contains(group.mailbox) && history.getNowMs() - origin.timeMs() < retentionMs / 2;
        checked.require(
                run == null ? Property.OPERATIONS : Property.P3,
                !isRepeated,
                () -> "the " + (origin.isCreation() ? "create" : "attach") + " request behind " + group
                        + " already took effect on " + origin.attachedTo());
        origin.attachedTo().add(group.mailbox);
    }
}
