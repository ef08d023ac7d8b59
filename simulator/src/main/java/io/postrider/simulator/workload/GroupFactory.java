package io.postrider.simulator.workload;

import io.postrider.core.handler.Effect;
import io.postrider.core.shard.outbox.state.RunningControl;
import io.postrider.core.state.Command;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.check.ReplayChecker;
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
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Defines groups with unique code, by which it recognizes a request that takes effect twice, without a commit or despite a refusal. */
final class GroupFactory implements HistoryListener {
    static final List<String> NAMES = List.of("first", "second", "messages", "timers");

    private static final int REQUEST_RETENTION_SWEEPS = 15;

    private final CheckedCluster checked;
    private final SimulatedCluster cluster;
    private final History history;
    private final List<Origin> origins = new ArrayList<>();
    private final Set<Origin> templateOrigins = Collections.newSetFromMap(new IdentityHashMap<>());

    /** {@code run} is null for the request of a client. */
    private record Origin(
            @Nullable Run run,
            boolean isCreation,
            long timeMs,
            List<MailboxHistory> attachedTo,
            Set<String> refusedNames) {}

    GroupFactory(CheckedCluster checked) {
        this.checked = checked;
        cluster = checked.cluster();
        history = checked.history();
    }

    GroupSpec defineGroup(String name, @Nullable Run run, boolean isCreation) {
        int handlerMask = switch (name) {
            case "messages" -> Handler.MESSAGE.getMask();
            case "timers" -> Handler.ATTACH.getMask() | Handler.TIMER.getMask() | Handler.ARRIVAL.getMask();
            default ->
                name.startsWith(ReplayChecker.TWIN)
                        ? Handler.ATTACH.getMask() | Handler.MESSAGE.getMask() | Handler.TIMER.getMask()
                        : Handler.ALL_MASK;
        };
        origins.add(new Origin(run, isCreation, history.getNowMs(), new ArrayList<>(), new HashSet<>()));
        GroupSpec.ErrorPolicy onError = cluster.getScheduler().drawElement(List.of(GroupSpec.ErrorPolicy.values()));
        // Requests and log entries carry large code as a reference.
        String padding = " ".repeat(origins.size() % 3 == 0 ? 4096 : 0);
        return HandlerRuntime.defineGroup(name, (origins.size() - 1) + padding, handlerMask, onError);
    }

    MailboxSpec defineMailbox(String name, @Nullable Run run) {
        List<GroupSpec> groups = new ArrayList<>();
        for (String group : NAMES) {
            if (cluster.getScheduler().drawChance(0.4)) {
                groups.add(defineGroup(group, run, true));
            }
        }
        return new MailboxSpec(name, drawTarget().withSurvivesSite(survivesSite(name)), groups, null);
    }

    /** Unlike a creation, a template takes effect any number of times. */
    MailboxSpec defineTemplate(String name) {
        MailboxSpec spec = defineMailbox(name, null);
        spec.groups().forEach(group -> templateOrigins.add(getOrigin(group)));
        // A sender waits while a fixed target has no live node, which may be forever.
        return new MailboxSpec(name, Target.ANY.withSurvivesSite(survivesSite(name)), spec.groups(), null);
    }

    /** It depends only on the name, so that a repeated creation does not conflict. */
    private boolean survivesSite(String name) {
        return cluster.getSpec().hasCrossSiteMailboxes() && name.hashCode() % 2 == 0;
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

    /** Returns whether the request with {@code spec} has taken effect on a mailbox named {@code name}. */
    boolean wasAttached(GroupSpec spec, String name) {
        return getOrigin(spec).attachedTo().stream().anyMatch(mailbox -> mailbox.name.equals(name));
    }

    /** Requires that the request with {@code specs}, which was reported as not applied to {@code name}, never takes effect there. */
    void recordRefusal(List<GroupSpec> specs, String name, ErrorCode code) {
        for (GroupSpec spec : specs) {
            // A deleted mailbox no longer knows its requests.
            if (code != ErrorCode.MAILBOX_NOT_FOUND && isRetained(getOrigin(spec))) {
                getOrigin(spec).refusedNames().add(name);
                checked.require(
                        Property.OPERATIONS,
                        !wasAttached(spec, name),
                        () -> "group " + spec.name() + " was attached to " + name + " and refused with " + code);
            }
        }
    }

    @Override
    public void onCommandCommitted(int shardId, long term, Command command) {
        if (!(command instanceof Command.CompleteControl complete) || complete.failure() == null) {
            return;
        }
        MailboxHistory source = Objects.requireNonNull(history.mailboxes.get(complete.mailboxId()));
        RunningControl control = source.state.getOrCreateOutbox().findRunningControl(complete.sequence());
        if (control != null) {
            ErrorCode code = complete.failure().code();
            switch (control.entry().effect()) {
                case Effect.CreateMailbox(MailboxSpec spec) -> recordRefusal(spec.groups(), spec.name(), code);
                case Effect.AttachGroups attach
                when code == ErrorCode.MISSED_MESSAGES ->
                    checked.require(
                            Property.OPERATIONS,
                            attach.groups().stream().anyMatch(spec -> wasAttached(spec, attach.mailbox())),
                            () -> "no group was attached to " + attach.mailbox() + ", although one missed messages");
                case Effect.AttachGroups attach -> recordRefusal(attach.groups(), attach.mailbox(), code);
                default -> {}
            }
        }
    }

    private Origin getOrigin(GroupSpec spec) {
        return origins.get(
                Integer.parseInt(new String(spec.code().content(), StandardCharsets.UTF_8).split(" ", 2)[0]));
    }

    /** Returns whether the cluster must still know the outcome of the request. */
    private boolean isRetained(Origin origin) {
        long retentionMs = (long) REQUEST_RETENTION_SWEEPS
                * cluster.getSpec().settings().shard().sweepPeriodMs();
        return origin.isCreation() || history.getNowMs() - origin.timeMs() < retentionMs / 2;
    }

    @Override
    public void onGroupAttached(GroupHistory group) {
        Origin origin = getOrigin(group.state.definition.toSpec());
        Run run = origin.run();
        checked.require(
                Property.P3,
                run == null || history.findCommittingGroup(run) != null,
                () -> group + " was attached by the uncommitted " + run);
        checked.require(
                Property.OPERATIONS,
                !origin.refusedNames().contains(group.mailbox.name) || !isRetained(origin),
                () -> group + " was attached after its request was refused");
        boolean isRepeated = origin.isCreation()
                ? !origin.attachedTo().isEmpty() && !templateOrigins.contains(origin)
                : origin.attachedTo().contains(group.mailbox) && isRetained(origin);
        checked.require(
                run == null ? Property.OPERATIONS : Property.P3,
                !isRepeated,
                () -> "the " + (origin.isCreation() ? "create" : "attach") + " request behind " + group
                        + " already took effect on " + origin.attachedTo());
        origin.attachedTo().add(group.mailbox);
    }
}
