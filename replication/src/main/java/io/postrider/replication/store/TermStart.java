package io.postrider.replication.store;

/** The first entry of a term. Its {@link EntryIndex#getDigest digest} tells two leaders of one term apart. */
public record TermStart(LogPosition position, int digest) {}
