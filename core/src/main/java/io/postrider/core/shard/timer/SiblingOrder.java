package io.postrider.core.shard.timer;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.SendStamp;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.model.Uncertainty;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps each sending group of a relay within its tolerance of the other groups, because their sends share channels that must stay sorted.
 * A group that has never sent runs ahead freely. Otherwise a backlog would shrink by only one tolerance with each batch.
 */
public final class SiblingOrder {
    private SiblingOrder() {}

    /** Returns the greatest event time that {@code group} may run now. It must have an event to run. */
    public static long findLimitMs(Leadership leadership, Group group) {
        Mailbox relay = group.mailbox;
        if (!group.hasRelayed || !sharesChannels(group)) {
            return Long.MAX_VALUE;
        }
        // A group whose outbox is full may wait for good.
        long siblingMs = findSiblingTimeMs(group, sibling -> !leadership.growth.isPaused(sibling));
        long limitMs = siblingMs == Long.MAX_VALUE ? siblingMs : siblingMs + relay.getToleranceMs();
        long nowMs = leadership.clock.getNowMs();
        int timeoutMs = leadership.context.settings().time().stallTimeoutMs();
        long ownMs = group.findPendingTimeMs();
        if (ownMs <= siblingMs) {
            group.siblingWaitStartMs = 0;
        } else if (ownMs > limitMs && group.siblingWaitStartMs == 0) {
            group.siblingWaitStartMs = nowMs;
            leadership.schedule(timeoutMs, () -> {
                if (group.siblingWaitStartMs == nowMs && !group.removed) {
                    leadership.state.listener.onMailboxChanged(relay);
                }
            });
        }
        // A slow group must not harm the others for long.
        return group.siblingWaitStartMs != 0 && nowMs - group.siblingWaitStartMs >= timeoutMs
                ? Long.MAX_VALUE
                : limitMs;
    }

    /** Returns false if {@code effects} have the group's first send and are too far ahead, so that their runs must be repeated in order. */
    public static boolean admitSends(Group group, List<Effect> effects) {
        if (effects.isEmpty() || group.hasRelayed || !sharesChannels(group)) {
            return true;
        }
        long lastMs = Long.MIN_VALUE;
        for (Effect effect : effects) {
            SendStamp stamp = effect instanceof Effect.Send send ? send.stamp() : null;
            if (stamp != null) {
                group.hasRelayed = true;
                lastMs = Math.max(lastMs, stamp.timeMs());
            }
        }
        return !group.hasRelayed || lastMs - group.mailbox.getToleranceMs() <= findSiblingTimeMs(group, _ -> true);
    }

    private static boolean sharesChannels(Group group) {
        return group.mailbox.feedsTimers() && group.mailbox.groups.length > 1 && group.sendsInOrder();
    }

    /** Returns the mark of a send with {@code timeMs}, which another group may follow with an earlier one. */
    static int findMark(Group group, long timeMs) {
        Mailbox relay = group.mailbox;
        boolean isAhead = relay.groups.length > 1
                && (Arrays.stream(relay.groups).anyMatch(sibling -> sibling.error != null && sibling.sendsInOrder())
                        || timeMs - relay.getToleranceMs() > findSiblingTimeMs(group, _ -> true));
        return isAhead ? TimeFlags.createMark(Uncertainty.STALLED_RELAY) : TimeFlags.NO_MARK;
    }

    private static long findSiblingTimeMs(Group group, Predicate<Group> isAwaited) {
        long timeMs = Long.MAX_VALUE;
        for (Group sibling : group.mailbox.groups) {
            if (sibling != group
                    && sibling.error == null
                    && sibling.sendsInOrder()
                    && sibling.executedOffset < group.mailbox.inbox.getPredictedOffset()
                    && isAwaited.test(sibling)) {
                long pendingMs = sibling.findPendingTimeMs();
                timeMs = pendingMs == EventRecord.UNSTAMPED ? timeMs : Math.min(timeMs, pendingMs);
            }
        }
        return timeMs;
    }
}
