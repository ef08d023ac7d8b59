package io.postrider.simulator.check;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Group;
import io.postrider.core.shard.replay.state.Replay;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.RecordedEffects;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replay starts where it was asked to, skips only gaps that have a cause, and ends. Each effect is delivered or recorded as the manual
 * says. A deterministic group has the same runs in a replay as live.
 */
public final class ReplayChecker extends Checker {
    /** The groups whose names start with this have deterministic handlers. */
    public static final String TWIN = "twin";

    /** The timer that twins set for a message without a send time. Live, it counts from the run, so its expirations differ. */
    public static final String RUN_TIMER = "run";

    /** Exceeds the difference between two wall clocks after their jumps. */
    private static final int MAX_WALL_ERROR_MS = 150_000;

    private final Map<GroupHistory, Model> models = new LinkedHashMap<>();

    /** For each mailbox, the runs of the twin that is furthest ahead. */
    private final Map<MailboxHistory, List<Step>> twinSteps = new HashMap<>();

    /** The number of matching runs of each twin that has started at the first event and has skipped none. */
    private final Map<GroupHistory, Integer> stepCounts = new HashMap<>();

    private @Nullable Takeover takeover;

    private record Takeover(MailboxHistory mailbox, int groupId, long liveOffset) {}

    /** What a handler sees. {@code offset} is -1 for a timer. */
    private record Step(long offset, String timerName, long nowMs, Uncertainty uncertainty) {}

    private static final class Model {
        /** The effects of the messages from this offset are delivered. A replacement has none until it takes over. */
        long liveOffset;

        long lastMessageOffset = -1;
        long recordedCount;

        /** The acceptance times of the messages without a send time that have set the pending timers. */
        final Map<String, Long> timerStartsMs = new HashMap<>();
    }

    ReplayChecker(SimulatedCluster cluster, History history) {
        super(Property.HISTORY, cluster, history);
    }

    @Override
    public void onGroupAttached(GroupHistory group) {
        if (group.name.startsWith(TWIN) && group.startOffset == 0) {
            stepCounts.put(group, 0);
        }
        if (group.state.replay != null) {
            Model model = models.computeIfAbsent(group, _ -> new Model());
            model.liveOffset = group.state.isSuccessor() ? Long.MAX_VALUE : group.attachOffset;
            // A replacement can take over in the command that adds it.
            if (takeover != null && takeover.groupId == group.state.id && takeover.mailbox == group.mailbox) {
                model.liveOffset = takeover.liveOffset;
            }
        }
    }

    @Override
    public void onGroupRemoved(GroupHistory removed) {
        if (!removed.isSuperseded || removed.state.isSuccessor()) {
            return;
        }
        Model own = models.get(removed);
        long liveOffset = Math.max(removed.state.cursor, own == null ? 0 : own.liveOffset);
        Group successor = Objects.requireNonNull(removed.mailbox.state.findGroup(removed.name));
        takeover = new Takeover(removed.mailbox, successor.id, liveOffset);
        Model model = models.get(removed.mailbox.groups.get(successor.id));
        if (model != null) {
            require(
                    model.lastMessageOffset < liveOffset,
                    () -> "neither " + removed + " nor its replacement delivered the effects of offset "
                            + model.lastMessageOffset);
            model.liveOffset = liveOffset;
        }
        cluster.getCoverage().count("takeover of a replayed replacement");
    }

    @Override
    public void onDeadLetter(MailboxHistory mailbox, DeadLetter letter) {
        if (letter.group().startsWith(TWIN)) {
            stepCounts.remove(mailbox.getGroup(letter.group()));
        }
    }

    @Override
    public void onRunCommitted(GroupHistory group, Run run) {
        Replay replay = group.state.replay;
        if (replay != null) {
            Model model = Objects.requireNonNull(models.get(group));
            checkEffects(group, run, replay.options, model);
            checkTimerStarts(group, run, model.timerStartsMs);
            if (replay.firstOffset != 0 || !replay.skippedGaps.isEmpty()) {
                stepCounts.remove(group);
            }
        }
        Invocation invocation = run.getInvocation();
        Integer count = stepCounts.get(group);
        if (count == null || invocation.handler() == Handler.ATTACH || RUN_TIMER.equals(invocation.timerName())) {
            return;
        }
        ReceivedMessage message = invocation.message();
        Step step = new Step(
                message == null ? -1 : message.offset(),
                invocation.timerName(),
                invocation.nowMs(),
                invocation.uncertainty());
        List<Step> steps = twinSteps.computeIfAbsent(group.mailbox, _ -> new ArrayList<>());
        if (count == steps.size()) {
            steps.add(step);
        } else {
            require(
                    step.equals(steps.get(count)),
                    () -> group + " ran " + step + ", but its twin ran " + steps.get(count));
            cluster.getCoverage().count("replayed " + invocation.handler() + " run that equals its twin's");
        }
        stepCounts.put(group, count + 1);
    }

