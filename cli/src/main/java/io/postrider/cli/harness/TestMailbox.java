package io.postrider.cli.harness;

import static io.postrider.server.view.Trees.createObject;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.mailbox.Interner;
import io.postrider.core.policy.RequestValidator;
import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.protocol.calls.Arguments;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.value.Values;
import io.postrider.server.view.ReplayViews;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One mailbox on a {@link LocalEngine}, with a virtual clock. It applies timers, and only records the other effects. */
final class TestMailbox {
    /** The effects and dead letters since the caller last cleared this list, as scripts see them. */
    final List<Object> effects = new ArrayList<>();

    private final LocalEngine engine;
    private final String name;
    private final Interner interner = new Interner();
    private final Map<String, Group> groups = new LinkedHashMap<>();
    private final Map<String, Long> sequencesBySender = new HashMap<>();
    private final NavigableSet<Timer> timers = new TreeSet<>(
            Comparator.comparingLong(Timer::dueMs).thenComparing(Timer::group).thenComparing(Timer::name));
    private NodeInfo node;
    private long nowMs;
    private long nextOffset;

    private record Timer(String group, String name, long dueMs, long repeatMs) {}

    private record Group(
            GroupDefinition definition, @Nullable BriefcaseChange briefcase, Map<String, Timer> timers) {}

    TestMailbox(LocalEngine engine, String name, Target location, long nowMs) {
        Arguments.checkMailboxName(name, engine.limits);
        this.engine = engine;
        this.name = name;
        this.nowMs = nowMs;
        node = createNode(location);
    }

    long getNowMs() {
        return nowMs;
    }

    void attachGroup(GroupSpec spec) {
        GroupDefinition definition = defineGroup(spec, null);
        Group attached = groups.get(spec.name());
        if (attached == null) {
            runEvent(List.of(new Group(definition, null, new HashMap<>())), Handler.ATTACH, _ -> {});
        } else if (!attached.definition.isEquivalentTo(definition, spec.hasOrderedParams())) {
            throw new PostriderException(
                    ErrorCode.GROUP_CONFLICT, "group '" + spec.name() + "' is attached with other code or options");
        }
    }

    void replaceGroup(GroupSpec spec) {
        Group group = getGroup(spec.name());
        GroupDefinition definition = defineGroup(spec, group.definition);
        if (!definition.hasSameContent(group.definition)) {
            runEvent(List.of(new Group(definition, group.briefcase, group.timers)), Handler.REPLACE, _ -> {});
        }
    }

    EncodedValue detachGroup(String groupName) {
        runEvent(List.of(getGroup(groupName)), Handler.DETACH, _ -> {});
        EncodedValue briefcase = getBriefcase(groupName);
        timers.removeIf(timer -> timer.group.equals(groupName));
        groups.remove(groupName);
        return briefcase;
    }

    EncodedValue getBriefcase(String groupName) {
        return new EncodedValue(
                Slice.of(Values.encodeBriefcase(Objects.requireNonNull(getGroup(groupName).briefcase))));
    }

    void sendMessage(String sender, byte[] body) {
        Arguments.checkName("sender", sender, engine.limits);
        byte[] senderBytes = sender.getBytes(StandardCharsets.UTF_8);
        long sequence = sequencesBySender.merge(sender, 1L, Long::sum);
        runEvent(List.copyOf(groups.values()), Handler.MESSAGE, batch -> {
            batch.records.writeInt(EventRecord.HEADER_BYTES + senderBytes.length + body.length);
            batch.records.writeInt(Handler.MESSAGE.ordinal() | (senderBytes.length << Short.SIZE));
            batch.records.writeLong(nowMs);
            batch.records.writeLong(sequence);
            batch.records.writeRaw(senderBytes, 0, senderBytes.length);
            batch.records.writeRaw(body, 0, body.length);
        });
    }

    /** Runs each timer that is due within {@code durationMs}, at its due time. */
    void advanceTime(long durationMs) {
        long endMs = nowMs + durationMs;
        while (!timers.isEmpty() && timers.first().dueMs <= endMs) {
            Timer timer = timers.first();
            Group group = getGroup(timer.group);
            nowMs = timer.dueMs;
            cancelTimer(group, timer.name);
            if (timer.repeatMs > 0) {
                setTimer(group, new Effect.SetTimer(timer.name, timer.repeatMs, true));
            }
            runEvent(List.of(group), Handler.TIMER, batch -> batch.getTask(0).timerNames = List.of(timer.name));
        }
        nowMs = endMs;
    }

