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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Identifies the groups and the controller with which a mailbox is created. Mailboxes store the hash, so it must not change. */
public final class SpecHash {
    private SpecHash() {}

    /** Returns a hash that is never 0, and that ignores the order of {@code groups} and of the keys in their params. */
    public static long computeHash(List<GroupSpec> groups, @Nullable String controller, Limits limits) {
        Interner interner = new Interner();
        Map<String, Object> groupsByName = new TreeMap<>();
        for (GroupSpec spec : groups) {
            GroupDefinition group = interner.define(spec, null, limits);
            groupsByName.put(
                    group.name(),
                    List.of(
                            group.codeHash(),
                            hashParams(group.params()),
                            group.onError().name(),
                            group.timeoutMs()));
        }
        return hashValue(Arrays.asList(groupsByName, controller)) | 1;
    }

    private static long hashParams(byte @Nullable [] params) {
        if (params == null) {
            return hashValue(Map.of());
        }
        try {
            return hashValue(Values.hasReferences(params) ? params : Values.decode(params));
        } catch (MalformedDataException _) {
            return hashValue(params);
        }
    }

    private static long hashValue(@Nullable Object value) {
        List<?> content = switch (value) {
            case Map<?, ?> object -> List.of("object", hashUnordered(object.entrySet()));
            case ValueMap map -> List.of("map", hashUnordered(map.entries().entrySet()));
            case Map.Entry<?, ?> entry -> List.of(hashValue(entry.getKey()), hashValue(entry.getValue()));
            case Set<?> set -> List.of("set", hashUnordered(set));
            case List<?> list ->
                List.of("array", list.stream().map(SpecHash::hashValue).toList());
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

    private static List<Long> hashUnordered(Set<?> elements) {
        return elements.stream().map(SpecHash::hashValue).sorted().toList();
    }
}
