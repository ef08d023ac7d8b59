package io.postrider.server.view;

import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueWriter;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds and encodes trees of maps, collections, scalars and {@link EncodedValue}s. */
public final class Trees {
    private Trees() {}

    /** Returns a mutable map of alternating keys and values, in their order. */
    public static Map<String, @Nullable Object> createObject(@Nullable Object... keysAndValues) {
        Map<String, @Nullable Object> object = LinkedHashMap.newLinkedHashMap(keysAndValues.length / 2);
        for (int index = 0; index < keysAndValues.length; index += 2) {
            object.put((String) Objects.requireNonNull(keysAndValues[index]), keysAndValues[index + 1]);
        }
        return object;
    }

    public static Slice encodeTree(@Nullable Object tree) {
        ValueWriter writer = new ValueWriter();
        writeTree(writer, tree);
        return writer.getOutput().toSlice();
    }

    private static void writeTree(ValueWriter writer, @Nullable Object tree) {
        if (tree instanceof EncodedValue(Slice bytes, boolean _)) {
            writer.getOutput().writeRaw(bytes.array(), bytes.offset(), bytes.length());
        } else if (tree instanceof Map<?, ?> members) {
            writer.beginObject(ObjectShape.of(members.keySet().toArray(String[]::new)));
            members.values().forEach(member -> writeTree(writer, member));
        } else if (tree instanceof Collection<?> elements) {
            writer.beginArray(elements.size());
            elements.forEach(element -> writeTree(writer, element));
        } else {
            writer.writeValue(tree);
        }
    }
}
