package io.postrider.core.mailbox;

import io.postrider.core.shard.inbox.state.DigestHistory;
import io.postrider.core.shard.inbox.state.SequenceClaims;
import io.postrider.core.shard.timer.state.InputProgress;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult.SavedDigest;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The receiving end of one sender's messages to one mailbox. */
public final class Channel {
    /** The offset of a channel that has had no stamp. */
    public static final long UNBOUND = Long.MIN_VALUE;

    /** After this idle time, a channel recognizes only its last 32 HTTP items. */
    private static final int HISTORY_IDLE_MINUTES = 15;

    static final int PREFETCH_DEPTH = 3;

    public final int id;
    public final Sender sender;

    /** That of the sender's identity, which is two cache misses away. */
    final SenderIdentity.Kind kind;

    /** A closed channel remains until its traffic has left the statistics, or for a named sender to keep its numbering. */
    public boolean closed;

    /** The client that opened it or passed on its last message. An outbox has none. */
    public @Nullable ClientId client;

    /** Whether {@link #client} has closed. The channel keeps its owner, numbering and claims, but is no input until a client registers. */
    boolean isClientClosed;

    /** Its index in {@link ChannelTable#listInputCandidates}, or -1. Not replicated. */
    int inputIndex = -1;

    /** Null if the channel was opened before format 3 and has had no claim since. */
    public @Nullable SequenceClaims claims;

    /** The messages up to this sequence may have run in a history that a forced recovery has lost. */
    public long lastRepeatSequence;

    /** For an outbox, the lag of its mailbox that has postponed timers here. For a client, its blocked time after {@link #blockSequence}. */
    public int lagMs;

    /** The mark of the last message from an outbox. */
    public int mark;

    /** Whether its sender supplies its times and promises, and so is awaited without being asked. */
    boolean hasSuppliedTimes;

    /** When such a sender last delivered a message or a promise, on the mailbox's clock. */
    public long suppliedAtMs;

    /** The supplied time from which its sender cannot send until further notice, or 0. */
    public long suspendedAtMs;

    /** Whether it got its offset while the mailbox's clock may have been behind, so that it must follow a step of that clock. */
    public boolean isProvisional;

    /** Null unless the leader has asked the sender. Not replicated. */
    public @Nullable InputProgress progress;

    /** The mailbox's clock minus the sender's. */
    long offsetMs = UNBOUND;

    /** The greatest stamp, except while the mailbox has selected this channel. */
    long unselectedStampMs;

    private long blockSequence;

    /** Its part of {@link ChannelTable#getHeapBytes}. */
    int heapBytes;

    /** Set when the channel is added. */
    @Nullable
    MailboxHotFields mailbox;
    /** The last sequence number, except while the mailbox has selected this channel and holds that number. */
    long unselectedSequence;

    /** Likewise, the number of its predicted messages. Not replicated. */
    int unselectedPredictedCount;

    // Likewise, the components of its SavedDigest.
    long unselectedDigestCount;
    int unselectedDigest;

    // The sequence numbers at the last two sweeps give idleness and traffic at no cost per message.
    private long sweptSequence;
    private long earlierSweptSequence;
    private int idleMinutes;

    /** The stored form. */
    public record Image(
            int id,
            SenderIdentity sender,
            long lastSequence,
            long sweptSequence,
            long earlierSweptSequence,
            int idleMinutes,
            boolean closed,
            @Nullable ClientId client,
            @Nullable SequenceClaims claims,
            long digestCount,
            int digest,
            long lastRepeatSequence,
            @Field(12) @Nullable ClockImage clock,
            @Field(13) boolean isClientClosed) {}

    /** The stored form of a bound channel's times. */
    public record ClockImage(
            long offsetMs,
            long lastStampMs,
            int lagMs,
            long blockSequence,
            int mark,
            boolean hasSuppliedTimes,
            long suppliedAtMs,
            boolean isProvisional,
            @Field(8) long suspendedAtMs) {}

    /** An identity with its name in UTF-8 and its interned owner, shared by the sender's channels. */
    public record Sender(SenderIdentity identity, byte[] encodedName, String owner) {}

    public Channel(int id, Sender sender, long lastSequence) {
        this.id = id;
        this.sender = sender;
        kind = sender.identity().kind();
        unselectedSequence = lastSequence;
        sweptSequence = lastSequence;
        earlierSweptSequence = lastSequence;
    }

    Channel(Image image, Interner interner) {
        this(image.id(), interner.internSender(image.sender()), image.lastSequence());
        client = image.client() == null ? null : interner.internClient(image.client());
        sweptSequence = image.sweptSequence();
        earlierSweptSequence = image.earlierSweptSequence();
        idleMinutes = image.idleMinutes();
        closed = image.closed();
        isClientClosed = image.isClientClosed();
        unselectedDigestCount = image.digestCount();
        unselectedDigest = image.digest();
        lastRepeatSequence = image.lastRepeatSequence();
        ClockImage clock = image.clock();
        if (clock != null) {
            offsetMs = clock.offsetMs();
            unselectedStampMs = clock.lastStampMs();
            lagMs = clock.lagMs();
            blockSequence = clock.blockSequence();
            mark = clock.mark();
            hasSuppliedTimes = clock.hasSuppliedTimes();
            suppliedAtMs = clock.suppliedAtMs();
            isProvisional = clock.isProvisional();
            suspendedAtMs = clock.suspendedAtMs();
        }
        claims = image.claims();
        if (claims != null && claims.getLastSequence() == 0) {
            claims = SequenceClaims.NONE;
        }
    }

