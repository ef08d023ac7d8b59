package io.postrider.protocol.history;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a file that has all live events which a shard has archived at {@code positions}.
 *
 * @param id random, because a rewritten file keeps its positions
 * @param isDamaged whether some of its blocks are unreadable, so that it has only a part of those events
 */
public record HistoryFileName(int shardId, OffsetRange positions, long id, boolean isDamaged) {
    public static final String PREFIX = "history-";

    private static final Pattern PATTERN = Pattern.compile(
            PREFIX + "([0-9]{1,9})-([0-7][0-9a-f]{15})-([0-7][0-9a-f]{15})-([0-9a-f]{16})(\\.damaged)?");

    public HistoryFileName(int shardId, OffsetRange positions, long id) {
        this(shardId, positions, id, false);
    }

    /** Returns null unless {@code text} is the name of a complete history file. */
    public static @Nullable HistoryFileName parse(String text) {
        Matcher matcher = PATTERN.matcher(text);
        return matcher.matches()
                ? new HistoryFileName(
                        Integer.parseInt(matcher.group(1)),
                        new OffsetRange(
                                HexFormat.fromHexDigitsToLong(matcher.group(2)),
                                HexFormat.fromHexDigitsToLong(matcher.group(3))),
                        HexFormat.fromHexDigitsToLong(matcher.group(4)),
                        matcher.group(5) != null)
                : null;
    }

    public String format() {
        HexFormat hex = HexFormat.of();
        return PREFIX + shardId + "-" + hex.toHexDigits(positions.fromOffset()) + "-"
                + hex.toHexDigits(positions.beforeOffset()) + "-" + hex.toHexDigits(id) + (isDamaged ? ".damaged" : "");
    }
}
