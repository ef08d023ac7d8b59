package io.postrider.core.shard.warmup;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.rpc.RunSample;
import java.util.ArrayList;
import java.util.List;

/** Copies the uncommitted runs of a mailbox from the replicated state. */
public final class RunSampler {
    private static final int MAX_RUN_COUNT = 64;
    private static final int MAX_RECORD_BYTES = 8 << 10;
    private static final int MAX_BRIEFCASE_BYTES = 8 << 10;
    private static final int MAX_GROUP_COUNT = 8;

    private RunSampler() {}

    /** Returns a sample for each group that has messages to run and has not failed on them. */
    public static List<RunSample> copySamples(Mailbox mailbox) {
        List<RunSample> samples = new ArrayList<>();
        for (int index = 0; index < mailbox.groups.length && samples.size() < MAX_GROUP_COUNT; index++) {
            Group group = mailbox.groups[index];
            if (group.briefcase == null
                    || group.error != null
                    || group.failureCount > 0
                    || group.isAtReleasedEvent()
                    || group.getLatestDefinition() != group.definition) {
                continue;
            }
            ByteWriter records = new ByteWriter();
            int runCount = copyRecords(group, records);
            if (runCount > 0) {
                samples.add(new RunSample(
                        index,
                        group.briefcase.getByteCount() <= MAX_BRIEFCASE_BYTES ? group.briefcase.read() : null,
                        mailbox.readerOffsets.toReaderOffset(group.cursor),
                        runCount,
                        records.toSlice()));
            }
        }
        return samples;
    }

    private static int copyRecords(Group group, ByteWriter records) {
        Mailbox mailbox = group.mailbox;
        long endOffset = Math.min(
                Math.min(group.cursor + MAX_RUN_COUNT, mailbox.readerOffsets.findNextJump(group.cursor)),
                Math.min(group.getStopOffset(), mailbox.inbox.getNextOffset()));
        return endOffset <= group.cursor
                ? 0
                : mailbox.inbox.copyConsecutiveMessages(
                        group.cursor, (int) (endOffset - group.cursor), MAX_RECORD_BYTES, records);
    }
}
