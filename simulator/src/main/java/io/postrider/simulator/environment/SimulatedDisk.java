package io.postrider.simulator.environment;

import io.postrider.protocol.codec.Slice;
import io.postrider.replication.disk.Disk;
import io.postrider.replication.disk.DiskFile;
import io.postrider.replication.disk.DiskFullException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/**
 * A directory in memory. A crash makes a copy for the next process, so that the crashed one may finish its current
 * event on a disk that nobody reads again.
 */
public final class SimulatedDisk implements Disk {
    private static final long UNLIMITED_BYTES = 1L << 40;

    private final Scheduler scheduler;
    private final TreeMap<String, Inode> files = new TreeMap<>();
    private final TreeMap<String, Inode> syncedFiles = new TreeMap<>();
    private final List<NameChange> unsyncedNames = new ArrayList<>();
    private Observer observer = new Observer() {};
    private byte[] watermark = new byte[0];
    private long capacityBytes = UNLIMITED_BYTES;
    private long copyTimeMs;
    private boolean isNewCopy;
    private int openFileCount;
    private int refusedWriteCount;
    private boolean nextSyncFails;
    private final List<Inode> unreadableInodes = new ArrayList<>();
    private String unreadablePrefix = "";
    private boolean refusesOverwrites;

    /** Sees the operations on a disk. */
    public interface Observer {
        /** Runs after each change and each sync: these are the points at which a crash gives a new outcome. */
        default void onCrashPoint() {}

        /** {@code content} is valid only during the call. */
        default void onSynced(Slice content) {}
    }

    /** Gives {@code inode} its only name, or deletes that name. */
    private record NameChange(String name, Inode inode, boolean isDeletion) {}

