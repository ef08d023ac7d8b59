package io.postrider.protocol.client;

import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.HistoryQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a read of a mailbox's history. It is complete if {@code gaps} is empty and {@code remainder} is null.
 *
 * @param messages oldest first
 * @param gaps in the order of their offsets
 * @param remainder the query for the offsets that were not examined, or null if there are none
 */
public record MessageHistory(
        List<Message> messages,
        List<HistoryGap> gaps,
        @Nullable HistoryQuery remainder) {}
