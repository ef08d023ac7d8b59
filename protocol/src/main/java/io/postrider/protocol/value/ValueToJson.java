package io.postrider.protocol.value;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts one encoded value to the forms of {@link JsonValues}. */
final class ValueToJson {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    /** The number of each container of a cyclic value. */
    private @Nullable IdentityHashMap<Object, Integer> containerIndexes;

    /** The elements of {@code $graph}, or null for the nested form. */
    private @Nullable List<Object> graphNodes;

    /** Set for a value with references, whose repetitions then share their nodes and need no heap. */
    private @Nullable IdentityHashMap<Object, Subtree> subtrees;

    private int encodedBytes;
    private long binaryBytes;
    private int depth;
    private int maxDepth;

    private record Subtree(JsonNode node, int height) {}

    JsonNode decode(Slice encoded) {
        encodedBytes = encoded.length();
        ValueReader reader = new ValueReader().reset(encoded);
        TreeDecoder decoder = new TreeDecoder(reader, new KeyIdentity());
        Object value = decoder.readValue(0);
        reader.requireEnd();
        containerIndexes = decoder.isCyclic() ? new IdentityHashMap<>() : null;
        subtrees = decoder.hasRepetitions() || decoder.isCyclic() ? new IdentityHashMap<>() : null;
        return convertValue(value);
    }

    /** Lists each container and binary value once, so the result is shallow and grows only with {@code encoded}. */
    JsonNode decodeGraph(Slice encoded) {
        Object root = GraphDecoder.decodeRemaining(new ValueReader().reset(encoded));
        List<Object> nodes = new ArrayList<>();
        graphNodes = nodes;
        containerIndexes = new IdentityHashMap<>();
        convertValue(root);
        ArrayNode array = NODES.arrayNode();
        for (int index = 0; index < nodes.size(); index++) {
            array.add(convertContent(nodes.get(index)));
        }
        return NODES.objectNode().set("$graph", array);
    }

    private JsonNode convertValue(@Nullable Object value) {
        boolean isBinary = value instanceof byte[] || value instanceof TypedArray;
        boolean isContainer = value instanceof Collection
                || value instanceof Map
                || value instanceof ValueMap
                || value instanceof ValueError;
        if (value != null && containerIndexes != null && (isContainer || (isBinary && graphNodes != null))) {
            Integer index = containerIndexes.putIfAbsent(value, containerIndexes.size());
            if (index == null && graphNodes != null) {
                index = graphNodes.size();
                graphNodes.add(value);
            }
            if (index != null) {
                return NODES.objectNode().put("$ref", index);
            }
        }
        // Even a cyclic value repeats these, because they are not containers.
        if ((value instanceof TypedArray array ? array.content() : value) instanceof byte[] content) {
            binaryBytes += content.length;
            TreeDecoder.checkExpansion(binaryBytes, encodedBytes);
        }
        return value != null && subtrees != null && (isBinary || (isContainer && containerIndexes == null))
                ? convertOnce(value, subtrees)
                : convertContent(value);
    }

    private JsonNode convertOnce(Object value, IdentityHashMap<Object, Subtree> converted) {
        Subtree subtree = converted.get(value);
        if (subtree == null) {
            int outerMaxDepth = maxDepth;
            maxDepth = depth;
            JsonNode node = convertContent(value);
            subtree = new Subtree(node, maxDepth - depth);
            converted.put(value, subtree);
            maxDepth = outerMaxDepth;
        }
        recordDepth(depth + subtree.height());
        return subtree.node();
    }

    private void recordDepth(int reachedDepth) {
        if (reachedDepth > Values.MAX_DEPTH) {
            throw new MalformedDataException("references expand to a nesting depth of more than " + Values.MAX_DEPTH);
        }
        maxDepth = Math.max(maxDepth, reachedDepth);
    }

    private JsonNode convertContent(@Nullable Object value) {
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
            case TypedArray array ->
                NODES.objectNode()
                        .set(
                                "$" + array.type().className,
                                convertElements(IntStream.range(0, array.getLength())
                                        .mapToObj(array::getElement)
                                        .toList()));
            default -> convertContainer(value);
        };
    }

    private JsonNode convertContainer(Object value) {
        recordDepth(++depth);
        JsonNode node = switch (value) {
            case ValueError error -> NODES.objectNode().set("$error", convertProperties(error.properties()));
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
                ObjectNode object = convertProperties((Map<?, ?>) value);
                yield JsonValues.hasTypeKey(object) ? NODES.objectNode().set("$object", object) : object;
            }
        };
        depth--;
        return node;
    }

    private ObjectNode convertProperties(Map<?, ?> properties) {
        ObjectNode object = NODES.objectNode();
        properties.forEach((key, element) -> object.set((String) key, convertValue(element)));
        return object;
    }

    private JsonNode convertElements(Collection<?> elements) {
        ArrayNode array = NODES.arrayNode(elements.size());
        elements.forEach(element -> array.add(convertValue(element)));
        return array;
    }
}
