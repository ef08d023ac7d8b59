package io.postrider.protocol.value;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.postrider.protocol.codec.Slice;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Converts between JSON and encoded values.
 *
 * <p>A type that JSON lacks is an object with one key: {@code {"$number": "NaN"}}, {@code {"$bigint": "12"}},
 * {@code {"$bytes": base64}}, {@code {"$date": ISO-8601}}, {@code {"$set": [...]}} or {@code {"$map": [[key, value]]}}.
 * {@code {"$object": {...}}} escapes a plain object that has such a form. A JSON integer that is not a safe integer
 * becomes a BigInt, so no digit is lost.
 */
public final class JsonValues {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final Set<String> TYPE_KEYS =
            Set.of("$number", "$bigint", "$bytes", "$date", "$set", "$map", "$object");
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            // Python's json.dumps writes NaN and Infinity.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private JsonValues() {}

    /** Throws {@link IllegalArgumentException} unless {@code json} is exactly one JSON value. */
    public static byte[] parseJson(String json) {
        try {
            return fromJson(MAPPER.readTree(json));
        } catch (JsonProcessingException exception) {
            throw new IllegalArgumentException(describeSyntaxError(exception.getOriginalMessage()), exception);
        }
    }

    /** Returns a Jackson error message without the names of Jackson's classes and settings. */
    public static String describeSyntaxError(@Nullable String jacksonMessage) {
        return "invalid JSON: " + String.valueOf(jacksonMessage).replaceAll("Source: .*?; | \\(bound as .*|\n", "");
    }

    /** Throws {@link IllegalArgumentException} if the content of a type key is invalid. */
    public static byte[] fromJson(JsonNode json) {
        return Values.encode(convertNode(json, 1));
    }

    /** Throws {@link MalformedDataException} for an invalid value. The result's {@code toString} is JSON text. */
    public static JsonNode toJson(Slice value) {
        return convertValue(Values.decode(value));
    }

    private static @Nullable Object convertNode(JsonNode node, int depth) {
        // The parser allows more levels than the stack has room for here.
        if (depth > Values.MAX_DEPTH + 1) {
            throw new IllegalArgumentException("the nesting depth of the value exceeds " + Values.MAX_DEPTH);
        }
        return switch (node.getNodeType()) {
            case NULL -> null;
            case BOOLEAN -> node.booleanValue();
            case NUMBER -> node.numberValue();
            case STRING -> node.textValue();
            case ARRAY -> convertArray(node, depth);
            case OBJECT -> {
                if (!hasTypeKey(node)) {
                    yield convertProperties(node, depth);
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

    private static Object convertTypedNode(String key, JsonNode content, int depth) {
        boolean hasExpectedType = switch (key) {
            case "$object" -> content.isObject();
            case "$set" -> content.isArray();
            case "$map" ->
                content.isArray() && content.valueStream().allMatch(pair -> pair.isArray() && pair.size() == 2);
            default -> content.isTextual();
        };
        if (!hasExpectedType) {
            throw new IllegalArgumentException("unexpected content; wrap a plain object with this key in $object");
        }
        return switch (key) {
            case "$number" -> Double.valueOf(content.textValue());
            case "$bigint" -> NumberInput.parseBigInteger(content.textValue(), true);
            case "$bytes" -> Base64.getDecoder().decode(content.textValue());
            case "$date" ->
                Instant.ofEpochMilli(Instant.parse(content.textValue()).toEpochMilli());
            case "$set" -> new LinkedHashSet<>(convertArray(content, depth));
            case "$map" -> {
                Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
                content.forEach(
                        pair -> entries.put(convertNode(pair.get(0), depth + 1), convertNode(pair.get(1), depth + 1)));
                yield new ValueMap(entries);
            }
            default -> convertProperties(content, depth);
        };
    }

    private static List<@Nullable Object> convertArray(JsonNode array, int depth) {
        return array.valueStream()
                .<@Nullable Object>map(element -> convertNode(element, depth + 1))
                .toList();
    }

    private static Object convertProperties(JsonNode node, int depth) {
        Map<String, @Nullable Object> object = new LinkedHashMap<>();
        node.forEachEntry((key, value) -> object.put(key, convertNode(value, depth + 1)));
        return object;
    }

    private static JsonNode convertValue(@Nullable Object value) {
        return switch (value) {
            case null -> NODES.nullNode();
            case Boolean bool -> NODES.booleanNode(bool);
            case String string -> NODES.textNode(string);
            case Integer number -> NODES.numberNode(number);
            case Long number -> NODES.numberNode(number);
            case Double number when Double.isFinite(number) -> NODES.numberNode(number);
            case Double number -> NODES.objectNode().put("$number", number.toString());
            case BigInteger integer -> NODES.objectNode().put("$bigint", integer.toString());
            case byte[] bytes ->
                NODES.objectNode().put("$bytes", Base64.getEncoder().encodeToString(bytes));
            case Instant instant -> NODES.objectNode().put("$date", instant.toString());
            case List<?> elements -> convertElements(elements);
            case Set<?> elements -> NODES.objectNode().set("$set", convertElements(elements));
            case ValueMap map -> {
                ArrayNode pairs = NODES.arrayNode();
                map.entries()
                        .forEach((key, element) ->
                                pairs.addArray().add(convertValue(key)).add(convertValue(element)));
                yield NODES.objectNode().set("$map", pairs);
            }
            default -> {
                ObjectNode object = NODES.objectNode();
                ((Map<?, ?>) value).forEach((key, element) -> object.set((String) key, convertValue(element)));
                yield hasTypeKey(object) ? NODES.objectNode().set("$object", object) : object;
            }
        };
    }

    private static JsonNode convertElements(Collection<?> elements) {
        ArrayNode array = NODES.arrayNode(elements.size());
        elements.forEach(element -> array.add(convertValue(element)));
        return array;
    }

    private static boolean hasTypeKey(JsonNode object) {
        return object.size() == 1 && TYPE_KEYS.contains(object.fieldNames().next());
    }
}