    public SimulatedDisk(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Reports the files without unsynced writes as synced, since a write that survived a power loss is durable. */
    public void setObserver(Observer observer) {
        this.observer = observer;
        files.values().forEach(inode -> observer.onSynced(inode.getContentIfSynced()));
    }

    /** Returns the disk that the next process finds if only this process ends. */
    public SimulatedDisk copyAfterProcessCrash() {
        SimulatedDisk copy = new SimulatedDisk(scheduler);
        IdentityHashMap<Inode, Inode> inodes = new IdentityHashMap<>();
        files.forEach((name, inode) -> copy.files.put(name, inodes.computeIfAbsent(inode, Inode::copy)));
        syncedFiles.forEach((name, inode) -> copy.syncedFiles.put(name, inodes.computeIfAbsent(inode, Inode::copy)));
        for (NameChange change : unsyncedNames) {
            Inode inode = inodes.computeIfAbsent(change.inode(), Inode::copy);
            copy.unsyncedNames.add(new NameChange(change.name(), inode, change.isDeletion()));
        }
        copy.watermark = watermark;
        copy.capacityBytes = capacityBytes;
        copy.copyTimeMs = copyTimeMs;
        return copy;
    }

    /** Returns a disk with everything that was synced, a random part of the rest, and no watermark. */
    public SimulatedDisk copyAfterPowerLoss() {
        SimulatedDisk copy = copyAfterProcessCrash();
        copy.files.clear();
        copy.files.putAll(copy.syncedFiles);
        double survivalProbability = scheduler.drawElement(List.of(0.0, 0.5, 1.0));
        for (NameChange change : copy.unsyncedNames) {
            if (scheduler.drawChance(survivalProbability)) {
                copy.applyNameChange(change);
            }
        }
        copy.files.values().forEach(inode -> inode.tearUnsyncedWrites(scheduler));
        copy.syncDirectory();
        copy.watermark = new byte[0];
        return copy;
    }

    /** Damages one random file. */
    public void corruptFile() {
        if (!files.isEmpty()) {
            corruptFile(scheduler.drawElement(listFiles()));
        }
    }

    public void corruptFile(String name) {
        scheduler.trace(() -> "corrupting " + name);
        Objects.requireNonNull(files.get(name)).corrupt(scheduler.getRandom());
    }

    /** Makes the next process find that the files were extracted from a backup. */
    public void markAsCopy() {
        isNewCopy = true;
    }

    @Override
    public long readCopyTimeMs(long nowMs, boolean hasData) {
        copyTimeMs = isNewCopy ? nowMs : copyTimeMs;
        isNewCopy = false;
        return copyTimeMs;
    }

    public void failNextSync() {
        nextSyncFails = true;
    }

    /** Makes the next opening of a file whose name starts with {@code prefix} fail. */
    public void failNextOpen(String prefix) {
        unreadablePrefix = prefix;
    }

    /** Makes each read of the file fail, also after it is renamed. */
    public void failReads(String name) {
        unreadableInodes.add(Objects.requireNonNull(files.get(name)));
    }

    public void limitFreeBytes(long freeBytes) {
        capacityBytes = getUsedBytes() + freeBytes;
    }

    /** Fills the disk as on a copy-on-write file system, where a preallocated file cannot be written either. */
    public void refuseAllWrites() {
        limitFreeBytes(0);
        refusesOverwrites = true;
    }

    public void removeFaults() {
        refusesOverwrites = false;
        capacityBytes = UNLIMITED_BYTES;
        nextSyncFails = false;
    }

    public long getUsedBytes() {
        long usedBytes = 0;
        for (Inode inode : files.values()) {
            usedBytes += inode.getSize();
        }
        return usedBytes;
    }

    public int getRefusedWriteCount() {
        return refusedWriteCount;
    }

    public int getOpenFileCount() {
        return openFileCount;
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        if (!unreadablePrefix.isEmpty() && name.startsWith(unreadablePrefix)) {
            unreadablePrefix = "";
            throw new IOException("injected failure to open " + name);
        }
        Inode inode = files.get(name);
        if (inode == null) {
            if (getFreeBytes() == 0) {
                refusedWriteCount++;
                throw new DiskFullException("no space to create " + name);
            }
            inode = new Inode();
            changeName(new NameChange(name, inode, false));
        }
        openFileCount++;
        return new OpenFile(inode);
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        Inode inode = files.get(sourceName);
        if (inode == null) {
            throw new IOException("file " + sourceName + " does not exist");
        }
        changeName(new NameChange(targetName, inode, false));
    }

    @Override
    public void deleteFile(String name) {
        Inode inode = files.get(name);
        if (inode != null) {
            changeName(new NameChange(name, inode, true));
        }
    }

    private void changeName(NameChange change) {
        applyNameChange(change);
        unsyncedNames.add(change);
        observer.onCrashPoint();
    }

    private void applyNameChange(NameChange change) {
        files.values().remove(change.inode());
        if (!change.isDeletion()) {
            files.put(change.name(), change.inode());
        }
    }

    @Override
    public void syncDirectory() {
        syncedFiles.clear();
        syncedFiles.putAll(files);
        unsyncedNames.clear();
        observer.onCrashPoint();
    }

    @Override
    public long getFreeBytes() {
        return capacityBytes == UNLIMITED_BYTES ? UNLIMITED_BYTES : Math.max(0, capacityBytes - getUsedBytes());
    }

    @Override
    public byte[] readWatermark() {
        return watermark.clone();
    }

    @Override
    public void writeWatermark(byte[] watermark) {
        this.watermark = watermark.clone();
        observer.onCrashPoint();
    }

    private final class OpenFile implements DiskFile {
        private final Inode inode;
        private boolean closed;

        OpenFile(Inode inode) {
            this.inode = inode;
        }

        @Override
        public long getSize() throws IOException {
            requireOpen();
            return inode.getSize();
        }

        @Override
        public byte[] read(long position, int length) throws IOException {
            requireOpen();
            if (unreadableInodes.contains(inode)) {
                throw new IOException("injected read error");
            }
            return inode.read(position, length);
        }

        /** On a full disk, the part that fits is written before the exception. */
        @Override
        public void write(long position, List<Slice> parts) throws IOException {
            requireOpen();
            long maxSize = refusesOverwrites ? 0 : inode.getSize() + getFreeBytes();
            int partPosition = Math.toIntExact(position);
            for (Slice part : parts) {
                int length = Math.clamp(maxSize - partPosition, 0, part.length());
                if (length > 0) {
                    inode.write(partPosition, part.array(), part.offset(), length);
                    observer.onCrashPoint();
                }
                if (length < part.length()) {
                    refusedWriteCount++;
                    throw new DiskFullException("no space to extend a file beyond " + maxSize + " bytes");
                }
                partPosition += length;
            }
            scheduler.updateDigest(partPosition);
        }

        @Override
        public void sync() throws IOException {
            requireOpen();
            if (nextSyncFails) {
                nextSyncFails = false;
                inode.tearUnsyncedWrites(scheduler);
                throw new IOException("injected fsync failure");
            }
            observer.onSynced(inode.sync());
            observer.onCrashPoint();
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                openFileCount--;
            }
        }

        private void requireOpen() throws IOException {
            if (closed) {
                throw new IOException("the file is closed");
            }
        }
    }
}
