package io.postrider.core.shard.warmup;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.RunSample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Copies the uncommitted runs of a mailbox from the replicated state. */
public final class RunSampler {
    private static final int MAX_RUN_COUNT = 64;
    private static final int MAX_COMMON_RUN_COUNT = 512;
    private static final int RECORD_BYTES_PER_RUN = 128;
    private static final int MAX_BRIEFCASE_BYTES = 8 << 10;
    private static final int MAX_GROUP_COUNT = 8;

    private record Messages(long firstOffset, int count, Slice records) {}

    private RunSampler() {}

    /** Returns a sample for each group that has messages to run and has not failed on them. */
    public static List<RunSample> copySamples(Mailbox mailbox) {
        List<RunSample> samples = new ArrayList<>();
        for (int index : listSampledGroups(mailbox)) {
            Group group = mailbox.groups[index];
            Messages messages =
                    copyMessages(mailbox, group.cursor, Math.min(group.getStopOffset(), group.cursor + MAX_RUN_COUNT));
            if (messages.count() > 0) {
                samples.add(createSample(mailbox, index, messages));
            }
        }
        return samples;
    }

    /**
     * Returns longer samples that all have the messages after the earliest cursor. A group may have consumed some of them, but only
     * those can have effects, which a group commits at once.
     */
    static List<RunSample> copyCommonSamples(Mailbox mailbox) {
        int[] indexes = listSampledGroups(mailbox);
        long firstOffset = Arrays.stream(indexes)
                .mapToLong(index -> mailbox.groups[index].cursor)
                .min()
                .orElse(mailbox.inbox.getNextOffset());
        Messages messages = copyMessages(mailbox, firstOffset, firstOffset + MAX_COMMON_RUN_COUNT);
        return Arrays.stream(indexes)
                .filter(_ -> messages.count() > 0)
                .mapToObj(index -> createSample(mailbox, index, messages))
                .toList();
    }

    private static int[] listSampledGroups(Mailbox mailbox) {
        return IntStream.range(0, mailbox.groups.length)
                .filter(index -> maySample(mailbox.groups[index]))
                .limit(MAX_GROUP_COUNT)
                .toArray();
    }

    private static boolean maySample(Group group) {
        return group.briefcase != null
                && group.error == null
                && group.failureCount == 0
                && !group.isAtReleasedEvent()
                && group.getLatestDefinition() == group.definition;
    }

    private static RunSample createSample(Mailbox mailbox, int groupIndex, Messages messages) {
        Briefcase briefcase = Objects.requireNonNull(mailbox.groups[groupIndex].briefcase);
        return new RunSample(
                groupIndex,
                briefcase.getByteCount() <= MAX_BRIEFCASE_BYTES ? briefcase.read() : null,
                mailbox.readerOffsets.toReaderOffset(messages.firstOffset()),
                messages.count(),
                messages.records());
    }

    private static Messages copyMessages(Mailbox mailbox, long firstOffset, long limitOffset) {
        long endOffset = Math.min(
                limitOffset, Math.min(mailbox.readerOffsets.findNextJump(firstOffset), mailbox.inbox.getNextOffset()));
        ByteWriter records = new ByteWriter();
        int count = endOffset <= firstOffset
                ? 0
                : mailbox.inbox.copyConsecutiveMessages(
                        firstOffset,
                        (int) (endOffset - firstOffset),
                        (int) (limitOffset - firstOffset) * RECORD_BYTES_PER_RUN,
                        records);
        return new Messages(firstOffset, count, records.toSlice());
    }
}
