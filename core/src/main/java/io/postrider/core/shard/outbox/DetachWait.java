package io.postrider.core.shard.outbox;

import io.postrider.core.mailbox.EffectDetach;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.lifecycle.apply.Failures;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.rpc.OperationResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates, at the target of a forced delete effect, the detaches that the same outbox has begun there. */
public final class DetachWait {
    private DetachWait() {}

    /** Returns null while a detach can advance, and a failure if one needs an operator. */
    public static @Nullable OperationResult checkDetaches(Leadership leadership, Mailbox mailbox, long sessionId) {
        OperationResult result = OperationResult.COMPLETED;
        for (EffectDetach detach : listDetaches(mailbox, sessionId)) {
            Group group = mailbox.findGroup(detach.groupId());
            if (group != null && group.error != null) {
                result = Failures.describeSuspension(group);
            } else if (group != null && leadership.growth.isPausedByDeadLetters(group)) {
                result = Failures.describeDeadLetters(mailbox, "that pause group '" + group.getName() + "'");
            } else if (!detach.isFinished(mailbox)) {
                return null;
            }
        }
        return result;
    }

    /** Returns a value that changes while the detaches advance. Other groups of the mailbox do not affect it. */
    public static long measureProgress(Leadership leadership, Mailbox mailbox, long sessionId) {
        long progress = 0;
        for (EffectDetach detach : listDetaches(mailbox, sessionId)) {
            Group group = mailbox.findGroup(detach.groupId());
            if (group != null && group.runningLaneIndex != Group.NONE) {
                return leadership.getMonotonicMs();
            }
            progress += (group == null ? 0 : group.cursor << Integer.SIZE) - detach.countEffects(mailbox);
        }
        return progress;
    }

    private static List<EffectDetach> listDetaches(Mailbox mailbox, long sessionId) {
        return mailbox.effectDetaches.stream()
                .filter(detach -> detach.sessionId() == sessionId)
                .toList();
    }
}
