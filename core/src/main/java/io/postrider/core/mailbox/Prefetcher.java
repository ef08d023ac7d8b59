package io.postrider.core.mailbox;

import io.postrider.core.handler.WorkBatch;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.core.shard.timer.state.LiveTimers;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.rpc.MessageRun;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the objects that a batch will use into the processor's cache.
 *
 * <p>Almost every mailbox of a batch misses the cache several times in a chain. Each pass here follows one more
 * reference than the previous one, so its misses are independent and overlap. The processor looks ahead only a few
 * hundred instructions, so each pass is a short loop of its own. See journal/design/apply-path.md.
 */
public final class Prefetcher {
    /** The number of mailboxes to load at once. Their objects fit in the second-level cache. */
    public static final int BATCH_SIZE = 128;

    /** Keeps the compiler from removing the loads. */
    public long checksum;

    private final long[] references = new long[2 * BATCH_SIZE];

    /** Loads the positions of the next references and the senders' names, for mailboxes that are already in the cache. */
    public void prefetchRings(@Nullable Mailbox[] mailboxes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Mailbox mailbox = mailboxes[index];
            sum += mailbox == null ? 0 : mailbox.prefetchForAcceptance();
        }
        checksum += sum;
    }

    /** Loads the channels of the runs at {@code runPositions}, unless their mailboxes, which are in the cache, have selected them, and the fields for merging. */
    public void prefetchChannels(@Nullable Mailbox[] mailboxes, byte[] runs, int[] runPositions, int count) {
        Channel[] channels = null;
        int channelCount = 0;
        for (int index = 0; index < count; index++) {
            Mailbox mailbox = mailboxes[index];
            int channelId = LittleEndian.getInt(runs, runPositions[index] + MessageRun.CHANNEL_ID);
            Channel channel = mailbox == null || mailbox.isChannelSelected(channelId)
                    ? null
                    : mailbox.channels.findById(channelId);
            if (channel != null) {
                channels = channels == null ? new Channel[count] : channels;
                channels[channelCount++] = channel;
            }
        }
        long sum = 0;
        for (int index = 0; channels != null && index < count; index++) {
            Mailbox mailbox = mailboxes[index];
            sum += mailbox != null && mailbox.isMerging() ? mailbox.prefetchColdFields() : 0;
        }
        for (int depth = 0; channels != null && depth < Channel.PREFETCH_DEPTH; depth++) {
            for (int index = 0; index < channelCount; index++) {
                sum += channels[index].prefetchState(depth);
            }
        }
        checksum += sum;
    }

    public void prefetchGroups(@Nullable Mailbox[] mailboxes, int fromIndex, int toIndex) {
        long sum = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            Mailbox mailbox = mailboxes[index];
            sum += mailbox == null ? 0 : mailbox.prefetchFields();
        }
        prefetchGroupArrays(mailboxes, fromIndex, toIndex);
        for (int index = fromIndex; index < toIndex; index++) {
            for (Group group : getGroups(mailboxes[index])) {
                sum += group.prefetchFields();
            }
        }
        checksum += sum;
    }

    /** Loads the next events of each mailbox's first group. The groups must be in the cache. */
    public void prefetchNextEvents(Mailbox[] mailboxes, int fromIndex, int toIndex) {
        int referenceCount = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            Mailbox mailbox = mailboxes[index];
            if (mailbox.hasGroups()) {
                referenceCount =
                        mailbox.collectOuterReferences(mailbox.groups[0].executedOffset, references, referenceCount);
            }
        }
        mailboxes[fromIndex].store.prefetchRecords(references, 0, referenceCount);
    }

    /** Loads the replicated fields of the groups, their briefcases and timers, and the references of the oldest events. */
    public void prefetchBriefcases(@Nullable Mailbox[] mailboxes, int count) {
        prefetchColdFields(mailboxes, count);
        prefetchGroupArrays(mailboxes, 0, count);
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Mailbox mailbox = mailboxes[index];
            sum += mailbox == null ? 0 : mailbox.prefetchOldestReferences();
        }
        for (int index = 0; index < count; index++) {
            for (Group group : getGroups(mailboxes[index])) {
                sum += group.prefetchReplicatedFields();
            }
        }
        for (int depth = 0; depth < 2; depth++) {
            for (int index = 0; index < count; index++) {
                for (Group group : getGroups(mailboxes[index])) {
                    sum += group.prefetchCommittedState(depth);
                }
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

    public void prefetchForSnapshot(MessageStore store, @Nullable Mailbox[] mailboxes, int count) {
        prefetchBriefcases(mailboxes, count);
        long sum = 0;
        for (int depth = 0; depth < Outbox.ROUTE_PREFETCH_DEPTH; depth++) {
            for (int index = 0; index < count; index++) {
                Mailbox mailbox = mailboxes[index];
                sum += mailbox == null ? 0 : readForSnapshot(mailbox, depth);
            }
        }
        checksum += sum;
        // Most mailboxes have few events, whose misses overlap only with those of other mailboxes.
        int referenceCount = 0;
        for (int index = 0; index < count; index++) {
            Mailbox mailbox = mailboxes[index];
            if (mailbox != null) {
                referenceCount = mailbox.collectOuterReferences(mailbox.getFirstOffset(), references, referenceCount);
            }
        }
        store.prefetchRecords(references, 0, referenceCount);
    }

    /** Loads the first {@link #BATCH_SIZE} groups with their next events. There must be at least one. */
    public void prefetchForTasks(Collection<Group> queue) {
        // A cast reads the object, so it must not be in the longer loop of the iterator.
        Object[] groups = new Object[Math.min(BATCH_SIZE, queue.size())];
        Iterator<?> iterator = queue.iterator();
        for (int index = 0; index < groups.length; index++) {
            groups[index] = iterator.next();
        }
        prefetchGroupFields(groups);
        long sum = 0;
        for (Object group : groups) {
            sum += ((Group) group).mailbox.prefetchFields();
        }
        for (Object element : groups) {
            Group group = (Group) element;
            sum += group.mailbox.getReference(group.executedOffset);
        }
        checksum += sum;
        // Each batch of a sender is elsewhere in the store.
        int referenceCount = 0;
        for (Object element : groups) {
            Group group = (Group) element;
            referenceCount = group.mailbox.collectOuterReferences(group.executedOffset, references, referenceCount);
        }
        ((Group) groups[0]).mailbox.store.prefetchRecords(references, 0, referenceCount);
    }

    public void prefetchColdFields(@Nullable Mailbox[] mailboxes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Mailbox mailbox = mailboxes[index];
            sum += mailbox == null ? 0 : mailbox.prefetchColdFields();
        }
        checksum += sum;
    }

    /** Loads the fields of {@link #BATCH_SIZE} groups and of their mailboxes that a result uses. */
    public void prefetchForResults(List<Group> groups, WorkBatch batch, int fromIndex) {
        int toIndex = Math.min(groups.size(), fromIndex + BATCH_SIZE);
        prefetchGroupFields(groups.subList(fromIndex, toIndex).toArray());
        long sum = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            sum += groups.get(index).mailbox.prefetchInputState();
        }
        int commitCount = 0;
        Object[] committing = new Object[toIndex - fromIndex];
        for (int index = fromIndex; index < toIndex; index++) {
            if (batch.getTask(index).mustCommit) {
                Group group = groups.get(index);
                committing[commitCount++] = group;
                sum += group.mailbox.prefetchFields()
                        + group.mailbox.epoch
                        + group.proposedVersion
                        + group.prefetchReplicatedFields();
            }
        }
        checksum += sum;
        prefetchLiveTimers(committing, commitCount);
    }

    /** Loads all that an examination of the groups' timers uses. */
    public void prefetchForTimers(Object[] groups) {
        prefetchGroupFields(groups);
        long sum = 0;
        for (Object element : groups) {
            Group group = (Group) element;
            sum += group.timerWakeMs + group.mailbox.prefetchFields() + group.mailbox.inputPauseCount;
        }
        checksum += sum;
        prefetchLiveTimers(groups, groups.length);
    }

    private void prefetchLiveTimers(Object[] groups, int count) {
        long sum = 0;
        for (int depth = 0; depth < LiveTimers.PREFETCH_DEPTH; depth++) {
            for (int index = 0; index < count; index++) {
                LiveTimers timers = ((Group) groups[index]).liveTimers;
                sum += timers == null ? 0 : timers.prefetchState(depth);
            }
        }
        checksum += sum;
    }

    private void prefetchGroupFields(Object[] groups) {
        long sum = 0;
        for (Object group : groups) {
            sum += ((Group) group).prefetchFields();
        }
        checksum += sum;
    }

    private void prefetchGroupArrays(@Nullable Mailbox[] mailboxes, int fromIndex, int toIndex) {
        long sum = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            sum += getGroups(mailboxes[index]).length;
        }
        checksum += sum;
    }

    private static Group[] getGroups(@Nullable Mailbox mailbox) {
        return mailbox == null ? Mailbox.NO_GROUPS : mailbox.groups;
    }

    private static long readForSnapshot(Mailbox mailbox, int depth) {
        long sum = mailbox.outbox == null ? 0 : mailbox.outbox.prefetchFirstRoute(depth);
        return switch (depth) {
            case 0 ->
                sum + mailbox.channels.prefetchState(0) + mailbox.name.hashCode() + mailbox.requests.getEntryCount();
            case 1, 2 -> sum + mailbox.channels.prefetchState(depth) + mailbox.name.length();
            default -> sum;
        };
    }
}
