package io.postrider.core.shard.history.state;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.BulkScan;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.model.EventRecord;
import java.util.ArrayList;
import java.util.List;

/** The nodes that have led a shard with history, so that a replayed run sees the {@code ctx.location} of the live one. */
public final class FormerOwners {
    /** The oldest that is kept also stands for earlier ones. */
    private static final int MAX_COUNT = 1024;

    private final List<Entry> entries = new ArrayList<>();

    /** {@code node} led the shard until the time of acceptance {@code endMs}. */
    public record Entry(NodeInfo node, long endMs) {}

    void addEntry(Entry entry) {
        if (entries.size() == MAX_COUNT) {
            entries.removeFirst();
        }
        entries.add(entry);
    }

    List<Entry> listEntries() {
        return List.copyOf(entries);
    }

    /** Splits the runs of the shard's archive at each change of its leader, and adds their locations. */
    public BulkScan.Result locateRuns(BulkScan.Result result, NodeInfo currentOwner) {
        List<BulkScan.Run> located = new ArrayList<>(result.runs().size());
        result.runs().forEach(run -> splitRun(run, currentOwner, located));
        return new BulkScan.Result(located, result.isUncertain(), result.deferredIndexes());
    }

    private void splitRun(BulkScan.Run run, NodeInfo currentOwner, List<BulkScan.Run> parts) {
        byte[] array = run.records().array();
        int position = run.records().offset();
        int end = position + run.records().length();
        long offset = run.offsets().fromOffset();
        for (int index = 0; index < entries.size() && position < end; index++) {
            Entry entry = entries.get(index);
            int startPosition = position;
            long startOffset = offset;
            for (;
                    position < end && LittleEndian.getLong(array, position + EventRecord.ACCEPTED_AT_MS) < entry.endMs;
                    offset++) {
                position += LittleEndian.getInt(array, position + EventRecord.LENGTH);
            }
            if (offset > startOffset) {
                parts.add(new BulkScan.Run(
                        run.rangeIndex(),
                        new OffsetRange(startOffset, offset),
                        new Slice(array, startPosition, position - startPosition),
                        entry.node));
            }
        }
        if (position < end) {
            parts.add(new BulkScan.Run(
                    run.rangeIndex(),
                    new OffsetRange(offset, run.offsets().beforeOffset()),
                    new Slice(array, position, end - position),
                    currentOwner));
        }
    }
}
