package io.postrider.protocol.rpc;

import io.postrider.protocol.codec.Codec;

/** The content of a {@code REQUEST} frame. */
public record RequestFrame(long callId, int shardId, Request request) {
    public static final Codec<RequestFrame> CODEC = Codec.of(RequestFrame.class);
}
