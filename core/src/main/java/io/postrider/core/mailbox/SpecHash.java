package io.postrider.core.mailbox;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.ValueMap;
import io.postrider.protocol.value.Values;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Identifies the groups and the controller with which a mailbox is created. Mailboxes store the hash, so it must not change. */
public final class SpecHash {
    private SpecHash() {}

    /** Returns a hash that is never 0, and that ignores the order of {@code groups} and of the keys of objects in their params. */
    public static long computeHash(List<GroupSpec> groups, @Nullable String controller, Limits limits) {
        return computeHash(groups, controller, limits, true);
    }

    /** Also ignores {@link GroupSpec#hasOrderedParams}. */
    public static long computeUnorderedHash(List<GroupSpec> groups, @Nullable String controller, Limits limits) {
        return computeHash(groups, controller, limits, false);
    }

    private static long computeHash(
            List<GroupSpec> groups, @Nullable String controller, Limits limits, boolean mayHashOrder) {
        Interner interner = new Interner();
        Map<String, Object> groupsByName = new TreeMap<>();
        for (GroupSpec spec : groups) {
            GroupDefinition group = interner.define(spec, null, limits);
            groupsByName.put(
                    group.name(),
                    List.of(
                            group.codeHash(),
                            hashParams(group.params(), mayHashOrder && spec.hasOrderedParams()),
                            group.onError().name(),
                            // Stored hashes predate maxLagMs.
                            group.maxLagMs() == 0 ? group.timeoutMs() : List.of(group.timeoutMs(), group.maxLagMs())));
        }
        return hashValue(Arrays.asList(groupsByName, controller), false) | 1;
    }

    private static long hashParams(byte @Nullable [] params, boolean hashesOrder) {
        if (params == null) {
            return hashValue(Map.of(), false);
        }
        try {
            return hashValue(Values.hasReferences(params) ? params : Values.decode(params), hashesOrder);
        } catch (MalformedDataException _) {
            return hashValue(params, false);
        }
    }

    private static long hashValue(@Nullable Object value, boolean hashesOrder) {
        List<?> content = switch (value) {
            case Map<?, ?> object ->
                List.of(
                        "object",
                        hashElements(object.entrySet(), hashesOrder).sorted().toList());
            case ValueMap map -> hashCollection("map", map.entries().entrySet(), hashesOrder);
            case Map.Entry<?, ?> entry ->
                List.of(hashValue(entry.getKey(), hashesOrder), hashValue(entry.getValue(), hashesOrder));
            case Set<?> set -> hashCollection("set", set, hashesOrder);
            case List<?> list ->
                List.of("array", hashElements(list, hashesOrder).toList());
            case null, default -> Collections.singletonList(value);
        };
        return computeDigest(Values.encode(content)).getLong();
    }

    static ByteBuffer computeDigest(byte[] bytes) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every JDK provides SHA-256", exception);
        }
    }

    /** An ordered hash has another type name, so that it never equals the unordered hash of another order. */
    private static List<?> hashCollection(String type, Set<?> elements, boolean hashesOrder) {
        Stream<Long> hashes = hashElements(elements, hashesOrder);
        return hashesOrder && elements.size() > 1
                ? List.of("ordered " + type, hashes.toList())
                : List.of(type, hashes.sorted().toList());
    }

    private static Stream<Long> hashElements(Collection<?> elements, boolean hashesOrder) {
        return elements.stream().map(element -> hashValue(element, hashesOrder));
    }
}
