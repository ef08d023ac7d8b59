package io.postrider.core.shard.history.state;

import io.postrider.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** What a history needs from its mailbox. Offsets are those of the inbox. */
public interface HistorySource {
    long getId();

    /** Returns null without retention. */
    @Nullable
    RetainedHistory getHistory();

    void setHistory(@Nullable RetainedHistory history);

    /** Returns the offset of the first event that is not yet released. */
    long getFirstOffset();

    /** Copies the events from {@code fromOffset} until {@code limitOffset} or {@code maxBytes} is reached, and returns the offset after them. */
    long copyEvents(long fromOffset, long limitOffset, int maxBytes, ByteWriter records);

    void releaseBefore(long offset);

    long toReaderOffset(long offset);

    /** Returns the first offset after {@code offset} at which the readers' offsets jump, or {@code Long.MAX_VALUE}. */
    long findNextJump(long offset);
}
