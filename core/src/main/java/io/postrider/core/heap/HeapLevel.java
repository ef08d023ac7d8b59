package io.postrider.core.heap;

import io.postrider.protocol.log.HeapUsage;

/** The parts of a heap at which a node stops each kind of growth. See journal/design/heap-account.md. */
public enum HeapLevel {
    /** Growth that has an alternative, and so should cause no shortage: a long stage, and long log lines and errors. */
    AVOIDABLE(48),
    /** New mailboxes, groups and arrivals. */
    CREATION(60),

    /** The same for a follower. A node usually follows more shards than it leads, so this level stops more callers. */
    FOLLOWER_CREATION(68),

    /** Messages for a mailbox whose timers grow. They stop before its handlers do, so that its timers can still expire. */
    MESSAGES(60),

    /** The growth of existing mailboxes. */
    GROWTH(64),
    /** Growth that drains by itself, or without which a shortage could not end. */
    ESSENTIAL(70),

    /** The state together with requests, results and responses. The collector needs the rest. */
    TRANSIENT(88);

    /** The share of a mailbox halves this many times per heap, so the smallest mailbox stops about 11% above a level. */
    private static final int HALVING_COUNT = 160;

    private final int percent;

    HeapLevel(int percent) {
        this.percent = percent;
    }

    public long computeLimitBytes(long heapBytes) {
        return heapBytes * percent / 100;
    }

    /** Returns the size up to which one mailbox may grow. It falls geometrically above the level, so the largest stop first. */
    public long computeShareBytes(HeapUsage usage) {
        long excessBytes = usage.usedBytes() - computeLimitBytes(usage.maxBytes());
        return excessBytes <= 0
                ? Long.MAX_VALUE
                : (usage.maxBytes() / 4) >> Math.min(63, HALVING_COUNT * excessBytes / usage.maxBytes());
    }
}
