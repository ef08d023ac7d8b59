package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.MessageRun;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Finds the delays between a mailbox and its devices: in their HTTP nodes, and in following the mailbox's moves. */
public final class SenderWatermarks {
    private static final int MAX_SCANNED_CHANNELS = 1024;

    private final Leadership leadership;
    private final WatermarkCache<GatewayQuery> gateways;
    private final WatermarkCache<RedirectQuery> redirects;

    SenderWatermarks(Leadership leadership, Consumer<Mailbox> listener) {
        this.leadership = leadership;
        gateways = new WatermarkCache<>(leadership, listener);
        redirects = new WatermarkCache<>(leadership, listener);
    }

    /** Logs {@code gateway} for the channels of {@code runs} that have used another node so far. */
    public void onGatewayBatch(NodeInfo gateway, Slice runs) {
        gateways.discardPrediction(gateway.id());
        List<Command.ChannelKey> changed = new ArrayList<>();
        int end = runs.offset() + runs.length();
        for (int position = runs.offset(); position < end; position = MessageRun.findEnd(runs.array(), position)) {
            long mailboxId = LittleEndian.getLong(runs.array(), position + MessageRun.MAILBOX_ID);
            Mailbox mailbox = leadership.state.findMailbox(mailboxId);
            Channel channel = mailbox == null
                    ? null
                    : mailbox.channels.findById(LittleEndian.getInt(runs.array(), position + MessageRun.CHANNEL_ID));
            if (channel != null && !gateway.equals(channel.gateway)) {
                changed.add(new Command.ChannelKey(mailboxId, channel.id));
            }
        }
        if (!changed.isEmpty()) {
            leadership.proposeLazily(new Command.SetGateway(gateway, changed));
        }
    }

    /** Returns the watermark of the mailbox's devices, on the shard's clock. Starts queries if it has not passed {@code dueMs}. */
    long requestWatermarkMs(Mailbox mailbox, long dueMs) {
        long watermarkMs = Long.MAX_VALUE;
        boolean awaitsSender = false;
        List<Channel> channels = mailbox.channels.asList();
        for (int index = Math.max(0, channels.size() - MAX_SCANNED_CHANNELS); index < channels.size(); index++) {
            Channel channel = channels.get(index);
            if (channel.closed || channel.getRecentMessageCount() == 0) {
                continue;
            }
            awaitsSender |=
                    !channel.hasMessageSinceLoad() && channel.sender.identity().kind() != SenderIdentity.Kind.OUTBOX;
            NodeInfo gateway = channel.gateway;
            if (gateway != null && gateway.id() != leadership.context.node().id()) {
                watermarkMs = Math.min(
                        watermarkMs,
                        gateways.requestWatermarkMs(
                                gateway.id(), mailbox, dueMs, _ -> new GatewayQuery(leadership, gateway)));
            }
        }
        if (awaitsSender
                && !mailbox.previousShards.isEmpty()
                && mailbox.previousShards.getLast().isRecent(leadership.clock.getNowMs() + mailbox.clockOffsetMs)) {
            watermarkMs = Math.min(
                    watermarkMs,
                    redirects.requestWatermarkMs(
                            mailbox.id, mailbox, dueMs, _ -> new RedirectQuery(leadership, mailbox)));
        }
        return watermarkMs;
    }
}
