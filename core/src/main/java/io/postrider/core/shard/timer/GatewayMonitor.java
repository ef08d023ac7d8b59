package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.term.ShardClock;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Response;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Probes the gateways of mailboxes with retention. A device that changes its gateway may have waited for the old one. Without a
 * timer that queries it, that doubt would extend over the whole preceding silence, and hide it from a replay.
 */
public final class GatewayMonitor {
    private static final int MIN_INTERVAL_MS = 500;

    /** Bounds the probes of one shard to 50 per second. */
    private static final int INTERVAL_PER_GATEWAY_MS = 20;

    private final Leadership leadership;

    /** For each gateway, a time of the shard's clock up to which no device had to wait for it, or 0. */
    private final Map<ClientId, Long> servedTimesMs = new HashMap<>();

    /** A timer would not wait for these either. */
    private final Set<ClientId> endedGateways = new HashSet<>();

    GatewayMonitor(Leadership leadership) {
        this.leadership = leadership;
    }

    public void onMailboxAdded(Mailbox mailbox) {
        if (mailbox.history != null) {
            for (Channel channel : mailbox.channels.asList()) {
                if (!channel.closed) {
                    watchClient(channel.client);
                }
            }
        }
    }

    void watchClient(@Nullable ClientId client) {
        if (client != null && client.isGateway() && servedTimesMs.putIfAbsent(client, 0L) == null) {
            endedGateways.remove(client);
            sendProbe(client);
        }
    }

    long getServedTimeMs(ClientId client) {
        return endedGateways.contains(client) ? leadership.clock.getNowMs() : servedTimesMs.getOrDefault(client, 0L);
    }

    private void sendProbe(ClientId client) {
        long startMs = leadership.clock.getNowMs();
        DataRequest.QueryClient query =
                new DataRequest.QueryClient(client.key(), leadership.context.shardId(), List.of(), false);
        leadership.track(complete -> leadership
                .context
                .cluster()
                .queryClient(client, query, response -> complete.accept(() -> onResponse(client, startMs, response))));
    }

    private void onResponse(ClientId client, long startMs, Response response) {
        long elapsedMs = leadership.clock.getNowMs() - startMs;
        // A gateway that was paused answers before its devices have caught up.
        long holdMs = elapsedMs < MIN_INTERVAL_MS ? 0 : ShardClock.computeHoldMs(elapsedMs, elapsedMs);
        if (response instanceof DataResponse.ClientAnswer answer) {
            if (answer.time() == null
                    && (!answer.hasTimedOut() || answer.absentMs() >= ClientQueryBatcher.MAX_GATEWAY_ABSENCE_MS)) {
                servedTimesMs.remove(client);
                endedGateways.add(client);
                return;
            }
            if (answer.time() != null && holdMs == 0) {
                servedTimesMs.put(client, startMs);
            }
        }
        long intervalMs = Math.max(MIN_INTERVAL_MS, (long) INTERVAL_PER_GATEWAY_MS * servedTimesMs.size());
        leadership.schedule(Math.max(intervalMs, holdMs), () -> sendProbe(client));
    }
}
