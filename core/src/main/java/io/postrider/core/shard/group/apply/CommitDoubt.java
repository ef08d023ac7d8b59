package io.postrider.core.shard.group.apply;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Outbox;
import io.postrider.core.shard.inbox.state.Event;
import io.postrider.core.shard.outbox.state.RepeatCounts;
import io.postrider.core.shard.timer.apply.TimerApplier;
import io.postrider.core.shard.timer.state.Timer;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.Handler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Why a commit may repeat runs of a history that a forced recovery has lost.
 *
 * @param source the source of its effects in {@link RepeatCounts}
 * @param durationMs how much longer that history may have lasted
 */
record CommitDoubt(String source, long durationMs) {
    /** Returns null if the runs of {@code commit}, which has not applied yet, are certainly new. */
    static @Nullable CommitDoubt findDoubt(Group group, Command.Commit commit, long causeOffset) {
        Mailbox mailbox = group.mailbox;
        Outbox outbox = mailbox.readerOffsets.recoveryOffsets().isEmpty() ? null : mailbox.outbox;
        if (outbox == null || !group.sendsInOrder()) {
            return null;
        }
        List<Timer> timers = TimerApplier.listDoubtedExpirations(group, commit);
        if (!outbox.isInDoubt(causeOffset) && timers.isEmpty()) {
            return null;
        }
        long durationMs = outbox.isInDoubt(causeOffset)
                ? outbox.getLostDurationMs() + 1
                : timers.stream().mapToLong(Timer::doubtMs).max().orElseThrow();
        Set<String> sources = new HashSet<>();
        timers.forEach(timer -> sources.add("timer " + timer.name()));
        long endOffset = outbox.getSurvivorEndOffset();
        if (commit.nextOffset() <= endOffset && timers.isEmpty()) {
            return new CommitDoubt(
                    commit.handler() == Handler.MESSAGE
                            ? RepeatCounts.SURVIVOR
                            : commit.handler().name(),
                    durationMs);
        }
        // A task ends with a commit if it has an effect, so the runs before an expiration have none.
        for (long offset = Math.max(group.cursor, endOffset);
                timers.isEmpty() && offset < commit.nextOffset() && sources.size() < 2;
                offset++) {
            Event event = mailbox.inbox.readEvent(offset);
            sources.add(
                    outbox.hasMixedInput && event.kind() == Handler.MESSAGE
                            ? RepeatCounts.MIXED
                            : event.kind() + " " + event.name());
        }
        if (sources.isEmpty()) {
            sources.add(commit.handler().name());
        }
        return new CommitDoubt(sources.size() == 1 ? sources.iterator().next() : RepeatCounts.MIXED, durationMs);
    }
}
