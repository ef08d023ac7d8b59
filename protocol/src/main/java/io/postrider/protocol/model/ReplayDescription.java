package io.postrider.protocol.model;

import io.postrider.protocol.history.HistoryGap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replay of a group, or of the replacement that is being built beside it.
 *
 * @param nextOffset the first event that it has yet to run
 * @param liveOffset the first event that is not replayed. For a replacement, it grows until that takes over.
 * @param gaps the ranges that it has skipped, followed by one at which it waits or is suspended
 * @param error why it is suspended
 */
public record ReplayDescription(
        long fromOffset,
        long nextOffset,
        long liveOffset,
        boolean isFinished,
        List<HistoryGap> gaps,
        @Nullable HandlerError error) {}
