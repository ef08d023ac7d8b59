package io.postrider.replication.store;

/** The {@link EntryIndex#getDigest digest} of the committed entry at {@code index}. */
public record DigestSample(long index, int digest) {}
