package io.postrider.core.shard.subscription.state;

import io.postrider.protocol.codec.Field;
import io.postrider.protocol.model.Webhook;
import org.jspecify.annotations.Nullable;

/**
 * The durable cursor of an outside reader. A temporary one expires when its cursor stays behind or unconfirmed.
 *
 * @param owner the name of the principal that created it; empty from format 1 until it is opened again
 * @param openedAtOffset the end of the inbox at its creation
 * @param reader the name of the token that may open and acknowledge an operator's subscription, or empty
 * @param isMigrated whether it is from format 1 and no longer {@link #endsRetention}
 * @param offsetLimit after a restart of the whole shard, the lowest inbox offset from which its reader cannot poll; 0 once it has polled
 * @param webhook makes it a sink, which the leader reads
 * @param lease makes it exclusive
 * @param holderId the gateway that has opened it last, or 0
 */
public record Subscription(
        String name,
        long cursor,
        boolean temporary,
        int idleMinutes,
        String owner,
        long openedAtOffset,
        String reader,
        boolean isMigrated,
        long offsetLimit,
        @Field(9) @Nullable Webhook webhook,
        @Field(10) @Nullable Lease lease,
        @Field(11) long holderId) {
    public Subscription(
            String name,
            long cursor,
            boolean temporary,
            int idleMinutes,
            String owner,
            long openedAtOffset,
            String reader) {
        this(name, cursor, temporary, idleMinutes, owner, openedAtOffset, reader, false, 0, null, null, 0);
    }

    public Subscription toMigrated() {
        return new Subscription(
                name,
                cursor,
                temporary,
                idleMinutes,
                owner,
                openedAtOffset,
                reader,
                true,
                offsetLimit,
                webhook,
                lease,
                holderId);
    }

    public Subscription withCursor(long newCursor, int newIdleMinutes) {
        return new Subscription(
                name,
                newCursor,
                temporary,
                newIdleMinutes,
                owner,
                openedAtOffset,
                reader,
                isMigrated,
                offsetLimit,
                webhook,
                lease,
                holderId);
    }

    public Subscription withOwner(String newOwner) {
        return new Subscription(
                name,
                cursor,
                temporary,
                idleMinutes,
                newOwner,
                openedAtOffset,
                reader,
                isMigrated,
                offsetLimit,
                webhook,
                lease,
                holderId);
    }

    public Subscription withReader(String newReader) {
        return new Subscription(
                name,
                cursor,
                temporary,
                idleMinutes,
                owner,
                openedAtOffset,
                newReader,
                isMigrated,
                offsetLimit,
                webhook,
                lease,
                holderId);
    }

    public Subscription withOffsetLimit(long newLimit) {
        return new Subscription(
                name,
                cursor,
                temporary,
                idleMinutes,
                owner,
                openedAtOffset,
                reader,
                isMigrated,
                newLimit,
                webhook,
                lease,
                holderId);
    }

    public Subscription withWebhook(Webhook newWebhook) {
        return new Subscription(
                name,
                cursor,
                temporary,
                idleMinutes,
                owner,
                openedAtOffset,
                reader,
                isMigrated,
                offsetLimit,
                newWebhook,
                lease,
                holderId);
    }

    public Subscription withLease(Lease newLease) {
        return new Subscription(
                name,
                cursor,
                temporary,
                idleMinutes,
                owner,
                openedAtOffset,
                reader,
                isMigrated,
                offsetLimit,
                webhook,
                newLease,
                holderId);
    }

    public Subscription withHolder(long newHolderId) {
        return new Subscription(
                name,
                cursor,
                temporary,
                idleMinutes,
                owner,
                openedAtOffset,
                reader,
                isMigrated,
                offsetLimit,
                webhook,
                lease,
                newHolderId);
    }

    /** Returns whether its reader may hold offsets that a restore has lost. */
    public boolean isUnverified() {
        return offsetLimit != 0;
    }

    /** In format 1 a subscription kept the retained messages from the first group, and its logs must replay that way. */
    public boolean endsRetention() {
        return !temporary && owner.isEmpty() && !isMigrated;
    }
}
