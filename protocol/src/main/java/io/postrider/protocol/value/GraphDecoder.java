package io.postrider.protocol.value;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a value of any depth and with any number of references, such as a linked list. It fills each container after
 * returning it, so it needs no recursion.
 */
final class GraphDecoder extends TreeDecoder {
    private final ArrayDeque<OpenContainer> openContainers = new ArrayDeque<>();

    private static final class OpenContainer {
        final int entryCount;
        final IntConsumer entryReader;
        int nextIndex;

        OpenContainer(int entryCount, IntConsumer entryReader) {
            this.entryCount = entryCount;
            this.entryReader = entryReader;
        }
    }

    private GraphDecoder(ValueReader reader) {
        super(reader, new KeyIdentity());
    }

    /** Consumes the remaining input, which must be one value. */
    static @Nullable Object decodeRemaining(ValueReader reader) {
        GraphDecoder decoder = new GraphDecoder(reader);
        Object root = decoder.readValue(1);
        while (!decoder.openContainers.isEmpty()) {
            OpenContainer container = decoder.openContainers.element();
            if (container.nextIndex < container.entryCount) {
                container.entryReader.accept(container.nextIndex++);
            } else {
                decoder.openContainers.pop();
            }
        }
        reader.requireEnd();
        return root;
    }

    @Override
    Object readElements(Collection<@Nullable Object> elements, int count, int depth) {
        openContainers.push(new OpenContainer(count, _ -> elements.add(readValue(1))));
        return elements;
    }

    @Override
    void readEntries(Map<@Nullable Object, @Nullable Object> entries, int count, int depth) {
        openContainers.push(new OpenContainer(count, _ -> {
            // The entries of a key precede the value.
            @Nullable Object[] key = new Object[1];
            openContainers.push(new OpenContainer(1, _ -> entries.put(key[0], readValue(1))));
            key[0] = readValue(1);
        }));
    }

    @Override
    Object readProperties(Map<String, @Nullable Object> object, ObjectShape shape, int depth) {
        openContainers.push(
                new OpenContainer(shape.getKeyCount(), index -> object.put(shape.getKey(index), readValue(1))));
        return object;
    }

    @Override
    @Nullable
    Object readOwner(int depth) {
        openContainers.push(new OpenContainer(1, _ -> skipNamedProperties(1)));
        return readValue(depth);
    }

    @Override
    void countReference(long expandedBytes) {}
}
