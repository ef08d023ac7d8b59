package io.postrider.protocol.value;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;

/**
 * The stored form of a large JavaScript briefcase: a patch whose keys are decimal page ids. An object that is large or deep, or
 * that has several referrers, is a linked list of pages, and occurs in other pages as a {@link ValueTag#PAGE_REFERENCE}.
 * Page 0 holds the briefcase's value. A page has these fields, which are variable-length integers unless noted:
 *
 * <ol>
 *   <li>{@link ValueTag#PAGE}, and the int32 id of the next page or 0
 *   <li>a count, and the id of each page reference in the entries
 *   <li>the number of entries
 *   <li>the length of the header, which only a first page has: a tag, the nesting depth at which its entries start, and the object's attributes
 *   <li>the entries: elements, keys that alternate with values, the bytes of an {@code ArrayBuffer} ({@link
 *       ValueTag#TYPED_ARRAY}), or one complete value ({@link ValueTag#NULL})
 * </ol>
 */
public final class PagedBriefcase {
    private static final Pattern INTEGER = Pattern.compile("0|[1-9]\\d{0,9}");
    private static final long MAX_ARRAY_LENGTH = 0xffffffffL;

    private final Map<String, byte[]> pages;
    private final ByteWriter output = new ByteWriter();
    private final ValueReader reader = new ValueReader();
    private final Map<Integer, Integer> positionsByPageId = new HashMap<>();
    private final Set<Integer> visitedPageIds = new HashSet<>();
    /** The ranges that remain to be copied. A chain of references can be longer than the stack allows. */
    private final ArrayDeque<Slice> pendingRanges = new ArrayDeque<>();

    private record Property(String key, long rank, Slice value) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Page(int nextId, int[] referencedIds, int entryCount, Slice header, Slice entries) {}

    private PagedBriefcase(Map<String, byte[]> pages) {
        this.pages = pages;
    }

    /** Returns whether the keys of a complete briefcase are pages, and not the top-level keys of an object. */
    public static boolean isPaged(BriefcaseChange.Patch briefcase) {
        byte[] value =
                briefcase.keys().isEmpty() ? null : briefcase.keys().getFirst().value();
        return value != null && value.length > 0 && value[0] == ValueTag.PAGE;
    }

    /** Returns the briefcase as one value. */
    static byte[] joinPages(Map<String, byte[]> pages) {
        PagedBriefcase briefcase = new PagedBriefcase(pages);
        briefcase.pendingRanges.push(briefcase.readPage(0).entries);
        while (!briefcase.pendingRanges.isEmpty()) {
            briefcase.copyRange(briefcase.pendingRanges.pop());
        }
        return briefcase.output.toByteArray();
    }

    private Page readPage(int id) {
        byte[] bytes = pages.get(Integer.toString(id));
        if (bytes == null) {
            throw new MalformedDataException("briefcase has no page " + id);
        }
        if (!visitedPageIds.add(id)) {
            throw new MalformedDataException("briefcase links to page " + id + " twice");
        }
        return parsePage(bytes);
    }

    /** Throws {@link MalformedDataException} unless {@code value} has the tags and lengths of one value, and no page reference. */
    public static void checkValue(byte[] value, ValueReader reader) {
        checkValueCount(reader.reset(Slice.of(value)), 1, 1, id -> {
            throw new MalformedDataException("briefcase has no page " + id);
        });
    }

    /** Returns the ids of the page references in the fields of a page, and that of its next page. */
    static int[] listTargetIds(byte[] bytes) {
        Page page = parsePage(bytes);
        if (page.nextId == 0) {
            return page.referencedIds;
        }
        int[] ids = Arrays.copyOf(page.referencedIds, page.referencedIds.length + 1);
        ids[page.referencedIds.length] = page.nextId;
        return ids;
    }

    /**
     * Throws {@link MalformedDataException} unless a page has its fields and the tags and lengths of its entries.
     * {@code checkReference} gets the id of each page reference in the entries.
     */
    static void checkPage(byte[] bytes, ValueReader reader, IntConsumer checkReference) {
        Page page = parsePage(bytes);
        // A block of a buffer is one entry of any bytes, and only the first page of an object has its tag.
        boolean mayBeBlock = page.entryCount == 1
                && (page.header.length() == 0 || new ByteReader(page.header).readByte() == ValueTag.TYPED_ARRAY);
        if (!mayBeBlock) {
            checkValueCount(reader.reset(page.entries), page.entryCount, 2L * page.entryCount, checkReference);
        }
    }

