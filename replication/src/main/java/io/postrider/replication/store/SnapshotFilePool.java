package io.postrider.replication.store;

import io.postrider.replication.api.HostEnvironment;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.replication.disk.Disk;
import io.postrider.replication.disk.DiskFile;
import io.postrider.replication.disk.DiskQueue;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps replaced snapshot files for a short time, so that the next snapshots of a busy store overwrite them. Allocating and
 * discarding blocks costs a device several times as much as overwriting them. See journal/design/segment-store.md.
 */
public final class SnapshotFilePool {
    /** Less than the time after which an idle shard takes its last snapshot, which therefore gets a file of its own size. */
    private static final int EXPIRY_TICKS = 35;

    private static final int MAX_SPARE_COUNT = 3;
    private static final int MAX_SIZE_FACTOR = 4;

    private final Disk disk;
    private final ReplicationSettings settings;
    private final DiskQueue bulkQueue;
    private final List<String> openNames = new ArrayList<>();
    private final List<Spare> spares = new ArrayList<>();
    private long tickCount;

    private record Spare(String name, long byteCount, long expiryTick) {}

    SnapshotFilePool(HostEnvironment environment, DiskQueue bulkQueue) {
        disk = environment.disk();
        settings = environment.settings();
        this.bulkQueue = bulkQueue;
    }

    /** Prevents the reuse of a file until the matching {@link #onFileClosed}. */
    public void onFileOpened(String name) {
        openNames.add(name);
    }

    public void onFileClosed(String name) {
        openNames.remove(name);
    }

    /** Gives {@code name} to a spare of half to twice {@code expectedBytes}, if there is one, before later work of the queue. */
    public void reuseFile(String name, long expectedBytes) {
        for (Spare spare : spares) {
            if (spare.byteCount() / 2 <= expectedBytes && expectedBytes / 2 <= spare.byteCount()) {
                spares.remove(spare);
                // Without the rename, the snapshot is written to a new file.
                bulkQueue.submitQuery(
                        () -> {
                            disk.renameFile(spare.name(), name);
                            return name;
                        },
                        _ -> {},
                        _ -> deleteFile(spare.name()));
                return;
            }
        }
    }

    /** Takes a file to which no durable state refers. */
    void releaseFile(String name, long snapshotBytes, boolean isDiskFull) {
        if (isDiskFull
                || openNames.contains(name)
                || snapshotBytes < settings.minSegmentBytes()
                || snapshotBytes > MAX_SIZE_FACTOR * settings.snapshotLogBytes()) {
            deleteFile(name);
            return;
        }
        bulkQueue.submitQuery(
                () -> {
                    try (DiskFile file = disk.openFile(name)) {
                        return file.getSize();
                    }
                },
                byteCount -> spares.add(new Spare(name, byteCount, tickCount + EXPIRY_TICKS)),
                _ -> deleteFile(name));
    }

    void onTick(boolean isDiskFull) {
        tickCount++;
        while (!spares.isEmpty()
                && (isDiskFull
                        || spares.size() > MAX_SPARE_COUNT
                        || spares.getFirst().expiryTick() < tickCount)) {
            deleteFile(spares.removeFirst().name());
        }
    }

    private void deleteFile(String name) {
        bulkQueue.submitCleanup(() -> disk.deleteFile(name));
    }
}
