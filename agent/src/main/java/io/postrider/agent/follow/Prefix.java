package io.postrider.agent.follow;

/** The first {@code length} bytes of a file; see {@link Fingerprinter}. */
record Prefix(long length, int fingerprint) {
    static final Prefix EMPTY = new Prefix(0, 0);
}
