package io.postrider.core.shard.timer;

import io.postrider.core.shard.term.Leadership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets one traversal serve a shard's rounds in a large cycle. Mailboxes that are upstream of each other have the same links
 * upstream, so the result for a later time implies the others. Those pause, and resume if it does not come.
 */
final class TraversalSharing {
    /** Bounds the delay of a round by those that start after it. */
    private static final int MAX_START_DIFFERENCE_MS = 1000;

    private static final int DEFERRAL_CHECK_INTERVAL_MS = 100;

    private final Leadership leadership;
    private final SilenceGate gate;
    /** The running traversals that may still await all their links, by the name of their mailbox. */
    private final Map<String, Share> sharesByName = new HashMap<>();

    private static final class Share {
        final UpstreamTraversal traversal;
        final List<UpstreamTraversal> followers = new ArrayList<>(0);
        long firstSentMs;
        boolean isCheckScheduled;

        Share(UpstreamTraversal traversal) {
            this.traversal = traversal;
            firstSentMs = traversal.round.getSentMs();
        }
    }

    TraversalSharing(Leadership leadership, SilenceGate gate) {
        this.leadership = leadership;
        this.gate = gate;
    }

    /** Call it between two stages. Returns true if {@code traversal} must pause, because another one serves its round. */
    boolean tryFollow(UpstreamTraversal traversal) {
        WatermarkSource.Round round = traversal.round;
        Share own = sharesByName.computeIfAbsent(round.mailbox.name, _ -> {
            round.steps.add(() -> endShare(traversal, false));
            return new Share(traversal);
        });
        if (own.traversal != traversal) {
            return false;
        }
        for (String name : traversal.getMailboxNames()) {
            Share other = sharesByName.get(name);
            if (other != null && other != own && mayFollow(own, other)) {
                sharesByName.remove(round.mailbox.name);
                other.followers.add(traversal);
                other.followers.addAll(own.followers);
                other.firstSentMs = Math.min(other.firstSentMs, own.firstSentMs);
                scheduleDeferralCheck(other);
                return true;
            }
        }
        return false;
    }

    private boolean mayFollow(Share own, Share other) {
        long sentMs = other.traversal.round.getSentMs();
        return sentMs >= own.traversal.round.getSentMs()
                && sentMs - own.firstSentMs <= MAX_START_DIFFERENCE_MS
                && other.traversal.getMailboxNames().contains(own.traversal.round.mailbox.name)
                && !mayAwaitDeferredMessage(other, own.traversal)
                && own.followers.stream().noneMatch(follower -> mayAwaitDeferredMessage(other, follower));
    }

    /** Such a message waits for the round of {@code follower}. A hub asks for the present. */
    private boolean mayAwaitDeferredMessage(Share share, UpstreamTraversal follower) {
        return gate.findFirstDeferredSendMs(follower.round.mailbox, follower.round.getSentMs())
                <= (share.traversal.usesHubs ? Long.MAX_VALUE - 1 : share.traversal.round.getSentMs());
    }

    private void scheduleDeferralCheck(Share share) {
        if (share.isCheckScheduled) {
            return;
        }
        share.isCheckScheduled = true;
        leadership.schedule(DEFERRAL_CHECK_INTERVAL_MS, () -> {
            share.isCheckScheduled = false;
            if (findShare(share.traversal) == share) {
                for (UpstreamTraversal follower : share.followers) {
                    if (mayAwaitDeferredMessage(share, follower)) {
                        leadership.execute(follower::resumeTraversal);
                    }
                }
                share.followers.removeIf(follower -> !follower.isPaused());
                scheduleDeferralCheck(share);
            }
        });
    }

    /** Returns the number of rounds that {@code traversal} serves. */
    int countRounds(UpstreamTraversal traversal) {
        Share share = findShare(traversal);
        return share == null ? 1 : 1 + share.followers.size();
    }

    private @Nullable Share findShare(UpstreamTraversal traversal) {
        Share share = sharesByName.get(traversal.round.mailbox.name);
        return share != null && share.traversal == traversal ? share : null;
    }

    /** Finishes the followers of {@code traversal} if it {@code isComplete}, and otherwise resumes them. */
    void endShare(UpstreamTraversal traversal, boolean isComplete) {
        Share share = findShare(traversal);
        if (share != null) {
            sharesByName.remove(traversal.round.mailbox.name);
            for (UpstreamTraversal follower : share.followers) {
                leadership.execute(isComplete ? () -> follower.adoptResult(traversal) : follower::resumeTraversal);
            }
        }
    }
}