    void move(Target target) {
        node = createNode(target);
        runEvent(List.copyOf(groups.values()), Handler.ARRIVAL, _ -> {});
    }

    void failOver() {
        runEvent(List.copyOf(groups.values()), Handler.FAILOVER, _ -> {});
    }

    /** Runs every one of {@code receivers}, and then throws the failures that would suspend their group. */
    private void runEvent(List<Group> receivers, Handler handler, Consumer<WorkBatch> addArguments) {
        List<String> failures = new ArrayList<>();
        for (Group group : receivers) {
            WorkBatch batch = new WorkBatch();
            GroupDefinition previous = handler == Handler.REPLACE ? getGroup(group.definition.name()).definition : null;
            batch.loads.add(new WorkBatch.Load(0, name, group.definition, group.briefcase, previous));
            WorkBatch.Task task = batch.addTask();
            task.handler = handler;
            task.runCount = 1;
            task.firstOffset = nextOffset;
            task.nowMs = nowMs;
            task.mustCommit = true;
            addArguments.accept(batch);
            String groupName = group.definition.name();
            switch (engine.runBatch(node, batch)) {
                case TaskResult.Committed commit -> applyCommit(group, commit);
                case TaskResult.Failed failure
                when handler.consumesEvent()
                        && failure.completedCount() == 0
                        && !failure.isLoadFailure()
                        && group.definition.onError() == GroupSpec.ErrorPolicy.DEAD_LETTER ->
                    effects.add(createObject("type", "deadLetter", "group", groupName, "error", failure.message()));
                case TaskResult.Failed failure ->
                    failures.add(("group '" + groupName + "' failed: " + failure.message() + "\n" + failure.stack())
                            .strip());
                default -> failures.add("group '" + groupName + "' failed: its worker process ended");
            }
        }
        nextOffset += handler.consumesEvent() ? 1 : 0;
        if (!failures.isEmpty()) {
            throw new PostriderException(ErrorCode.GROUP_SUSPENDED, String.join("\n", failures));
        }
    }

    private void applyCommit(Group group, TaskResult.Committed commit) {
        Briefcase briefcase = new Briefcase();
        Stream.of(group.briefcase, commit.briefcase()).filter(Objects::nonNull).forEach(briefcase::apply);
        groups.put(group.definition.name(), new Group(group.definition, briefcase.read(), group.timers));
        for (Effect effect : commit.effects()) {
            switch (effect) {
                case Effect.SetTimer timer -> setTimer(group, timer);
                case Effect.CancelTimer timer -> cancelTimer(group, timer.name());
                default -> effects.add(ReplayViews.describeEffect(Effect.describeEffect(effect, 0, 0)));
            }
        }
    }

    /** A delay is at least 1 ms, so that a timer that sets itself lets the clock advance. */
    private void setTimer(Group group, Effect.SetTimer effect) {
        cancelTimer(group, effect.name());
        long delayMs = Math.clamp(effect.delayMs(), 1, Long.MAX_VALUE / 2);
        Timer timer = new Timer(group.definition.name(), effect.name(), nowMs + delayMs, effect.repeat() ? delayMs : 0);
        group.timers.put(timer.name, timer);
        timers.add(timer);
    }

    private void cancelTimer(Group group, String timerName) {
        Timer timer = group.timers.remove(timerName);
        if (timer != null) {
            timers.remove(timer);
        }
    }

    private GroupDefinition defineGroup(GroupSpec spec, @Nullable GroupDefinition replaced) {
        Failure refusal = new RequestValidator(engine.limits, true).validateGroups(List.of(spec));
        if (refusal != null) {
            throw new PostriderException(refusal.code(), refusal.message());
        }
        GroupDefinition definition = interner.define(spec, replaced, engine.limits);
        engine.prepareGroup(node, definition);
        return definition;
    }

    private Group getGroup(String groupName) {
        Group group = groups.get(groupName);
        if (group == null) {
            throw new PostriderException(
                    ErrorCode.GROUP_NOT_FOUND, "test mailbox '" + name + "' has no group '" + groupName + "'");
        }
        return group;
    }

    private static NodeInfo createNode(Target location) {
        return new NodeInfo(
                1,
                "localhost",
                0,
                1,
                "region-0",
                Objects.requireNonNullElse(location.site(), "site-0"),
                Objects.requireNonNullElse(location.machine(), "machine-0"));
    }
}
