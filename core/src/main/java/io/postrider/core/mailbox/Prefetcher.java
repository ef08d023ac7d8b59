package io.postrider.core.mailbox;

import io.postrider.core.handler.WorkBatch;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the objects that a batch will use into the processor's cache.
 *
 * <p>Almost every mailbox of a batch misses the cache several times in a chain. Each pass here follows one more
 * reference than the previous one, so its misses are independent and overlap. See journal/apply-path.md.
 */
public final class Prefetcher {
    /** The number of mailboxes to load at once. Their objects fit in the second-level cache. */
    public static final int BATCH_SIZE = 128;

    /** Keeps the compiler from removing the loads. */
    public long checksum;

    /** Loads the positions of the next references, for mailboxes that are already in the cache. */
    public void prefetchRings(@Nullable Mailbox[] mailboxes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Mailbox mailbox = mailboxes[index];
            sum += mailbox == null ? 0 : mailbox.getReference(mailbox.getPredictedOffset());
        }
        checksum += sum;
    }

    public void prefetchGroups(@Nullable Mailbox[] mailboxes, int fromIndex, int toIndex) {
        long sum = 0;
        for (int depth = 0; depth < 3; depth++) {
            for (int index = fromIndex; index < toIndex; index++) {
                Mailbox mailbox = mailboxes[index];
                sum += mailbox == null ? 0 : readGroups(mailbox, depth);
            }
        }
        checksum += sum;
    }

    /** Loads the replicated fields of the groups, their briefcases and the references of the oldest events. */
    public void prefetchBriefcases(@Nullable Mailbox[] mailboxes, int count) {
        prefetchColdFields(mailboxes, count);
        long sum = 0;
        for (int depth = 0; depth < 4; depth++) {
            for (int index = 0; index < count; index++) {
                Mailbox mailbox = mailboxes[index];
                sum += mailbox == null ? 0 : readBriefcases(mailbox, depth);
            }
        }
        checksum += sum;
    }

    /** Loads the outboxes of mailboxes that are already in the cache. */
    public void prefetchOutboxes(@Nullable Mailbox[] mailboxes, int count) {
        long sum = 0;
        for (int depth = 0; depth < Outbox.PREFETCH_DEPTH; depth++) {
            for (int index = 0; index < count; index++) {
                Mailbox mailbox = mailboxes[index];
                sum += mailbox == null || mailbox.outbox == null ? 0 : mailbox.outbox.prefetchState(depth);
            }
        }
        checksum += sum;
    }

    public void prefetchForSnapshot(@Nullable Mailbox[] mailboxes, int count) {
        prefetchBriefcases(mailboxes, count);
        prefetchOutboxes(mailboxes, count);
        long sum = 0;
        for (int depth = 0; depth < 3; depth++) {
            for (int index = 0; index < count; index++) {
                Mailbox mailbox = mailboxes[index];
                sum += mailbox == null ? 0 : readForSnapshot(mailbox, depth);
            }
        }
        checksum += sum;
    }

    /** Loads the first {@link #BATCH_SIZE} groups with their next events. */
    public void prefetchForTasks(Iterable<Group> groups) {
        long sum = 0;
        for (int depth = 0; depth < 4; depth++) {
            Iterator<Group> iterator = groups.iterator();
            for (int count = 0; count < BATCH_SIZE && iterator.hasNext(); count++) {
                sum += readForTask(iterator.next(), depth);
            }
        }
        checksum += sum;
    }

    public void prefetchColdFields(@Nullable Mailbox[] mailboxes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Mailbox mailbox = mailboxes[index];
            sum += mailbox == null ? 0 : mailbox.prefetchColdFields();
        }
        checksum += sum;
    }

    /** Loads the fields of {@link #BATCH_SIZE} groups, and the mailboxes of those that will commit. */
    public void prefetchForResults(List<Group> groups, WorkBatch batch, int fromIndex) {
        int toIndex = Math.min(groups.size(), fromIndex + BATCH_SIZE);
        long sum = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            sum += groups.get(index).prefetchFields();
        }
        for (int index = fromIndex; index < toIndex; index++) {
            if (batch.getTask(index).mustCommit) {
                Mailbox mailbox = groups.get(index).mailbox;
                sum += mailbox.prefetchFields() + mailbox.epoch;
            }
        }
        checksum += sum;
    }

    private static long readGroups(Mailbox mailbox, int depth) {
        if (depth < 2) {
            return depth == 0 ? mailbox.prefetchFields() : mailbox.groups.length;
        }
        long sum = 0;
        for (Group group : mailbox.groups) {
            sum += group.prefetchFields();
        }
        return sum;
    }

    private static long readBriefcases(Mailbox mailbox, int depth) {
        if (depth == 0) {
            return mailbox.groups.length + mailbox.prefetchOldestReferences();
        }
        long sum = 0;
        for (Group group : mailbox.groups) {
            if (depth == 1) {
                sum += group.prefetchReplicatedFields();
            } else if (group.briefcase != null) {
                sum += depth == 2 ? group.briefcase.getByteCount() : group.briefcase.prefetch();
            }
        }
        return sum;
    }

    private static long readForSnapshot(Mailbox mailbox, int depth) {
        long sum = mailbox.channels.prefetchState(depth);
        // Most mailboxes have few events, whose misses overlap only with those of other mailboxes.
        sum += mailbox.prefetchRecord(mailbox.getFirstOffset() + depth);
        return sum + (depth == 0 ? mailbox.name.hashCode() + mailbox.requests.getEntryCount() : mailbox.name.length());
    }

    private static long readForTask(Group group, int depth) {
        return switch (depth) {
            case 0 -> group.prefetchFields();
            case 1 -> group.mailbox.prefetchFields();
            case 2 -> group.mailbox.inbox.getReference(group.executedOffset);
            // Each batch of a sender is elsewhere in the store.
            default ->
                (long) group.mailbox.prefetchRecord(group.executedOffset)
                        + group.mailbox.prefetchLastRecord(group.executedOffset);
        };
    }
}
