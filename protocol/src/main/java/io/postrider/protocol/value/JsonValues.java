package io.postrider.protocol.value;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts between JSON and encoded values.
 *
 * <p>A type that JSON lacks is an object with one key: {@code {"$number": "NaN"}}, {@code {"$bigint": "12"}},
 * {@code {"$bytes": base64}}, {@code {"$date": ISO-8601}}, {@code {"$set": [...]}} or {@code {"$map": [[key, value]]}}.
 * {@code {"$object": {...}}} escapes a plain object that has such a form. A JSON integer that is not a safe integer
 * becomes a BigInt, so no digit is lost.
 *
 * <p>Other typed arrays are like {@code {"$Float64Array": [0.5]}}, and errors are {@code {"$error": {"name": ...}}}. In a
 * cyclic value, {@code {"$ref": n}} repeats the array, object, Set, Map or error that starts n-th, counted from 0.
 *
 * <p>A value that would be too deep or repeat too much is {@code {"$graph": [...]}}, in which {@code $ref} is an index.
 */
public final class JsonValues {
    private static final int HEAP_BYTES_PER_BYTE = 6;
    private static final int HEAP_BYTES_PER_VALUE = 64;
    private static final int HEAP_BYTES_PER_OBJECT = 384;
    static final Map<String, TypedArray.Type> ARRAY_TYPES_BY_KEY = Arrays.stream(TypedArray.Type.values())
            .collect(Collectors.toUnmodifiableMap(type -> "$" + type.className, type -> type));

    private static final Set<String> TYPE_KEYS = Set.of(
            "$number", "$bigint", "$bytes", "$date", "$set", "$map", "$error", "$object", "$graph", "$unreadable");
    private static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    // The callers limit the size of the whole text.
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxStringLength(Integer.MAX_VALUE)
                            .maxNameLength(Integer.MAX_VALUE)
                            .maxNumberLength(Integer.MAX_VALUE)
                            .build())
                    // The JDK's parser takes quadratic time.
                    .enable(StreamReadFeature.USE_FAST_BIG_NUMBER_PARSER)
                    // Interning keeps the last keys in a static cache.
                    .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                    // Python's json.dumps writes NaN and Infinity.
                    .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private JsonValues() {}

    /** Returns a reader for one text of a user. It has a factory of its own, because a factory retains the keys that it has read. */
    public static ObjectReader createReader() {
        return MAPPER.reader().with(MAPPER.getFactory().copy());
    }

    /** Throws {@link IllegalArgumentException} unless {@code json} is exactly one JSON value. */
    public static byte[] parseJson(String json) {
        try {
            return fromJson(createReader().readTree(json));
        } catch (JsonProcessingException exception) {
            throw new IllegalArgumentException(describeSyntaxError(exception.getOriginalMessage()), exception);
        }
    }

    /** Returns a Jackson error message without the names of Jackson's classes and settings. */
    public static String describeSyntaxError(@Nullable String jacksonMessage) {
        return "invalid JSON: "
                + String.valueOf(jacksonMessage)
                        .replaceAll(
                                "Source: .*?; | \\(bound as .*|: enable `.*| \\(not recognized as one since .*|, from `[^`]*`|\n",
                                "");
    }

    /** Throws {@link IllegalArgumentException} if the content of a type key is invalid. */
    public static byte[] fromJson(JsonNode json) {
        return new JsonToValue().encode(json);
    }

    /** Throws {@link MalformedDataException} for an invalid value, or if its views copy too much. The result's {@code toString} is JSON text. */
    public static JsonNode toJson(Slice value) {
        try {
            return new ValueToJson().decode(value);
        } catch (MalformedDataException _) {
            return new ValueToJson().decodeGraph(value);
        }
    }

    /** Returns about the heap that {@link #toJson} and the text of its result need, without the repetitions of references. */
    public static long estimateHeapBytes(Slice value) {
        long byteCount = 0;
        long copiedBytes = 0;
        int previousTag = ValueTag.NULL;
        for (ValueReader reader = new ValueReader().reset(value); reader.hasRemaining(); ) {
            int tag = reader.peekTag();
            int position = reader.getPosition();
            if (tag == ValueTag.TYPED_ARRAY || tag == ValueTag.VIEW) {
                TypedArray.Type type = reader.beginTypedArray();
                long lengthOrOffset = reader.readVarInt();
                long elementCount = tag == ValueTag.VIEW ? reader.readVarInt() : lengthOrOffset / type.elementBytes;
                boolean hasElementNodes = type != TypedArray.Type.UINT8 && previousTag != ValueTag.VIEW;
                byteCount += hasElementNodes ? HEAP_BYTES_PER_VALUE * elementCount : 0;
                copiedBytes += tag == ValueTag.VIEW ? type.elementBytes * elementCount : 0;
                TreeDecoder.checkExpansion(copiedBytes, value.length());
                reader.rewind(position);
            }
            byteCount += reader.peekType().hasIdentity() ? HEAP_BYTES_PER_OBJECT : HEAP_BYTES_PER_VALUE;
            long childCount = reader.skipHeader();
            byteCount += tag == ValueTag.ARRAY ? 0 : HEAP_BYTES_PER_VALUE * childCount;
            previousTag = tag;
        }
        return byteCount + HEAP_BYTES_PER_BYTE * (value.length() + copiedBytes);
    }

    /** JSON Schema's {@code $ref} has a string, and stays an ordinary key. */
    static boolean hasTypeKey(JsonNode object) {
        if (object.size() != 1) {
            return false;
        }
        String key = object.fieldNames().next();
        return TYPE_KEYS.contains(key)
                || ARRAY_TYPES_BY_KEY.containsKey(key)
                || (key.equals("$ref") && object.get(key).isInt());
    }
}
