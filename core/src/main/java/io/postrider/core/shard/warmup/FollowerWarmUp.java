package io.postrider.core.shard.warmup;

import io.postrider.core.context.ShardContext;
import io.postrider.core.handler.CodePreparation;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.WarmUpTask;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.rpc.RunSample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Keeps a follower ready to lead: a failover gives it no time to warm up, and a transfer little. */
public final class FollowerWarmUp {
    private static final long CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);
    /** The log per interval from which cold code would delay a new leader. */
    private static final int MIN_BUSY_BYTES = 16 << 10;

    private static final int MAX_CHECKED_MAILBOXES = 256;
    private static final int MAX_TASK_COUNT = 32;
    private static final int MAX_DESTINATIONS = 256;

    private final ShardContext context;
    private final StandbyEngine standby;
    private final CodeProgress progress = new CodeProgress();
    private final long startTimeMs;
    private long lastCheckNs;
    private long appliedBytes;

    public FollowerWarmUp(ShardContext context, StandbyEngine standby) {
        this.context = context;
        this.standby = standby;
        startTimeMs = context.loop().getWallClockMs();
        lastCheckNs = context.loop().getNanoTime();
    }

    /** Warms the cold JavaScript of a shard that has traffic. The replay of a log does not count, because a quorum may wait for it. */
    public void onEntryApplied(ShardState state, int entryBytes, long nowNs) {
        appliedBytes += state.timeMs > startTimeMs ? entryBytes : 0;
        if (nowNs - lastCheckNs >= CHECK_INTERVAL_NS) {
            if (appliedBytes >= MIN_BUSY_BYTES) {
                runSamples(state);
            }
            lastCheckNs = nowNs;
            appliedBytes = 0;
        }
    }

    /** Prepares for a transfer of the leadership, and then runs {@code onReady}. */
    public void prepareLeadership(ShardState state, Runnable onReady) {
        Mailbox busiest = state.getMailboxes().stream()
                .filter(Mailbox::hasGroups)
                .max(Comparator.comparingLong(mailbox -> mailbox.inbox.getByteCount()))
                .orElse(null);
        if (busiest == null) {
            onReady.run();
            return;
        }
        List<GroupDefinition> definitions =
                Arrays.stream(busiest.groups).map(Group::getLatestDefinition).toList();
        // The leader's handover commits most runs while the worker starts.
        List<WarmUpTask> tasks = createTasks(
                Stream.concat(Stream.of(busiest), state.getMailboxes().stream().limit(MAX_CHECKED_MAILBOXES)),
                context.engine()::isCold,
                RunSampler::copySamples);
        CodePreparation.prepareAcceptedGroups(standby, definitions, _ -> {
            var _ = WarmUp.start(
                    context,
                    listUnconnectedDestinations(state),
                    onLoaded -> standby.startStandby(definitions, onLoaded),
                    tasks,
                    onReady);
        });
    }

    private void runSamples(ShardState state) {
        Predicate<GroupDefinition> needsSamples =
                definition -> isSandboxed(definition) && context.engine().needsSamples(definition);
        List<Mailbox> mailboxes =
                state.getMailboxes().stream().limit(MAX_CHECKED_MAILBOXES).toList();
        progress.recordCursors(mailboxes.stream()
                .flatMap(mailbox -> Arrays.stream(mailbox.groups))
                .filter(group -> needsSamples.test(group.definition))
                .toList());
        List<WarmUpTask> tasks = createTasks(
                mailboxes.stream().sorted(Comparator.comparingLong(mailbox -> -mailbox.inbox.getEventCount())),
                needsSamples.and(progress::hasCommitted),
                RunSampler::copyCommonSamples);
        if (!tasks.isEmpty()) {
            context.engine().runSamples(tasks);
        }
    }

    /** Java code can act outside its context, so it runs only on a node that is about to own its mailbox. */
    private static boolean isSandboxed(GroupDefinition definition) {
        return definition.code().language() == GroupCode.Language.JAVASCRIPT;
    }

    private static List<WarmUpTask> createTasks(
            Stream<Mailbox> mailboxes,
            Predicate<GroupDefinition> needsWarmUp,
            Function<Mailbox, List<RunSample>> sampler) {
        List<WarmUpTask> tasks = new ArrayList<>();
        mailboxes
                .takeWhile(_ -> tasks.size() < MAX_TASK_COUNT)
                .filter(mailbox -> Arrays.stream(mailbox.groups).anyMatch(group -> needsWarmUp.test(group.definition)))
                .forEach(mailbox -> {
                    for (RunSample sample : sampler.apply(mailbox)) {
                        GroupDefinition definition = mailbox.groups[sample.groupIndex()].definition;
                        if (needsWarmUp.test(definition)) {
                            tasks.add(new WarmUpTask(mailbox.name, definition, sample));
                        }
                    }
                });
        return tasks;
    }

    private List<String> listUnconnectedDestinations(ShardState state) {
        return state.getMailboxes().stream()
                .flatMap(mailbox -> mailbox.getRoutes().stream())
                .map(route -> route.destination)
                .distinct()
                .limit(MAX_DESTINATIONS)
                .filter(name -> !context.cluster().isConnectedTo(name))
                .toList();
    }
}
