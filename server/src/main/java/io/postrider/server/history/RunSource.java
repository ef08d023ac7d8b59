package io.postrider.server.history;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.OffsetRange;
import java.io.IOException;

/** Events by mailbox. A <i>run</i> is a sequence of records with consecutive offsets. */
interface RunSource {
    /** Receives runs until it returns false. It may keep {@code records}. */
    interface Visitor {
        boolean visitRun(long firstOffset, int eventCount, Slice records);
    }

    /** Visits the runs of {@code mailboxId} that overlap {@code offsets}, in the order of their offsets or its reverse. */
    void visitRuns(long mailboxId, OffsetRange offsets, boolean isBackward, Visitor visitor) throws IOException;
}
