package io.postrider.core.shard.inbox.state;

import io.postrider.protocol.codec.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;

/**
 * A channel's digests at the boundaries of its latest HTTP items, in the order of their claims.
 *
 * @param blocks entries of the low 32 bits of a sequence and its digest. All but the last block are full, so an addition copies little.
 */
public record DigestHistory(List<byte[]> blocks) {
    static final DigestHistory EMPTY = new DigestHistory(List.of());
    public static final int ENTRY_BYTES = 2 * Integer.BYTES;

    private static final int BLOCK_BYTES = 16 * ENTRY_BYTES;

    private static final int RECENT_ITEM_COUNT = 32;

    /** Holds the 33 boundaries of 32 items, even if the last block has one entry. */
    private static final int MIN_BLOCK_COUNT = 3;

    /** Likewise for 16,384 items. */
    private static final int MAX_BLOCK_COUNT = 1025;

    record Entry(int sequence, int digest) {}

    public int getByteCount() {
        return blocks.size() * BLOCK_BYTES;
    }

    OptionalInt findDigest(long sequence) {
        for (byte[] block : blocks.reversed()) {
            for (int position = 0; position < block.length; position += ENTRY_BYTES) {
                if (LittleEndian.getInt(block, position) == (int) sequence) {
                    return OptionalInt.of(LittleEndian.getInt(block, position + Integer.BYTES));
                }
            }
        }
        return OptionalInt.empty();
    }

    /** Returns the sequence before the last 32 items, whose high bits it takes from {@code nearbySequence}. There must be an entry. */
    long findRecentItemsBase(long nearbySequence) {
        int byteCount = (blocks.size() - 1) * BLOCK_BYTES + blocks.getLast().length;
        int position = Math.max(0, byteCount - (RECENT_ITEM_COUNT + 1) * ENTRY_BYTES);
        int sequence = LittleEndian.getInt(blocks.get(position / BLOCK_BYTES), position % BLOCK_BYTES);
        return nearbySequence + (sequence - (int) nearbySequence);
    }

    DigestHistory addEntries(List<Entry> entries) {
        List<byte[]> result = new ArrayList<>(blocks);
        for (Entry entry : entries) {
            if (!result.isEmpty() && getLastSequence(result.getLast()) == entry.sequence()) {
                continue;
            }
            byte[] block =
                    result.isEmpty() || result.getLast().length == BLOCK_BYTES ? new byte[0] : result.removeLast();
            block = Arrays.copyOf(block, block.length + ENTRY_BYTES);
            LittleEndian.putInt(block, block.length - ENTRY_BYTES, entry.sequence());
            LittleEndian.putInt(block, block.length - Integer.BYTES, entry.digest());
            result.add(block);
        }
        return new DigestHistory(List.copyOf(result));
    }

    /** Drops the blocks that end before {@code sequence}, within the minimum and maximum count. */
    DigestHistory dropBefore(long sequence) {
        int start = Math.max(0, blocks.size() - MAX_BLOCK_COUNT);
        while (blocks.size() - start > MIN_BLOCK_COUNT && getLastSequence(blocks.get(start)) - (int) sequence < 0) {
            start++;
        }
        return start == 0 ? this : new DigestHistory(List.copyOf(blocks.subList(start, blocks.size())));
    }

    DigestHistory dropAfter(long sequence) {
        List<Entry> entries = new ArrayList<>();
        for (byte[] block : blocks) {
            for (int position = 0; position < block.length; position += ENTRY_BYTES) {
                int entrySequence = LittleEndian.getInt(block, position);
                if (entrySequence - (int) sequence <= 0) {
                    entries.add(new Entry(entrySequence, LittleEndian.getInt(block, position + Integer.BYTES)));
                }
            }
        }
        return EMPTY.addEntries(entries);
    }

    private static int getLastSequence(byte[] block) {
        return LittleEndian.getInt(block, block.length - ENTRY_BYTES);
    }
}
