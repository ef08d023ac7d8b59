package io.postrider.protocol.value;

import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts one JSON value, in the forms of {@link JsonValues}, to its encoding. */
final class JsonToValue {
    private final List<Object> containers = new ArrayList<>();
    private @Nullable KeyIdentity keyIdentity;
    private boolean hasReferences;

    /** Set while the nodes of a {@code $graph} are created. */
    private @Nullable List<Runnable> pendingFillers;

    byte[] encode(JsonNode json) {
        Object value = json.has("$graph") && JsonValues.hasTypeKey(json)
                ? convertGraph(json.get("$graph"))
                : convertNode(json, 1);
        return hasReferences ? new ValueWriter().writeGraph(value).toByteArray() : Values.encode(value);
    }

    /** Creates all nodes before it fills them, because a reference may precede its node. */
    private Object convertGraph(JsonNode nodes) {
        if (!nodes.isArray() || nodes.isEmpty()) {
            throw new IllegalArgumentException(
                    "invalid $graph: expected an array of nodes; wrap a plain object with this key in $object");
        }
        hasReferences = true;
        List<Runnable> fillers = new ArrayList<>();
        pendingFillers = fillers;
        for (JsonNode node : nodes) {
            int index = containers.size();
            Object value = node.isContainerNode() ? convertNode(node, 1) : null;
            if (value instanceof byte[] || value instanceof TypedArray) {
                containers.add(value);
            }
            if (containers.size() != index + 1) {
                throw new IllegalArgumentException(
                        "invalid $graph: node " + index + " is neither a container nor binary");
            }
        }
        pendingFillers = null;
        fillers.forEach(Runnable::run);
        return containers.getFirst();
    }

    private void fillContainer(Runnable filler) {
        if (pendingFillers == null) {
            filler.run();
        } else {
            pendingFillers.add(filler);
        }
    }

    private @Nullable Object convertNode(JsonNode node, int depth) {
        // The parser allows more levels than the stack has room for here.
        if (depth > Values.MAX_DEPTH + 1) {
            throw new IllegalArgumentException("the nesting depth of the value exceeds " + Values.MAX_DEPTH);
        }
        return switch (node.getNodeType()) {
            case NULL -> null;
            case BOOLEAN -> node.booleanValue();
            case NUMBER -> node.numberValue();
            case STRING -> node.textValue();
            case ARRAY -> convertElements(node, addContainer(new ArrayList<>()), depth);
            case OBJECT -> {
                if (!JsonValues.hasTypeKey(node)) {
                    yield convertProperties(node, addContainer(new LinkedHashMap<>()), depth);
                }
                String key = node.fieldNames().next();
                try {
                    yield convertTypedNode(key, node.get(key), depth);
                } catch (IllegalArgumentException | DateTimeException | ArithmeticException exception) {
                    throw new IllegalArgumentException("invalid " + key + ": " + exception.getMessage(), exception);
                }
            }
            default -> throw new IllegalArgumentException("invalid JSON: expected a value");
        };
    }

    private Object convertTypedNode(String key, JsonNode content, int depth) {
        boolean hasExpectedType = switch (key) {
            case "$graph", "$unreadable" -> false;
            case "$object", "$error" -> content.isObject();
            case "$ref" -> content.intValue() >= 0 && content.intValue() < containers.size();
            case "$set" -> content.isArray();
            case "$map" ->
                content.isArray() && content.valueStream().allMatch(pair -> pair.isArray() && pair.size() == 2);
            default -> JsonValues.ARRAY_TYPES_BY_KEY.containsKey(key) ? content.isArray() : content.isTextual();
        };
        if (!hasExpectedType) {
            throw new IllegalArgumentException("unexpected content; wrap a plain object with this key in $object");
        }
        return switch (key) {
            case "$number" -> Double.valueOf(content.textValue());
            case "$bigint" -> parseBigInteger(content.textValue());
            case "$bytes" -> Base64.getDecoder().decode(content.textValue());
            case "$date" ->
                Instant.ofEpochMilli(Instant.parse(content.textValue()).toEpochMilli());
            case "$set" ->
                convertElements(content, addContainer(getKeyIdentity().createSet()), depth);
            case "$map" -> {
                Map<@Nullable Object, @Nullable Object> entries =
                        getKeyIdentity().createMap();
                ValueMap map = addContainer(new ValueMap(entries));
                fillContainer(() -> content.forEach(
                        pair -> entries.put(convertNode(pair.get(0), depth + 1), convertNode(pair.get(1), depth + 1))));
                yield map;
            }
            case "$object" -> convertProperties(content, addContainer(new LinkedHashMap<>()), depth);
            case "$error" -> {
                Map<String, @Nullable Object> properties = new LinkedHashMap<>();
                ValueError error = addContainer(new ValueError(properties));
                convertProperties(content, properties, depth);
                yield error;
            }
            case "$ref" -> {
                hasReferences = true;
                yield containers.get(content.intValue());
            }
            default ->
                TypedArray.fromElements(
                        Objects.requireNonNull(JsonValues.ARRAY_TYPES_BY_KEY.get(key)),
                        content.valueStream()
                                .map(element -> convertNumber(element, depth))
                                .toList());
        };
    }

    private static BigInteger parseBigInteger(String text) {
        if (text.isEmpty()) {
            // The parser would throw an exception of another type.
            throw new IllegalArgumentException("the text is empty");
        }
        return NumberInput.parseBigInteger(text, true);
    }

    private Number convertNumber(JsonNode element, int depth) {
        if (convertNode(element, depth + 1) instanceof Number number) {
            return number;
        }
        throw new IllegalArgumentException("an element is not a number");
    }

    private Object convertElements(JsonNode array, Collection<@Nullable Object> elements, int depth) {
        fillContainer(() -> array.forEach(element -> elements.add(convertNode(element, depth + 1))));
        return elements;
    }

    private Object convertProperties(JsonNode node, Map<String, @Nullable Object> object, int depth) {
        fillContainer(() -> node.forEachEntry((key, value) -> object.put(key, convertNode(value, depth + 1))));
        return object;
    }

    private <T> T addContainer(T container) {
        containers.add(container);
        return container;
    }

    private KeyIdentity getKeyIdentity() {
        if (keyIdentity == null) {
            keyIdentity = new KeyIdentity();
        }
        return keyIdentity;
    }
}
