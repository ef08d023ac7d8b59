package io.postrider.replication.snapshot;

import io.postrider.protocol.runtime.Cancellable;
import io.postrider.replication.store.LogPosition;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.ShardLog;
import java.util.ArrayList;
import java.util.List;

/**
 * Copies the entries after the snapshot to the newest segment. Without it, the uncommitted entries of a shard that has
 * no quorum would keep every later segment of the other shards on disk.
 */
final class Relocation implements Cancellable {
    private final ShardLog log;
    private final int batchBytes;
    private final LogPosition start;
    private final LogPosition end;
    private final List<LogRecord> records = new ArrayList<>();
    private boolean isFinished;

    Relocation(ShardLog log, int batchBytes) {
        this.log = log;
        this.batchBytes = batchBytes;
        start = log.getSnapshotPosition();
        end = log.getIndex().getLastPosition();
        collectEntries(List.of());
    }

    boolean isFinished() {
        return isFinished;
    }

    @Override
    public void cancel() {
        isFinished = true;
        records.clear();
    }

    private void collectEntries(List<LogRecord> loaded) {
        if (isFinished
                || !start.equals(log.getSnapshotPosition())
                || !end.equals(log.getIndex().getLastPosition())) {
            cancel();
            return;
        }
        records.addAll(loaded);
        while (start.index() + records.size() < end.index()) {
            long nextIndex = start.index() + records.size() + 1;
            if (!records.addAll(log.getCache().getEntries(nextIndex, end.index(), batchBytes))) {
                log.getCache()
                        .loadEntries(nextIndex, end.index(), batchBytes, this::collectEntries, (_, _) -> cancel());
                return;
            }
        }
        log.relocateEntries(records);
        cancel();
    }
}
