package io.postrider.protocol.history;

import io.postrider.protocol.codec.Slice;

/** The {@code EventRecord} of a message, with the offset that readers see. */
public record StoredMessage(long offset, Slice record) {}
