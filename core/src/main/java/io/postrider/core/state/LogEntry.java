package io.postrider.core.state;

import io.postrider.protocol.codec.Codec;
import java.util.List;

/**
 * The content of a data shard's log entry.
 *
 * @param term the term of the leader that decided the commands and ran the handlers
 * @param timeMs the leader's wall clock, which users see and no timer depends on
 * @param isCheckpoint whether the leader has just asked every group to commit
 * @param clockMs the shard's monotonic clock, or 0 in format 1
 * @param formatVersion 0 before format 3
 */
public record LogEntry(
        long term, long timeMs, List<Command> commands, boolean isCheckpoint, long clockMs, int formatVersion) {
    public static final int FORMAT_VERSION = 5;
    public static final Codec<LogEntry> CODEC = Codec.ofStored(LogEntry.class);
}
