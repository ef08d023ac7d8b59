package io.postrider.routing.sending;

import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.routing.ShardCall;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The runs of one append request, kept until its response tells each channel the outcome. */
final class AppendBatch {
    final List<ClientTime.Block> blocks = new ArrayList<>();

    /** No message of the batch has an earlier stamp. */
    final long minStampMs;

    /** The longest time for which a message without a stamp may have waited. */
    long gatewayWaitMs;

    private final Map<ClientId, List<ChannelKey>> unregisteredChannels = new LinkedHashMap<>();
    private final List<Run> runs;
    private @Nullable ShardCall call;

    /** {@code byteCount} excludes the header of the run. */
    record Run(SendChannel channel, int attempt, long lastSequence, int messageCount, int byteCount) {}

    AppendBatch(int capacity, long minStampMs) {
        this.minStampMs = minStampMs;
        runs = new ArrayList<>(capacity);
    }

    void addRun(Run run) {
        runs.add(run);
    }

    void addRegistration(ClientId client, ChannelKey channel) {
        unregisteredChannels.computeIfAbsent(client, _ -> new ArrayList<>()).add(channel);
    }

    List<DataRequest.Registration> listRegistrations() {
        List<DataRequest.Registration> registrations = new ArrayList<>();
        unregisteredChannels.forEach(
                (client, channels) -> registrations.add(new DataRequest.Registration(client, channels)));
        return registrations;
    }

    int getRunCount() {
        return runs.size();
    }

    void setCall(ShardCall call) {
        this.call = call;
    }

    /** Adds the channels that still wait for this batch to {@code waiting}, and returns whether there is any. */
    boolean collectWaitingChannels(Set<SendChannel> waiting) {
        boolean found = false;
        for (Run run : runs) {
            if (run.channel().isCurrentAttempt(run.attempt())) {
                waiting.add(run.channel());
                found = true;
            }
        }
        return found;
    }

    /** Stops retransmission, after which the outcome of every run stays unknown. */
    void abandonRuns() {
        Objects.requireNonNull(call).cancel();
        runs.forEach(run -> run.channel().finishRun(0, run.lastSequence()));
    }

    void deliverResponse(SendContext context, Response response) {
        boolean retransmitted = Objects.requireNonNull(call).isRetransmitted();
        Int2ObjectOpenHashMap<DataResponse.RunRefusal> refusals = new Int2ObjectOpenHashMap<>(0);
        if (response instanceof DataResponse.Appended appended) {
            appended.destinationShardIds()
                    .forEach(shardId -> context.getShardSender(shardId).prepareForArrival());
            appended.refusals().forEach(refusal -> refusals.put(refusal.runIndex(), refusal));
        }
        for (int index = 0; index < runs.size(); index++) {
            if (index % SendContext.PREFETCH_COUNT == 0) {
                context.prefetchResult = prefetchChannels(index);
            }
            Run run = runs.get(index);
            SendChannel channel = run.channel();
            DataResponse.RunRefusal refusal = refusals.isEmpty() ? null : refusals.get(index);
            long inDoubtSequence = retransmitted ? run.lastSequence() : 0;
            if (response instanceof Failure failure) {
                channel.finishRun(0, failure.pending() ? run.lastSequence() : inDoubtSequence);
                channel.onBatchFailed(run.attempt(), failure);
            } else if (refusal != null && refusal.reason() != DataResponse.Reason.REPEATED) {
                channel.finishRun(refusal.lastSequence(), inDoubtSequence);
                channel.onRunRefused(run.attempt(), refusal);
            } else {
                channel.onRunSaved(run);
            }
        }
    }

    private long prefetchChannels(int firstIndex) {
        int endIndex = Math.min(runs.size(), firstIndex + SendContext.PREFETCH_COUNT);
        long sum = 0;
        for (int depth = 0; depth < 4; depth++) {
            for (int index = firstIndex; index < endIndex; index++) {
                sum += runs.get(index).channel().prefetchForAcknowledgement(depth);
            }
        }
        return sum;
    }
}
