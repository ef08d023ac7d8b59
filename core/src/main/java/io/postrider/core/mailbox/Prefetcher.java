package io.postrider.core.mailbox;

import org.jspecify.annotations.Nullable;

/**
 * Loads the objects that a batch will use into the processor's cache.
 *
 * <p>Almost every mailbox of a batch misses the cache several times in a chain. These short loops let the processor
 * overlap the misses of many mailboxes, which it cannot do across the long code that handles one. See
 * journal/apply-path.md.
 */
public final class Prefetcher {
    /** The number of mailboxes to load at once. Their objects fit in the second-level cache. */
    public static final int BATCH_SIZE = 128;

    /** Keeps the compiler from removing the loads. */
    public long checksum;

    public void prefetchForAppend(@Nullable Mailbox[] mailboxes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Mailbox mailbox = mailboxes[index];
            if (mailbox != null) {
                Channel channel = mailbox.lastUsedChannel;
                sum += mailbox.id + mailbox.inbox.getByteCount() + (channel == null ? 0 : channel.lastSequence);
            }
        }
        for (int index = 0; index < count; index++) {
            Mailbox mailbox = mailboxes[index];
            if (mailbox != null) {
                Channel channel = mailbox.lastUsedChannel;
                sum += mailbox.inbox.prefetch(mailbox.inbox.getNextOffset())
                        + (channel == null ? 0 : channel.sender.encodedName().length);
            }
        }
        checksum = sum;
    }

    public void prefetchGroups(@Nullable Mailbox[] mailboxes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Mailbox mailbox = mailboxes[index];
            sum += mailbox == null ? 0 : mailbox.id + mailbox.groups.length + mailbox.inbox.getByteCount();
        }
        for (int index = 0; index < count; index++) {
            Mailbox mailbox = mailboxes[index];
            if (mailbox != null) {
                sum += mailbox.inbox.prefetch(mailbox.inbox.getNextOffset() - 1) + mailbox.getOutboxBytes();
                for (Group group : mailbox.groups) {
                    sum += group.laneIndex + group.stepEndOffset + group.version + (group.error == null ? 0 : 1);
                }
            }
        }
        checksum = sum;
    }

    public void prefetchBriefcases(@Nullable Mailbox[] mailboxes, int count) {
        prefetchGroups(mailboxes, count);
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Mailbox mailbox = mailboxes[index];
            if (mailbox != null) {
                for (Group group : mailbox.groups) {
                    sum += group.briefcase == null ? 0 : group.briefcase.prefetch();
                }
            }
        }
        checksum += sum;
    }
}
