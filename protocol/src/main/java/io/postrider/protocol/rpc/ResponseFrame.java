package io.postrider.protocol.rpc;

import io.postrider.protocol.codec.Codec;

/** The content of a {@code RESPONSE} frame. */
public record ResponseFrame(long callId, Response response) {
    public static final Codec<ResponseFrame> CODEC = Codec.of(ResponseFrame.class);
}
