package io.postrider.protocol.history;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What some replicas have of the offsets of a {@link HistoryScan}. An offset of a mailbox never stands for two events, even after a
 * forced recovery, so excerpts from any replicas can be merged.
 *
 * @param messages the selected ones, in the query's direction
 * @param covered the offsets at which it is certain that no selected message is missing
 * @param boundary where the scan has ended; see {@link HistoryQuery#getOffsetsAfter}
 * @param isUncertain whether a replica that did not respond may have more
 */
public record Excerpt(List<StoredMessage> messages, List<OffsetRange> covered, long boundary, boolean isUncertain) {
    public static Excerpt createEmpty(HistoryQuery query, boolean isUncertain) {
        return new Excerpt(List.of(), List.of(), query.getFinalBoundary(), isUncertain);
    }

    public List<OffsetRange> listMissingOffsets(HistoryQuery query) {
        return query.getOffsetsUpTo(boundary).subtract(covered);
    }

    /** Returns the union up to the nearer boundary. It may have more messages than the query's limit. */
    public Excerpt merge(Excerpt other, HistoryQuery query) {
        long nearerBoundary =
                query.isBackward() ? Math.max(boundary, other.boundary) : Math.min(boundary, other.boundary);
        OffsetRange examined = query.getOffsetsUpTo(nearerBoundary);
        TreeMap<Long, StoredMessage> messagesByOffset = new TreeMap<>();
        Stream.concat(messages.stream(), other.messages.stream())
                .filter(message -> examined.contains(message.offset()))
                .forEach(message -> messagesByOffset.put(message.offset(), message));
        return new Excerpt(
                List.copyOf((query.isBackward() ? messagesByOffset.descendingMap() : messagesByOffset).values()),
                Stream.concat(covered.stream(), other.covered.stream()).toList(),
                nearerBoundary,
                isUncertain || other.isUncertain);
    }
}
