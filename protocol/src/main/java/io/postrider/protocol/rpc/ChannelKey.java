package io.postrider.protocol.rpc;

/** Identifies a channel in the cluster. */
public record ChannelKey(long mailboxId, int channelId) {}
