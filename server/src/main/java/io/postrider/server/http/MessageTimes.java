package io.postrider.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.postrider.protocol.client.SuppliedTimeCheck;
import java.util.Arrays;

/** For each body of an item, its send time, and the time for which the cluster blocked the client before it. */
@SuppressWarnings("ArrayRecordComponent") // An item has thousands of bodies.
record MessageTimes(long[] stampsMs, long[] blockedMs) {
    /** A stamp has 32 bits, and counts back from its batch's time. */
    private static final long MAX_AGE_MS = 1L << 30;

    static MessageTimes parseItem(Parameters item, int bodyCount, long clockMs) {
        long[] stampsMs = parseArray(item, "stampsMs", bodyCount, Math.max(0, clockMs - MAX_AGE_MS), clockMs);
        for (int index = 1; index < bodyCount; index++) {
            if (stampsMs[index] < stampsMs[index - 1]) {
                throw Parameters.createInvalidArgument("stampsMs[" + index + "] is " + stampsMs[index]
                        + ", which is before the preceding " + stampsMs[index - 1]);
            }
        }
        return new MessageTimes(
                stampsMs,
                item.contains("blockedMs")
                        ? parseArray(item, "blockedMs", bodyCount, 0, MAX_AGE_MS)
                        : new long[bodyCount]);
    }

    /** {@code sentAtMs} is an array, or one time for all bodies. A client with promises has checked its times against its own clock. */
    static MessageTimes parseSupplied(Parameters item, int bodyCount, boolean isChecked, long nowMs) {
        JsonNode value = item.body().path("sentAtMs");
        if (value.isArray() && value.size() != bodyCount) {
            throw Parameters.createInvalidArgument(
                    "sentAtMs must have one element for each of the " + bodyCount + " bodies");
        }
        long[] timesMs = new long[bodyCount];
        Arrays.setAll(timesMs, index -> {
            JsonNode element = value.isArray() ? value.get(index) : value;
            if (value.isArray() && !element.isNumber()) {
                throw Parameters.createInvalidArgument("sentAtMs[" + index + "] must be a number");
            }
            return element.isNumber()
                    ? (long) element.doubleValue()
                    : item.getInteger("sentAtMs", 1, Parameters.MAX_INTEGER);
        });
        for (int index = 0; index < bodyCount && !isChecked; index++) {
            SuppliedTimeCheck.checkTime("sentAtMs", timesMs[index], index == 0 ? 0 : timesMs[index - 1], nowMs);
        }
        return new MessageTimes(timesMs, new long[0]);
    }

    private static long[] parseArray(Parameters item, String name, int count, long minimum, long maximum) {
        JsonNode array = item.body().path(name);
        if (!array.isArray() || array.size() != count) {
            throw Parameters.createInvalidArgument(
                    name + " must be an array with one element for each of the " + count + " bodies");
        }
        long[] values = new long[count];
        for (int index = 0; index < count; index++) {
            JsonNode element = array.get(index);
            values[index] = element.longValue();
            if (!element.isIntegralNumber()
                    || !element.canConvertToLong()
                    || values[index] < minimum
                    || values[index] > maximum) {
                throw Parameters.createInvalidArgument("%s[%s] is '%.40s'; it must be an integer from %s to %s"
                        .formatted(name, index, element.asText(), minimum, maximum));
            }
        }
        return values;
    }
}
