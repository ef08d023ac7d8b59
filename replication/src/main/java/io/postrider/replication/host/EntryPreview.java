package io.postrider.replication.host;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.log.StateMachine;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.RecordType;
import io.postrider.replication.store.ShardLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shows a state machine the first whole proposal after the snapshot that it is about to restore. */
final class EntryPreview {
    private static final int MAX_READ_BYTES = 16 << 10;

    private final ShardLog log;
    private final StateMachine stateMachine;
    private boolean followsFragment;
    private boolean isFinished;

    EntryPreview(ShardLog log, StateMachine stateMachine, long snapshotIndex) {
        this.log = log;
        this.stateMachine = stateMachine;
        readEntries(snapshotIndex + 1);
    }

    boolean isFinished() {
        return isFinished;
    }

    void cancel() {
        isFinished = true;
    }

    private void readEntries(long firstIndex) {
        long lastIndex = log.getIndex().getLastIndex();
        if (firstIndex > lastIndex || firstIndex <= log.getIndex().getBaseIndex()) {
            finishPreview(null);
            return;
        }
        List<LogRecord> entries = log.getCache().getEntries(firstIndex, lastIndex, MAX_READ_BYTES);
        if (entries.isEmpty()) {
            // The applier reports a damaged entry when it gets there.
            log.getCache()
                    .loadEntries(
                            firstIndex, lastIndex, MAX_READ_BYTES, this::findProposal, (_, _) -> finishPreview(null));
        } else {
            findProposal(entries);
        }
    }

    private void findProposal(List<LogRecord> entries) {
        for (LogRecord entry : entries) {
            if (entry.type() == RecordType.COMPRESSED_DATA) {
                finishPreview(EntryCompressor.decompressEntry(entry.payload()));
                return;
            }
            if (entry.type() == RecordType.DATA && !followsFragment) {
                finishPreview(entry.payload());
                return;
            }
            followsFragment = entry.type() == RecordType.FRAGMENT;
        }
        if (entries.isEmpty() || isFinished) {
            finishPreview(null);
        } else {
            readEntries(entries.getLast().index() + 1);
        }
    }

    private void finishPreview(@Nullable Slice entry) {
        if (!isFinished) {
            isFinished = true;
            stateMachine.previewEntry(entry);
        }
    }
}
