package io.postrider.protocol.sending;

import io.postrider.protocol.routing.ShardCall;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The runs of one append request, kept in parallel arrays until its response tells each channel the outcome. */
final class AppendBatch {
    private SendChannel[] channels;
    private long[] lastSequences;
    private int[] attempts;
    private int runCount;
    private @Nullable ShardCall call;

    AppendBatch(int capacity) {
        channels = new SendChannel[capacity];
        lastSequences = new long[capacity];
        attempts = new int[capacity];
    }

    void addRun(SendChannel channel, long lastSequence, int attempt) {
        if (runCount == channels.length) {
            channels = Arrays.copyOf(channels, 2 * runCount);
            lastSequences = Arrays.copyOf(lastSequences, 2 * runCount);
            attempts = Arrays.copyOf(attempts, 2 * runCount);
        }
        channels[runCount] = channel;
        lastSequences[runCount] = lastSequence;
        attempts[runCount++] = attempt;
    }

    int getRunCount() {
        return runCount;
    }

    void setCall(ShardCall call) {
        this.call = call;
    }

    /** Adds the channels that still wait for this batch to {@code waiting}, and returns whether there is any. */
    boolean collectWaitingChannels(Set<SendChannel> waiting) {
        boolean found = false;
        for (int index = 0; index < runCount; index++) {
            if (channels[index].isCurrentAttempt(attempts[index])) {
                waiting.add(channels[index]);
                found = true;
            }
        }
        return found;
    }

    /** Stops retransmission, after which the outcome of every run stays unknown. */
    void abandonRuns() {
        Objects.requireNonNull(call).cancel();
        for (int index = 0; index < runCount; index++) {
            channels[index].finishRun(0, lastSequences[index]);
        }
    }

    void deliverResponse(SendContext context, Response response) {
        boolean retransmitted = Objects.requireNonNull(call).isRetransmitted();
        Int2ObjectOpenHashMap<DataResponse.RunRefusal> refusals = new Int2ObjectOpenHashMap<>(0);
        if (response instanceof DataResponse.Appended appended) {
            appended.destinationShardIds().forEach(context.shards::connectToShard);
            appended.refusals().forEach(refusal -> refusals.put(refusal.runIndex(), refusal));
        }
        for (int index = 0; index < runCount; index++) {
            if (index % SendContext.PREFETCH_COUNT == 0) {
                context.prefetchChannels(Arrays.asList(channels).subList(index, runCount));
            }
            SendChannel channel = channels[index];
            DataResponse.RunRefusal refusal = refusals.isEmpty() ? null : refusals.get(index);
            long inDoubtSequence = retransmitted ? lastSequences[index] : 0;
            if (response instanceof Failure failure) {
                channel.finishRun(0, failure.pending() ? lastSequences[index] : inDoubtSequence);
                channel.onBatchFailed(attempts[index], failure);
            } else if (refusal != null) {
                channel.finishRun(refusal.lastSequence(), inDoubtSequence);
                channel.onRunRefused(attempts[index], refusal);
            } else {
                channel.onRunSaved(attempts[index]);
                channel.finishRun(lastSequences[index], 0);
            }
        }
    }
}
