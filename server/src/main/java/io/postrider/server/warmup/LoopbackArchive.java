package io.postrider.server.warmup;

import io.postrider.core.history.HistoryArchive;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.BulkScan;
import io.postrider.protocol.history.Excerpt;
import io.postrider.protocol.history.HistoryScan;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.model.EventRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The history of a {@link LoopbackCluster}'s shard, in the heap. It serves only replays. */
final class LoopbackArchive implements HistoryArchive {
    private final List<ArchivedRun> runs = new ArrayList<>();

    private record ArchivedRun(long mailboxId, OffsetRange offsets, Slice records) {}

    @Override
    public void appendEvents(long mailboxId, long firstOffset, Slice records) {
        OffsetRange offsets = new OffsetRange(firstOffset, firstOffset + EventRecord.countRecords(records));
        runs.add(new ArchivedRun(mailboxId, offsets, Slice.of(records.copyBytes())));
    }

    @Override
    public void scanEvents(HistoryScan scan, Consumer<Excerpt> callback) {
        HistoryArchive.NONE.scanEvents(scan, callback);
    }

    @Override
    public void scanInBulk(BulkScan scan, Consumer<BulkScan.Result> callback) {
        List<BulkScan.Run> found = new ArrayList<>();
        for (int index = 0; index < scan.ranges().size(); index++) {
            BulkScan.Range range = scan.ranges().get(index);
            for (ArchivedRun run : runs) {
                OffsetRange offsets = run.offsets.intersect(range.offsets());
                if (run.mailboxId == range.mailboxId() && !offsets.isEmpty()) {
                    Slice records = EventRecord.sliceRecords(
                            run.records,
                            offsets.fromOffset() - run.offsets.fromOffset(),
                            offsets.beforeOffset() - offsets.fromOffset());
                    found.add(new BulkScan.Run(index, offsets, records));
                }
            }
        }
        callback.accept(new BulkScan.Result(found, false));
    }
}