    private static void checkValueCount(
            ValueReader reader, long elementCount, long pairedCount, IntConsumer checkReference) {
        long count = 0;
        for (; reader.hasRemaining(); count++) {
            for (long remainingCount = 1; remainingCount > 0; remainingCount--) {
                boolean isReference = reader.peekTag() == ValueTag.PAGE_REFERENCE;
                int idStart = reader.getPosition() + 1;
                remainingCount += reader.skipHeader();
                if (isReference) {
                    Slice id = new Slice(reader.getArray(), idStart, reader.getPosition() - idStart);
                    checkReference.accept(new ByteReader(id).readVarInt());
                }
            }
        }
        if (count != elementCount && count != pairedCount) {
            throw new MalformedDataException("briefcase has " + count + " values for " + elementCount + " entries");
        }
    }

    private static Page parsePage(byte[] bytes) {
        ByteReader page = new ByteReader(bytes);
        int tag = page.readByte();
        if (tag != ValueTag.PAGE) {
            throw new MalformedDataException("briefcase page has the tag " + tag + "; expected " + ValueTag.PAGE);
        }
        int nextId = page.readInt();
        int[] referencedIds = new int[page.readCount()];
        Arrays.setAll(referencedIds, _ -> page.readVarInt());
        return new Page(nextId, referencedIds, page.readVarInt(), page.readSlice(), page.readRemaining());
    }

    /** Copies {@code range} up to its first page reference. */
    private void copyRange(Slice range) {
        reader.reset(range);
        while (reader.hasRemaining() && reader.peekTag() != ValueTag.PAGE_REFERENCE) {
            reader.skipHeader();
        }
        ByteReader rest = new ByteReader(range);
        int byteCount = reader.getPosition() - range.offset();
        output.writeRaw(range.array(), rest.skip(byteCount), byteCount);
        if (rest.hasRemaining()) {
            rest.readByte();
            int id = rest.readVarInt();
            pendingRanges.push(rest.readRemaining());
            writeObject(id);
        }
    }

    private void writeObject(int id) {
        Integer position = positionsByPageId.get(id);
        if (position != null) {
            new ValueWriter(output).writeReference(position);
            return;
        }
        List<Page> chain = new ArrayList<>(List.of(readPage(id)));
        while (chain.getLast().nextId != 0) {
            chain.add(readPage(chain.getLast().nextId));
        }
        ByteReader header = new ByteReader(chain.getFirst().header);
        int tag = header.readByte();
        header.readVarInt();
        output.writeRaw(header.getArray(), header.getPosition(), header.getRemaining());
        positionsByPageId.put(id, output.getSize());
        switch (tag) {
            case ValueTag.NULL -> {
                Slice value = chain.getFirst().entries;
                // A reference points past the attributes.
                if (reader.reset(value).peekTag() == ValueTag.WITH_PROPERTIES) {
                    reader.skipHeader();
                }
                positionsByPageId.put(id, output.getSize() + reader.getPosition() - value.offset());
                pendingRanges.push(value);
            }
            case ValueTag.TYPED_ARRAY -> {
                output.writeByte(tag);
                output.writeByte(TypedArray.Type.ARRAY_BUFFER.ordinal());
                output.writeVarInt(
                        chain.stream().mapToInt(page -> page.entries.length()).sum());
                chain.forEach(
                        page -> output.writeRaw(page.entries.array(), page.entries.offset(), page.entries.length()));
            }
            case ValueTag.OBJECT, ValueTag.NULL_PROTOTYPE_OBJECT -> writeProperties(tag, chain);
            default -> {
                output.writeByte(tag);
                output.writeVarInt(chain.stream().mapToInt(Page::entryCount).sum());
                chain.reversed().forEach(page -> pendingRanges.push(page.entries));
            }
        }
    }

    private void writeProperties(int tag, List<Page> chain) {
        ByteWriter keyBlock = new ByteWriter();
        List<Property> properties = new ArrayList<>();
        for (Page page : chain) {
            for (reader.reset(page.entries); reader.hasRemaining(); ) {
                String key = reader.readString();
                int valueStart = reader.getPosition();

                for (long remainingCount = 1; remainingCount > 0; remainingCount--) {
                    remainingCount += reader.skipHeader();
                }
                properties.add(new Property(
                        key,
                        rankKey(key),
                        new Slice(reader.getArray(), valueStart, reader.getPosition() - valueStart)));
            }
        }
        properties.sort(Comparator.comparingLong(Property::rank));
        properties.forEach(property -> new ValueWriter(keyBlock).writeString(property.key));
        output.writeByte(tag);
        output.writeSlice(keyBlock.toSlice());
        properties.reversed().forEach(property -> pendingRanges.push(property.value));
    }

    /** JavaScript lists array indexes first, ascending, and then the other keys in insertion order. */
    private static long rankKey(String key) {
        return INTEGER.matcher(key).matches() ? Math.min(Long.parseLong(key), MAX_ARRAY_LENGTH) : MAX_ARRAY_LENGTH;
    }
}
