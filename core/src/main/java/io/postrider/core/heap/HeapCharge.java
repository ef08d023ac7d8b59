package io.postrider.core.heap;

/** The part of a node's {@link HeapBudget} that one replica holds. Only the replica's event loop uses it. */
public final class HeapCharge {
    private final HeapBudget budget;
    private long byteCount;

    public HeapCharge(HeapBudget budget) {
        this.budget = budget;
    }

    public long getBytes() {
        return byteCount;
    }

    public void addBytes(long addedBytes) {
        if (addedBytes != 0) {
            byteCount += addedBytes;
            budget.addStateBytes(addedBytes);
        }
    }

    public void setBytes(long newByteCount) {
        addBytes(newByteCount - byteCount);
    }
}
