package io.postrider.server.process;

import io.netty.util.internal.CleanableDirectBuffer;
import io.netty.util.internal.PlatformDependent;
import io.postrider.core.heap.HeapBudget;
import io.postrider.core.heap.ProcessHeap;
import io.postrider.core.log.PageAllocator;
import io.postrider.replication.api.ReplicationSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The message pages of a node: pooled direct memory up to a budget, and above it scratch files. Sizes are powers of two. */
public final class NodePageAllocator implements PageAllocator {
    static final int PAGE_BYTES = 256 << 10;

    private static final int RETRY_DELAY_MS = 200;
    private static final Logger LOGGER = LoggerFactory.getLogger(NodePageAllocator.class);

    private final Path directory;
    private final long budgetBytes;
    private final long minFreeBytes;
    private final TreeMap<Integer, SizeClass> sizeClasses = new TreeMap<>();
    private final IdentityHashMap<ByteBuffer, ScratchFile> filesByPage = new IdentityHashMap<>();

    /** The JDK would free a dropped buffer only after a collection, and force a full one at its limit of direct memory. */
    private final IdentityHashMap<ByteBuffer, CleanableDirectBuffer> allocationsByPage = new IdentityHashMap<>();

    private long usedMemoryBytes;
    private long freeMemoryBytes;
    private long usedFileBytes;
    private boolean diskFailing;

    private record SizeClass(ArrayDeque<ByteBuffer> freePages, LinkedHashSet<ScratchFile> filesWithFreePages) {}

    NodePageAllocator(Path directory, long budgetBytes) {
        this(
                directory,
                budgetBytes,
                ReplicationSettings.DEFAULT.computeReserveBytes(
                                directory.toFile().getTotalSpace())
                        / 2);
    }

    /** Files take the last {@code minFreeBytes} of the disk only after twice the budget is used. */
    NodePageAllocator(Path directory, long budgetBytes, long minFreeBytes) {
        this.minFreeBytes = minFreeBytes;
        this.directory = directory;
        this.budgetBytes = budgetBytes;
    }

    public synchronized long getUsedMemoryBytes() {
        return usedMemoryBytes;
    }

    public synchronized long getUsedFileBytes() {
        return usedFileBytes;
    }

    @Override
    public int getPageBytes() {
        return PAGE_BYTES;
    }

    @Override
    public ByteBuffer allocatePage(int byteCount) {
        int pageBytes = byteCount <= PAGE_BYTES ? PAGE_BYTES : Integer.highestOneBit(byteCount - 1) << 1;
        ByteBuffer page = takeOrReservePage(pageBytes);
        // The page faults of new memory can take milliseconds, for which the lock would stop every loop.
        return (page == null ? allocateMemoryPage(pageBytes) : page.clear()).order(ByteOrder.LITTLE_ENDIAN);
    }

    private ByteBuffer allocateMemoryPage(int pageBytes) {
        CleanableDirectBuffer allocation = PlatformDependent.allocateDirect(pageBytes);
        synchronized (this) {
            allocationsByPage.put(allocation.buffer(), allocation);
        }
        return allocation.buffer();
    }

    /** Returns null if the caller must allocate the page, which is then already counted. */
    private synchronized @Nullable ByteBuffer takeOrReservePage(int pageBytes) {
        SizeClass sizeClass = getSizeClass(pageBytes);
        while (true) {
            ByteBuffer page = needsFilePage(pageBytes) ? allocateFilePage(sizeClass, pageBytes) : null;
            if (page != null) {
                return page;
            }
            if (usedMemoryBytes <= 2 * budgetBytes) {
                return takeOrReserveMemoryPage(sizeClass, pageBytes);
            }
            waitForSpace();
        }
    }

    /** A replica without a free byte cannot store the entries or the snapshot that would release its pages. */
    private boolean needsFilePage(int pageBytes) {
        return usedMemoryBytes + pageBytes > budgetBytes
                && (usedMemoryBytes > 2 * budgetBytes || directory.toFile().getUsableSpace() >= minFreeBytes);
    }

    /** A committed entry cannot be refused. A blocked loop is like a paused node, and resumes when space returns. */
    @SuppressWarnings("WaitNotInLoop") // The loop is in the caller.
    private void waitForSpace() {
        try {
            wait(RETRY_DELAY_MS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for space in " + directory, exception);
        }
    }

    @Override
    public synchronized void releasePage(ByteBuffer page) {
        SizeClass sizeClass = getSizeClass(page.capacity());
        ScratchFile file = filesByPage.remove(page);
        if (file == null) {
            sizeClass.freePages().push(page);
            usedMemoryBytes -= page.capacity();
            freeMemoryBytes += page.capacity();
            trimFreePages();
            return;
        }
        usedFileBytes -= page.capacity();
        file.releasePage(page);
        sizeClass.filesWithFreePages().add(file);
        // The last file stays, so that usage near the budget does not create a file for every page.
        if (file.isUnused() && sizeClass.filesWithFreePages().size() > 1) {
            sizeClass.filesWithFreePages().remove(file);
            try {
                file.delete();
            } catch (IOException exception) {
                LOGGER.warn("Cannot close a scratch file in {}: {}", directory, exception.toString());
            }
        }
    }

    @Override
    public synchronized boolean isFileBacked(ByteBuffer page) {
        return filesByPage.containsKey(page);
    }

    @Override
    public synchronized boolean hasMemoryForFilePages() {
        return usedMemoryBytes + usedFileBytes < budgetBytes / 2;
    }

    @Override
    public HeapBudget getHeapBudget() {
        return ProcessHeap.BUDGET;
    }

    private SizeClass getSizeClass(int pageBytes) {
        return sizeClasses.computeIfAbsent(pageBytes, _ -> new SizeClass(new ArrayDeque<>(), new LinkedHashSet<>()));
    }

    private @Nullable ByteBuffer takeOrReserveMemoryPage(SizeClass sizeClass, int pageBytes) {
        usedMemoryBytes += pageBytes;
        ByteBuffer page = sizeClass.freePages().poll();
        if (page != null) {
            freeMemoryBytes -= pageBytes;
        }
        trimFreePages();
        return page;
    }

    /** Returns null if the disk is full. Committed messages then use up to twice the budget, while the log refuses new ones. */
    private @Nullable ByteBuffer allocateFilePage(SizeClass sizeClass, int pageBytes) {
        LinkedHashSet<ScratchFile> files = sizeClass.filesWithFreePages();
        try {
            if (files.isEmpty()) {
                files.add(new ScratchFile(directory, pageBytes));
            }
            ScratchFile file = files.getFirst();
            ByteBuffer page = file.allocatePage();
            if (!file.hasFreePage()) {
                files.remove(file);
            }
            filesByPage.put(page, file);
            usedFileBytes += pageBytes;
            diskFailing = false;
            return page;
        } catch (IOException exception) {
            if (!diskFailing) {
                LOGGER.warn(
                        "Message pages exceed the budget of {} bytes: cannot write to {}: {}",
                        budgetBytes,
                        directory,
                        exception.toString());
            }
            diskFailing = true;
            return null;
        }
    }

    private void trimFreePages() {
        for (SizeClass sizeClass : sizeClasses.descendingMap().values()) {
            while (usedMemoryBytes + freeMemoryBytes > budgetBytes
                    && !sizeClass.freePages().isEmpty()) {
                ByteBuffer page = sizeClass.freePages().removeLast();
                freeMemoryBytes -= page.capacity();
                Objects.requireNonNull(allocationsByPage.remove(page)).clean();
            }
        }
    }
}
