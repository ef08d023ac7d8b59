package io.postrider.core.directory;

import io.postrider.core.context.ShardContext;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** For one term of a directory leader, asks data shards whether their leaders have heap for new mailboxes. */
final class ShortageProbe {
    /** After this time the creations for a silent shard get a retryable refusal, so that they do not delay the others of their request. */
    private static final int TIMEOUT_MS = 2000;
    /** Spares most requests of a bulk creation the round trip. */
    private static final long SPACE_VALIDITY_NS = TimeUnit.SECONDS.toNanos(1);

    private final ShardContext context;
    private final CallLimiter limiter;
    private final Map<Integer, Probe> probes = new TreeMap<>();
    private final Map<Integer, Long> spaceFoundAtNs = new HashMap<>();
    private final Map<Integer, Failure> lastShortages = new HashMap<>();

    private static final class Probe {
        final List<Consumer<@Nullable Failure>> callbacks = new ArrayList<>();
        Cancellable call = Cancellable.NONE;
        Cancellable timer = Cancellable.NONE;

        void cancel() {
            call.cancel();
            timer.cancel();
        }
    }

    ShortageProbe(ShardContext context) {
        this.context = context;
        limiter = new CallLimiter(context.loop(), this::sendProbe);
    }

    /** Passes the refusals of the shards that have a shortage, by shard id. */
    void findShortages(Set<Integer> shardIds, Consumer<Map<Integer, Failure>> callback) {
        Map<Integer, Failure> shortages = new HashMap<>();
        List<Integer> probedIds =
                shardIds.stream().filter(shardId -> !hadSpaceRecently(shardId)).toList();
        if (probedIds.isEmpty()) {
            callback.accept(shortages);
            return;
        }
        int[] remainingCount = {probedIds.size()};
        for (int shardId : probedIds) {
            probeShard(shardId, shortage -> {
                if (shortage != null) {
                    shortages.put(shardId, shortage);
                }
                if (--remainingCount[0] == 0) {
                    callback.accept(shortages);
                }
            });
        }
    }

    void stop() {
        limiter.stop();
        probes.values().forEach(Probe::cancel);
    }

    private boolean hadSpaceRecently(int shardId) {
        Long foundAtNs = spaceFoundAtNs.get(shardId);
        return foundAtNs != null && context.loop().getNanoTime() - foundAtNs < SPACE_VALIDITY_NS;
    }

    private void probeShard(int shardId, Consumer<@Nullable Failure> callback) {
        Probe probe = probes.computeIfAbsent(shardId, _ -> new Probe());
        probe.callbacks.add(callback);
        if (probe.callbacks.size() == 1) {
            if (probe.call == Cancellable.NONE) {
                limiter.queueCall(shardId);
            } else {
                startTimer(shardId, probe);
            }
        }
    }

    private void sendProbe(int shardId) {
        Probe probe = Objects.requireNonNull(probes.get(shardId));
        startTimer(shardId, probe);
        probe.call = context.cluster().callShard(shardId, new DataRequest.CheckHeapSpace(), response -> {
            boolean isShortage = response instanceof Failure failure && failure.code() == ErrorCode.LIMIT_EXCEEDED;
            finishProbe(shardId, isShortage ? (Failure) response : null);
        });
    }

    /** The call continues after the timeout, so that the answer of a slow shard serves the retry. */
    private void startTimer(int shardId, Probe probe) {
        probe.timer = context.loop().schedule(TIMEOUT_MS, TimeUnit.MILLISECONDS, () -> {
            Failure refusal = lastShortages.getOrDefault(
                    shardId,
                    new Failure(ErrorCode.UNAVAILABLE, "shard " + shardId + " has not confirmed that it has space"));
            List<Consumer<@Nullable Failure>> callbacks = List.copyOf(probe.callbacks);
            probe.callbacks.clear();
            callbacks.forEach(callback -> callback.accept(refusal));
        });
    }

    private void finishProbe(int shardId, @Nullable Failure shortage) {
        Probe probe = Objects.requireNonNull(probes.remove(shardId));
        probe.cancel();
        limiter.releaseSlot(shardId);
        if (shortage == null) {
            spaceFoundAtNs.put(shardId, context.loop().getNanoTime());
            lastShortages.remove(shardId);
        } else {
            lastShortages.put(shardId, shortage);
        }
        probe.callbacks.forEach(callback -> callback.accept(shortage));
    }
}
