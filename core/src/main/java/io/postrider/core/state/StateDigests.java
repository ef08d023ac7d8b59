package io.postrider.core.state;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Detects replicas whose states differ although their logs agree. Each replica hashes the mailboxes of a bucket at its
 * sweep, and the bucket's next sweep carries the leader's result. Not replicated.
 */
public final class StateDigests {
    private final @Nullable Digest[] digestsByBucket = new Digest[Sweeper.BUCKET_COUNT];
    private long entryIndex;
    private int recoveryCount;
    private boolean hasMismatch;

    /** The hash of one bucket at its sweep in the entry {@code entryIndex}. */
    public record Digest(long entryIndex, long hash) {}

    /** {@code logRecoveryCount} includes the forced recoveries that follow this entry. */
    public void startEntry(long index, int logRecoveryCount) {
        entryIndex = index;
        recoveryCount = logRecoveryCount;
        hasMismatch = false;
    }

    /** Returns whether the current entry had a digest that differs from this replica's. */
    public boolean hasMismatch() {
        return hasMismatch;
    }

    public @Nullable Digest findDigest(int bucket) {
        return digestsByBucket[bucket];
    }

    void recordSweep(ShardState state, Command.Sweep sweep, long hash) {
        Digest own = digestsByBucket[sweep.bucket()];
        Digest expected = sweep.previousDigest();
        // A forced recovery has chosen this replica's state, so replaying an earlier mismatch must not stop it again.
        hasMismatch |= own != null
                && expected != null
                && own.entryIndex() == expected.entryIndex()
                && own.hash() != expected.hash()
                && state.recoveryCount == recoveryCount;
        digestsByBucket[sweep.bucket()] = new Digest(entryIndex, hash);
    }

    static long hashMailbox(Mailbox mailbox) {
        long hash = combineHash(mailbox.id, mailbox.epoch, mailbox.inbox.getNextOffset());
        for (Channel channel : mailbox.channels.asList()) {
            hash = combineHash(hash, channel.id, channel.getLastSequence());
        }
        for (Group group : mailbox.groups) {
            hash = combineHash(hash, group.cursor, group.briefcase == null ? 0 : group.briefcase.hashPrefix());
        }
        return combineHash(
                hash,
                mailbox.outbox == null ? 0 : mailbox.outbox.getEntryCount(),
                mailbox.getDeadLetters().size());
    }

    private static long combineHash(long hash, long first, long second) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(HashCommon.murmurHash3(hash) + first) + second);
    }
}
