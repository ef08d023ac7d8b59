package io.postrider.protocol.log;

/** The accounted state of a node, and the size of its heap. */
public record HeapUsage(long usedBytes, long maxBytes) {
    public static final HeapUsage UNLIMITED = new HeapUsage(0, 1L << 50);
}
