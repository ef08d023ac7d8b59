package io.postrider.protocol.rpc;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Role;

/** The content of a {@code REQUEST} frame. */
public record RequestFrame(long callId, int shardId, Request request) {
    public static final Codec<RequestFrame> CODEC = Codec.of(RequestFrame.class);

    /** Limits the list elements by the sender's {@code role}, because an element of one byte can occupy 70 in the heap. */
    public static RequestFrame decodeFrame(Slice bytes, Role role) {
        int maxElementCount = switch (role) {
            case DEVICE -> 1 << 18;
            case OPERATOR -> 1 << 21;
            case NODE -> Integer.MAX_VALUE;
        };
        return CODEC.read(new ByteReader(bytes).limitElements(maxElementCount));
    }
}