    /** A message without a send time must not start a timer before its acceptance. */
    private void checkTimerStarts(GroupHistory group, Run run, Map<String, Long> startsMs) {
        Invocation invocation = run.getInvocation();
        Long startMs = invocation.handler() == Handler.TIMER ? startsMs.remove(invocation.timerName()) : null;
        if (startMs != null) {
            require(
                    invocation.nowMs() >= startMs - MAX_WALL_ERROR_MS,
                    () -> group + " ran timer " + invocation.timerName() + " with nowMs " + invocation.nowMs()
                            + ", but the message that set it has acceptedAtMs " + startMs);
            cluster.getCoverage().count("timer of a message without a send time in a group with a replay");
        }
        ReceivedMessage message = invocation.message();
        for (Effect effect : run.getEffects()) {
            if (effect instanceof Effect.SetTimer timer) {
                if (message != null && (message.countsFromRun() || message.eventTimeMs() == EventRecord.UNSTAMPED)) {
                    startsMs.put(timer.name(), message.acceptedAtMs());
                } else {
                    startsMs.remove(timer.name());
                }
            }
        }
    }

    private void checkEffects(GroupHistory group, Run run, ReplayOptions options, Model model) {
        model.recordedCount += run.getRecordedEffects().size();
        boolean isDelivered = run.getEffects().stream()
                .anyMatch(effect -> !(effect instanceof Effect.SetTimer || effect instanceof Effect.CancelTimer));
        ReceivedMessage message = run.getInvocation().message();
        long offset = message == null ? model.lastMessageOffset : group.mailbox.toInboxOffset(message.offset());
        model.lastMessageOffset = offset;
        boolean mustRecord = options.isShadow()
                || model.liveOffset == Long.MAX_VALUE
                || (!options.deliversEffects()
                        && (message == null
                                ? run.getInvocation().handler() == Handler.ATTACH
                                : offset < model.liveOffset));
        boolean mustDeliver = !mustRecord && (options.deliversEffects() || offset >= model.liveOffset);
        require(!mustRecord || !isDelivered, () -> group + " delivered the effects of " + run);
        require(
                !mustDeliver || run.getRecordedEffects().isEmpty(),
                () -> group + " only recorded the effects of " + run);
    }

    @Override
    @Nullable
    String findUnfinishedWork() {
        for (Map.Entry<GroupHistory, Model> entry : models.entrySet()) {
            GroupHistory group = entry.getKey();
            Replay replay = Objects.requireNonNull(group.state.replay);
            RecordedEffects recorded = replay.listEffects();
            require(
                    recorded.effects().size() + recorded.droppedCount() == entry.getValue().recordedCount,
                    () -> group + " has recorded " + recorded + ", expected " + entry.getValue().recordedCount
                            + " effects");
            checkSkippedMessages(group, replay);
            if (!group.removed && !group.mailbox.deletedByForce && group.state.isReplaying()) {
                return group + " is still replaying at offset " + group.state.cursor;
            }
        }
        return null;
    }

    private void checkSkippedMessages(GroupHistory group, Replay replay) {
        ReplayOptions options = replay.options;
        for (int offset = 0; offset < group.mailbox.events.size(); offset++) {
            SentMessage message = group.mailbox.events.get(offset).message();
            if (message == null) {
                continue;
            }
            SentMessage.Acceptance acceptance = Objects.requireNonNull(message.acceptance);
            long timeMs = acceptance.record().acceptedAtMs();
            HistoryGap gap = replay.skippedGaps.stream()
                    .filter(skipped -> skipped.offsets().contains(acceptance.readerOffset()))
                    .findFirst()
                    .orElse(null);
            boolean isRequested = switch (options.start()) {
                case LIVE -> offset >= group.attachOffset;
                case OFFSET -> acceptance.readerOffset() >= options.position();
                case TIME -> timeMs >= options.position() && offset < group.attachOffset;
            };
            if (gap != null) {
                require(
                        replay.skippedGaps.size() == Replay.MAX_GAP_COUNT
                                || RetentionChecker.hasCause(
                                        cluster, history, group.mailbox, message, gap.reason(), true),
                        () -> group + " skipped " + message + " in " + gap + " without a cause");
            } else if (options.start() == ReplayOptions.Start.TIME) {
                require(
                        offset >= replay.firstOffset || !isRequested,
                        () -> group + " with " + options + " starts after " + message);
            } else {
                require(
                        isRequested == (offset >= replay.firstOffset),
                        () -> group + " with " + options + " starts at " + replay.firstOffset);
            }
        }
    }
}
