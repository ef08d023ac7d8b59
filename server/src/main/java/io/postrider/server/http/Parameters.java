package io.postrider.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.runtime.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** The arguments of a request or of one item of a bulk request. Each is a member of the body or a query parameter. */
record Parameters(
        Map<String, List<String>> query,
        JsonNode body,
        Principal principal,
        BooleanSupplier isConnected,
        ReplyLease lease) {
    /** The largest integer that every JSON parser reads exactly. */
    static final long MAX_INTEGER = (1L << 53) - 1;

    private static final long DEFAULT_TIMEOUT_MS = 30_000;
    private static final long MAX_TIMEOUT_MS = 60_000;

    static PostriderException createInvalidArgument(String message) {
        return new PostriderException(ErrorCode.INVALID_ARGUMENT, message);
    }

    /** Refuses a member or query parameter that is not in {@code names}, and a repeated query parameter. */
    Parameters checkNames(List<String> names) {
        if (!body.isObject() && !body.isMissingNode() && !body.isNull()) {
            throw createInvalidArgument("expected an object with any of " + String.join(", ", names)
                    + ", got a JSON value of type " + body.getNodeType());
        }
        body.fieldNames().forEachRemaining(name -> checkName(name, names));
        query.forEach((name, values) -> {
            checkName(name, names);
            if (values.size() > 1) {
                throw createInvalidArgument("the query has " + values.size() + " values of " + name + "; expected one");
            }
        });
        return this;
    }

    boolean contains(String name) {
        return body.hasNonNull(name) || query.containsKey(name);
    }

    String getText(String name) {
        if (body.hasNonNull(name) && !body.get(name).isTextual()) {
            throw createInvalidArgument(name + " must be a string");
        }
        return getScalar(name);
    }

    String getText(String name, String defaultValue) {
        return contains(name) ? getText(name) : defaultValue;
    }

    /** Takes a string or an array of strings. */
    List<String> getTexts(String name) {
        if (!body.path(name).isArray()) {
            return List.of(getText(name));
        }
        List<String> texts = new ArrayList<>();
        for (JsonNode item : body.get(name)) {
            if (!item.isTextual()) {
                throw createInvalidArgument(name + " must be a string or an array of strings");
            }
            texts.add(item.asText());
        }
        return texts;
    }

    long getInteger(String name, long minimum, long maximum) {
        String text = getScalar(name);
        try {
            long value = Long.parseLong(text);
            if (value >= minimum && value <= maximum) {
                return value;
            }
        } catch (NumberFormatException _) {
            // Reported like a value out of range.
        }
        throw createInvalidArgument(
                "%s is '%.40s'; it must be an integer from %s to %s".formatted(name, text, minimum, maximum));
    }

    long getInteger(String name, long minimum, long maximum, long defaultValue) {
        return contains(name) ? getInteger(name, minimum, maximum) : defaultValue;
    }

    /** Returns the objects of an optional array, which may have only {@code memberNames}. */
    List<Parameters> getItems(String name, String... memberNames) {
        if (body.hasNonNull(name) && !body.get(name).isArray()) {
            throw createInvalidArgument(name + " must be an array");
        }
        List<Parameters> items = new ArrayList<>();
        body.path(name)
                .forEach(item -> items.add(new Parameters(Map.of(), item, principal, isConnected, lease)
                        .checkNames(List.of(memberNames))));
        return items;
    }

    CallOptions getCallOptions() {
        return CallOptions.DEFAULT.withTimeoutMs(getInteger("timeoutMs", 1, MAX_TIMEOUT_MS, DEFAULT_TIMEOUT_MS));
    }

    private String getScalar(String name) {
        if (body.hasNonNull(name)) {
            return body.get(name).asText();
        }
        List<String> values = query.get(name);
        if (values == null) {
            throw createInvalidArgument(name + " is required");
        }
        return values.getFirst();
    }

    private static void checkName(String name, List<String> names) {
        // Every request takes timeoutMs.
        if (!names.contains(name) && !name.equals("timeoutMs")) {
            throw createInvalidArgument("unknown parameter '%.80s'; expected any of %s".formatted(name, names));
        }
    }
}
