package io.postrider.simulator.environment;

import io.postrider.protocol.codec.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The content of a simulated file, with what is needed to undo the writes since its last sync. */
final class Inode {
    private final List<Overwrite> unsyncedWrites = new ArrayList<>();
    private byte[] bytes = new byte[0];
    private int size;
    private int syncedSize;

    private record Overwrite(int position, byte[] oldBytes) {}

    int getSize() {
        return size;
    }

    Slice getContentIfSynced() {
        return unsyncedWrites.isEmpty() ? new Slice(bytes, 0, size) : Slice.EMPTY;
    }

    byte[] read(long position, int length) {
        return Arrays.copyOfRange(bytes, (int) Math.min(position, size), (int) Math.min(position + length, size));
    }

    void write(int position, byte[] source, int offset, int length) {
        int end = position + length;
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
        }
        unsyncedWrites.add(new Overwrite(position, Arrays.copyOfRange(bytes, position, end)));
        System.arraycopy(source, offset, bytes, position, length);
        size = Math.max(size, end);
    }

    /** Makes the content durable, and returns the smallest range that covers the unsynced writes. */
    Slice sync() {
        int start = size;
        int end = 0;
        for (Overwrite write : unsyncedWrites) {
            start = Math.min(start, write.position());
            end = Math.max(end, write.position() + write.oldBytes().length);
        }
        unsyncedWrites.clear();
        syncedSize = size;
        return new Slice(bytes, start, Math.max(0, end - start));
    }

    /** Loses none, all or random sectors of the unsynced writes, and possibly the growth of the file. */
    void tearUnsyncedWrites(Scheduler scheduler) {
        if (unsyncedWrites.isEmpty()) {
            return;
        }
        double lossProbability = scheduler.drawElement(List.of(0.0, 0.1, 0.5, 1.0, 1.0));
        int sectorBytes = scheduler.drawElement(List.of(16, 64, 512));
        for (Overwrite write : unsyncedWrites.reversed()) {
            byte[] oldBytes = write.oldBytes();
            for (int offset = 0; offset < oldBytes.length; offset += sectorBytes) {
                if (scheduler.drawChance(lossProbability)) {
                    int length = Math.min(sectorBytes, oldBytes.length - offset);
                    System.arraycopy(oldBytes, offset, bytes, write.position() + offset, length);
                }
            }
        }
        truncate(scheduler.drawElement(
                List.of(syncedSize, size, scheduler.getRandom().nextInt(syncedSize, size + 1))));
    }

    void truncate(int newSize) {
        Arrays.fill(bytes, newSize, size, (byte) 0);
        size = newSize;
        sync();
    }

    /** Flips a bit, zeroes a sector or truncates the file, within the part that holds data. */
    void corrupt(RandomGenerator random) {
        int usedBytes = size;
        while (usedBytes > 0 && bytes[usedBytes - 1] == 0) {
            usedBytes--;
        }
        if (usedBytes == 0) {
            return;
        }
        int position = random.nextInt(usedBytes);
        switch (random.nextInt(3)) {
            case 0 -> bytes[position] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            case 1 -> Arrays.fill(bytes, position & ~511, Math.min(size, (position | 511) + 1), (byte) 0);
            default -> truncate(position);
        }
    }

    Inode copy() {
        Inode copy = new Inode();
        copy.bytes = Arrays.copyOf(bytes, size);
        copy.size = size;
        copy.syncedSize = syncedSize;
        copy.unsyncedWrites.addAll(unsyncedWrites);
        return copy;
    }
}
