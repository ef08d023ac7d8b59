package io.postrider.protocol.rpc;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.history.BulkScan;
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
    record ReadHistoryFile(HistoryFileName name, long position, int length) implements HistoryRequest {}

    /** Answered with {@code HistoryChecked}, which is about the history up to at least {@code position}. */
    @Tag(225)
    record CheckHistory(long position) implements HistoryRequest {}

    /** Makes the removed replica on {@code node} a source for reads and copies. Answered as {@link CheckHistory}. */
    @Tag(228)
    record OfferHistory(NodeInfo node, long position) implements HistoryRequest {}

    /** Answered with {@code BulkScanned}, from this replica alone. */
    @Tag(227)
    record ScanReplicaInBulk(BulkScan scan) implements HistoryRequest {}
}
