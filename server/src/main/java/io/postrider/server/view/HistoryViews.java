package io.postrider.server.view;

import static io.postrider.server.view.Trees.createObject;

import io.postrider.protocol.client.MessageHistory;
import io.postrider.protocol.history.HistoryDescription;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.history.Retention;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Queries and results of history, in the shapes that scripts and HTTP share. */
public final class HistoryViews {
    public static final List<String> QUERY_KEYS =
            List.of("fromOffset", "beforeOffset", "fromMs", "toMs", "limit", "mailboxId");

    private HistoryViews() {}

    /** {@code values} returns the value of one of {@link #QUERY_KEYS}, or null if it is absent. */
    public static HistoryQuery readQuery(Function<String, @Nullable Long> values) {
        return createQuery(
                        values.apply("fromOffset"),
                        values.apply("beforeOffset"),
                        values.apply("fromMs"),
                        values.apply("toMs"),
                        values.apply("limit"))
                .withMailboxId(Objects.requireNonNullElse(values.apply("mailboxId"), 0L));
    }

    public static HistoryQuery createQuery(
            @Nullable Long fromOffset,
            @Nullable Long beforeOffset,
            @Nullable Long fromMs,
            @Nullable Long toMs,
            @Nullable Long limit) {
        return new HistoryQuery(
                new OffsetRange(
                        Objects.requireNonNullElse(fromOffset, 0L),
                        Objects.requireNonNullElse(beforeOffset, Long.MAX_VALUE)),
                Objects.requireNonNullElse(fromMs, 0L),
                Objects.requireNonNullElse(toMs, Long.MAX_VALUE),
                Math.clamp(Objects.requireNonNullElse(limit, Long.MAX_VALUE), 0, Integer.MAX_VALUE),
                fromOffset == null && fromMs == null,
                0);
    }

    public static Object describeHistory(MessageHistory history) {
        HistoryQuery remainder = history.remainder();
        return createObject(
                "messages",
                history.messages().stream().map(Views::describeMessage).toList(),
                "gaps",
                history.gaps().stream().map(HistoryViews::describeGap).toList(),
                "next",
                remainder == null ? null : describeQuery(remainder));
    }

    public static Map<String, @Nullable Object> describeGap(HistoryGap gap) {
        return createObject(
                "fromOffset",
                gap.offsets().fromOffset(),
                "beforeOffset",
                gap.offsets().beforeOffset(),
                "reason",
                switch (gap.reason()) {
                    case NOT_RETAINED -> "notRetained";
                    case UNREACHABLE -> "unreachable";
                    case LOST -> "lost";
                    case PENDING -> "pending";
                });
    }

    /** Adds {@code retention} and {@code history}, which are null without retention. */
    static void addRetention(Map<String, @Nullable Object> view, @Nullable HistoryDescription history) {
        Map<String, @Nullable Object> limits = null;
        if (history != null) {
            Retention retention = history.retention();
            limits = createObject("maxAgeMs", retention.maxAgeMs(), "maxBytes", retention.maxBytes());
            limits.values().removeIf(Long.valueOf(0)::equals);
        }
        view.put("retention", limits);
        view.put(
                "history",
                history == null
                        ? null
                        : createObject("firstOffset", history.firstOffset(), "byteCount", history.byteCount()));
    }

    /** The inverse of {@link #readQuery}. */
    private static Object describeQuery(HistoryQuery query) {
        Map<String, @Nullable Object> view = createObject(
                "fromOffset",
                query.isBackward() ? null : query.offsets().fromOffset(),
                "beforeOffset",
                query.offsets().beforeOffset(),
                "fromMs",
                query.fromMs() == 0 ? null : query.fromMs(),
                "toMs",
                query.toMs() == Long.MAX_VALUE ? null : query.toMs(),
                "limit",
                query.limit() == Integer.MAX_VALUE ? null : query.limit(),
                "mailboxId",
                query.mailboxId());
        view.values().removeIf(Objects::isNull);
        return view;
    }
}
