package io.postrider.simulator.environment;

import io.postrider.core.heap.HeapBudget;
import io.postrider.core.log.PageAllocator;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/** Allocates small pages and overwrites them on allocation and release, which exposes reads of stale content. */
public final class SimulatedPages implements PageAllocator {
    private static final byte POISON = (byte) 0xdd;

    private final int pageBytes;
    private final Set<ByteBuffer> allocatedPages = Collections.newSetFromMap(new IdentityHashMap<>());

    private final HeapBudget heapBudget;

    public SimulatedPages(int pageBytes) {
        this(pageBytes, HeapBudget.createUnlimited());
    }

    public SimulatedPages(int pageBytes, HeapBudget heapBudget) {
        this.pageBytes = pageBytes;
        this.heapBudget = heapBudget;
    }

    @Override
    public HeapBudget getHeapBudget() {
        return heapBudget;
    }

    public int getAllocatedCount() {
        return allocatedPages.size();
    }

    @Override
    public int getPageBytes() {
        return pageBytes;
    }

    @Override
    public ByteBuffer allocatePage(int byteCount) {
        byte[] bytes = new byte[Math.max(byteCount, pageBytes)];
        Arrays.fill(bytes, POISON);
        ByteBuffer page = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        allocatedPages.add(page);
        return page;
    }

    /** The store treats the two kinds of pages differently, so both occur. */
    @Override
    public boolean isFileBacked(ByteBuffer page) {
        return allocatedPages.size() % 2 == 0;
    }

    @Override
    @SuppressWarnings("ByteBufferBackingArray") // Every page wraps a whole array.
    public void releasePage(ByteBuffer page) {
        if (!allocatedPages.remove(page)) {
            throw new AssertionError("released a page that is not allocated");
        }
        Arrays.fill(page.array(), POISON);
    }
}
