package io.postrider.core.heap;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** The heap of a node's process. */
public final class ProcessHeap {
    private static final int MIN_PADDED_BYTES = 64 << 10;
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory();

    /** What a node without mailboxes holds, and its cache of log entries. */
    private static final long FIXED_BYTES = (12 << 20) + MAX_BYTES / 32;

    public static final HeapBudget BUDGET = new HeapBudget(MAX_BYTES, () -> FIXED_BYTES);

    /** Stays 0 in the simulator, whose results must not depend on the collector. */
    private static volatile long regionBytes;

    private ProcessHeap() {}

    /** Must precede the first {@link #measureArray}. */
    public static void detectRegionSize() {
        setRegionBytes(Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("G1HeapRegionSize")
                .getValue()));
    }

    /** 0 stands for a collector without regions. */
    public static void setRegionBytes(long byteCount) {
        regionBytes = byteCount;
    }

    /** Returns the heap use of a byte array. G1 fits a whole number of arrays in a region, and of regions in a large one. */
    public static long measureArray(long length) {
        long byteCount = length + 16;
        long region = byteCount < MIN_PADDED_BYTES ? 0 : regionBytes;
        if (region == 0) {
            return byteCount;
        }
        return byteCount > region ? Math.ceilDiv(byteCount, region) * region : region / (region / byteCount);
    }

    /** Returns by how much the heap use of a large array exceeds its length. */
    public static long measurePadding(int length) {
        return length < MIN_PADDED_BYTES ? 0 : measureArray(length) - length;
    }

    /** Returns by how much the characters of {@code text} exceed one byte each, which they do if any is beyond Latin-1. */
    public static int measureWideExcess(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) > 0xff) {
                return text.length();
            }
        }
        return 0;
    }

    /** Returns the heap use of the characters of {@code text}. */
    public static long measureText(String text) {
        return (long) text.length() + measureWideExcess(text);
    }
}