    public static int measureClaims(@Nullable SequenceClaims claims) {
        return claims == null ? 0 : claims.hashes().length + claims.history().getByteCount();
    }

    /** Returns at least the size of the claims after {@code claim}, apart from a constant. */
    public int measureClaimsAfter(Operation.ClaimSequences claim) {
        return (claims == null
                        ? 0
                        : claims.history().getByteCount()
                                + Math.min(
                                        claims.hashes().length, SequenceClaims.MAX_EARLIER_BODY_COUNT * Integer.BYTES))
                + claim.hashes().length
                + BitSet.valueOf(claim.itemEnds()).cardinality() * DigestHistory.ENTRY_BYTES;
    }

    /** Keeps the items since the last sweep but one, all of which may still be unanswered. */
    public void storeClaims(SequenceClaims value) {
        claims = value.dropHistory(earlierSweptSequence);
    }

    /** Returns whether only the numbering of this named channel remains. */
    public boolean isExpired() {
        return closed && kind == SenderIdentity.Kind.NAMED;
    }

    /** Returns whether timers and the messages of other senders must wait for it. */
    public boolean isInput() {
        return !closed && !isClientClosed;
    }

    public boolean isClientClosed() {
        return isClientClosed;
    }

    public long getLastSequence() {
        return mailbox == null ? unselectedSequence : mailbox.getLastSequence(this);
    }

    /** Returns whether its sender is a mailbox. */
    public boolean isLink() {
        return kind == SenderIdentity.Kind.OUTBOX;
    }

    public boolean isBound() {
        return offsetMs != UNBOUND;
    }

    public boolean hasSuppliedTimes() {
        return hasSuppliedTimes;
    }

    public boolean isSuspended() {
        return suspendedAtMs != 0;
    }

    public long getOffsetMs() {
        return offsetMs;
    }

    public long getLastStampMs() {
        return mailbox == null ? unselectedStampMs : mailbox.getLastStampMs(this);
    }

    /** Returns the part of a client's blocked time since its last message, or of a relay's total lag, that has postponed no timer yet. */
    public long measureNewBlockMs(long blockedMs) {
        if (isLink()) {
            // A relay's total wraps around.
            return (int) (blockedMs - lagMs);
        }
        return blockedMs - (blockSequence == getLastSequence() ? lagMs : 0);
    }

    public void recordBlock(long blockedMs) {
        lagMs = (int) blockedMs;
        blockSequence = getLastSequence();
    }

    public InputProgress getOrCreateProgress() {
        if (progress == null) {
            progress = new InputProgress();
        }
        return progress;
    }

    public SavedDigest getSavedDigest() {
        if (mailbox != null) {
            mailbox.storeSelectedDigest();
        }
        return new SavedDigest(unselectedDigestCount, unselectedDigest);
    }

    /** Must precede the addition of this channel to its mailbox. */
    public void inheritDigest(Channel predecessor) {
        SavedDigest saved = predecessor.getSavedDigest();
        unselectedDigestCount = saved.messageCount();
        unselectedDigest = saved.digest();
    }

    /** Reads the objects at {@code depth} that selecting this channel uses. The result has no meaning. */
    long prefetchState(int depth) {
        return switch (depth) {
            case 0 -> offsetMs + id + (mailbox == null ? 0 : 1);
            case 1 -> sender.owner().length();
            default -> sender.encodedName().length;
        };
    }

    /** A device that restarts is still awaited. Must precede the addition of this channel to its mailbox. */
    public void inheritSuppliedTimes(Channel predecessor) {
        if (predecessor.hasSuppliedTimes && !predecessor.closed) {
            hasSuppliedTimes = true;
            suppliedAtMs = predecessor.suppliedAtMs;
            suspendedAtMs = predecessor.suspendedAtMs;
            offsetMs = predecessor.offsetMs;
            unselectedStampMs = predecessor.getLastStampMs();
        }
    }

    Image toImage() {
        SavedDigest saved = getSavedDigest();
        return new Image(
                id,
                sender.identity(),
                getLastSequence(),
                sweptSequence,
                earlierSweptSequence,
                idleMinutes,
                closed,
                client,
                claims,
                saved.messageCount(),
                saved.digest(),
                lastRepeatSequence,
                isBound() || hasSuppliedTimes
                        ? new ClockImage(
                                offsetMs,
                                getLastStampMs(),
                                lagMs,
                                blockSequence,
                                mark,
                                hasSuppliedTimes,
                                suppliedAtMs,
                                isProvisional,
                                suspendedAtMs)
                        : null,
                isClientClosed);
    }

    public int getIdleMinutes() {
        return getLastSequence() == sweptSequence ? idleMinutes : 0;
    }

    public long getRecentMessageCount() {
        return getLastSequence() - earlierSweptSequence;
    }

    /** Advances by one minute and returns whether the channel has expired. */
    boolean sweep(int maxIdleMinutes) {
        idleMinutes = getLastSequence() == sweptSequence ? idleMinutes + 1 : 0;
        earlierSweptSequence = sweptSequence;
        sweptSequence = getLastSequence();
        if (claims != null && idleMinutes > HISTORY_IDLE_MINUTES) {
            claims = claims.dropHistory(sweptSequence);
        }
        return idleMinutes > (closed ? 0 : maxIdleMinutes)
                && (kind != SenderIdentity.Kind.OUTBOX || getLastSequence() == 0);
    }
}
