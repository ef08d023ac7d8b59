package io.postrider.protocol.rpc;

import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.history.HistoryFileName;
import io.postrider.protocol.history.HistoryScan;

/** Requests that any replica of a data shard answers for another one. */
public sealed interface HistoryRequest extends Request {
    /** Answered with {@code Scanned}, from this replica alone. */
    @Tag(222)
    record ScanReplica(HistoryScan scan) implements HistoryRequest {}

    /** Answered with {@code HistoryFiles}, once all that the replica has before {@code endPosition} is in files. */
    @Tag(223)
    record ListHistoryFiles(long endPosition) implements HistoryRequest {}

    /** Answered with {@code HistoryBytes}, or with a failure if the file no longer exists. */
    @Tag(224)
    record ReadHistoryFile(HistoryFileName name, long position) implements HistoryRequest {}

    /** Answered with {@code Done} unless the replica may lack history before {@code position} that its peers have. */
    @Tag(225)
    record CheckHistory(long position) implements HistoryRequest {}
}
