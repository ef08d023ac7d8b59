package io.postrider.simulator.workload;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.check.ReplayChecker;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Attaches and replaces groups with replays and as shadows. {@link ReplayChecker} judges the runs. */
final class ReplayActions {
    private static final List<String> TWIN_NAMES =
            List.of(ReplayChecker.TWIN, ReplayChecker.TWIN + "-1", ReplayChecker.TWIN + "-2");
    private static final List<String> TIMER_NAMES = List.of("short", "long");

    private final CheckedCluster checked;
    private final Scheduler scheduler;
    private final CallTracker calls;
    private final GroupFactory groups;

    ReplayActions(CheckedCluster checked, CallTracker calls, GroupFactory groups) {
        this.checked = checked;
        this.calls = calls;
        this.groups = groups;
        scheduler = checked.cluster().getScheduler();
    }

    /** The handlers of a twin depend only on their event, and count their timers from it. */
    static void executeTwinRun(Run run) {
        ReceivedMessage message = run.getInvocation().message();
        if (message == null) {
            run.emitEffect(new Effect.Log("run " + run.getId()));
            return;
        }
        SplittableRandom random = new SplittableRandom(Arrays.hashCode(message.body()));
        String timerName = TIMER_NAMES.get(random.nextInt(TIMER_NAMES.size()));
        if (message.eventTimeMs() == EventRecord.UNSTAMPED || message.countsFromRun()) {
            run.emitEffect(new Effect.SetTimer(ReplayChecker.RUN_TIMER, 1 + random.nextInt(1000), false));
        } else if (random.nextInt(10) == 0) {
            run.emitEffect(new Effect.CancelTimer(timerName));
        } else {
            run.emitEffect(
                    new Effect.SetTimer(timerName, 1 + random.nextInt(timerName.equals("short") ? 30 : 1000), false));
        }
        if (random.nextInt(4) == 0) {
            run.emitEffect(new Effect.Log("run " + run.getId()));
        }
    }

    /** Gives some mailboxes with retention a live twin. */
    MailboxSpec addTwin(MailboxSpec spec) {
        if (spec.retention() == null || scheduler.drawChance(0.4)) {
            return spec;
        }
        List<GroupSpec> all = Stream.concat(
                        spec.groups().stream(), Stream.of(groups.defineGroup(ReplayChecker.TWIN, null, true)))
                .toList();
        return new MailboxSpec(spec.name(), spec.target(), all, spec.controller(), spec.retention());
    }

    void attachGroup(ClusterClient client, String selector) {
        boolean isTwin = scheduler.drawChance(0.5);
        GroupSpec spec =
                groups.defineGroup(scheduler.drawElement(isTwin ? TWIN_NAMES : GroupFactory.NAMES), null, false);
        ReplayOptions start = drawStart(selector, isTwin);
        ReplayOptions options = switch (scheduler.getRandom().nextInt(6)) {
            case 0 -> ReplayOptions.SHADOW;
            case 1 -> start.withShadow(true);
            case 2 -> start.withDeliversEffects(true);
            default -> start;
        };
        calls.trackCall(
                "attachGroup " + spec.name() + " " + options,
                selector,
                client.attachGroup(Selector.of(selector), List.of(spec), options),
                ErrorCode.GROUP_CONFLICT,
                ErrorCode.GROUP_SUSPENDED,
                ErrorCode.MISSED_MESSAGES,
                ErrorCode.INVALID_ARGUMENT);
    }

    void replaceGroup(ClusterClient client, String selector) {
        boolean isTwin = scheduler.drawChance(0.3);
        GroupSpec spec =
                groups.defineGroup(scheduler.drawElement(isTwin ? TWIN_NAMES : GroupFactory.NAMES), null, false);
        ReplayOptions options = drawStart(selector, isTwin);
        List<GroupHistory> finishedGroups = streamDeliveringGroups(spec.name())
                .filter(group -> group.removed || !group.state.isReplaying())
                .toList();
        calls.trackCall(
                "replaceGroup " + spec.name() + " " + options,
                selector,
                client.replaceGroup(Selector.of(selector), spec, options)
                        .<Void>thenApply(_ -> null)
                        .exceptionallyCompose(error -> isJustifiedConflict(error, spec.name(), finishedGroups)
                                ? CompletableFuture.completedFuture(null)
                                : CompletableFuture.failedFuture(error)),
                ErrorCode.GROUP_NOT_FOUND,
                ErrorCode.MISSED_MESSAGES,
                ErrorCode.INVALID_ARGUMENT);
    }

    /** Returns whether {@code error} names a group whose replay with {@code deliversEffects} was unfinished during the call. */
    private boolean isJustifiedConflict(Throwable error, String groupName, List<GroupHistory> finishedGroups) {
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        return cause instanceof PostriderException exception
                && exception.getCode() == ErrorCode.GROUP_CONFLICT
                && streamDeliveringGroups(groupName)
                        .filter(group -> !finishedGroups.contains(group))
                        .anyMatch(group -> String.valueOf(exception.getMessage())
                                .contains("'" + group.mailbox.name + "' has yet to deliver the effects"));
    }

    private Stream<GroupHistory> streamDeliveringGroups(String groupName) {
        return checked.history().mailboxes.values().stream()
                .flatMap(mailbox -> mailbox.groups.values().stream())
                .filter(group -> group.name.equals(groupName)
                        && group.state.replay != null
                        && group.state.replay.options.deliversEffects());
    }

    void listRecordedEffects(ClusterClient client, String selector) {
        calls.trackCall(
                "listRecordedEffects",
                selector,
                client.listRecordedEffects(Selector.of(selector), scheduler.drawElement(GroupFactory.NAMES)),
                ErrorCode.GROUP_NOT_FOUND,
                ErrorCode.GROUP_SUSPENDED);
    }

    private ReplayOptions drawStart(String selector, boolean isTwin) {
        MailboxHistory mailbox = checked.history().findConfirmedMailbox(selector);
        ReplayOptions options = ReplayOptions.FROM_START;
        if (!isTwin && mailbox != null && !mailbox.events.isEmpty() && scheduler.drawChance(0.5)) {
            int index = scheduler.getRandom().nextInt(mailbox.events.size());
            SentMessage message = mailbox.events.get(index).message();
            options = message == null || scheduler.drawChance(0.5)
                    ? ReplayOptions.fromOffset(mailbox.state.toReaderOffset(index))
                    : ReplayOptions.fromTimeMs(
                            Objects.requireNonNull(message.acceptance).record().acceptedAtMs());
        }
        return options.withForce(scheduler.drawChance(0.5));
    }
}
