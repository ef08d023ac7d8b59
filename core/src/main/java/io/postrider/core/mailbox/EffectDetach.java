package io.postrider.core.mailbox;

/**
 * A detach without force that an effect has begun. A later forced delete from the same outbox must not overtake it.
 *
 * @param sessionId identifies the outbox of the effect
 * @param endOffset the group's detach offset
 */
public record EffectDetach(long sessionId, int groupId, String groupName, long endOffset) {
    /** Returns whether the group is gone and its effects are done. */
    public boolean isFinished(Mailbox mailbox) {
        return mailbox.findGroup(groupId) == null && countEffects(mailbox) == 0;
    }

    /** Omits a deletion of the mailbox itself, which may be the effect that waits. */
    public long countEffects(Mailbox mailbox) {
        return mailbox.outbox == null || mailbox.outbox.getByteCount(groupName) == 0
                ? 0
                : mailbox.outbox
                        .streamEntries()
                        .filter(entry -> entry.group().equals(groupName)
                                && entry.causeOffset() < endOffset
                                && !entry.isDeletionOf(mailbox.name))
                        .count();
    }
}
