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

    /** This part of a heap may be created within that time without a reservation, by each directory shard on each data shard. */
    private static final int CREDIT_DIVISOR = 4096;

    private final ShardContext context;
    private final CallLimiter limiter;
    private final Map<Integer, Probe> probes = new TreeMap<>();
    private final Map<Integer, Credit> credits = new HashMap<>();
    private final Map<Integer, Failure> lastShortages = new HashMap<>();

    private record Credit(long byteCount, long grantedAtNs) {}

    private record Waiter(long byteCount, Consumer<@Nullable Failure> callback) {}

    private static final class Probe {
        final List<Waiter> waiters = new ArrayList<>();
        long reservedBytes;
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

    /** Passes the refusals of the shards that have no space for their part of {@code bytesByShardId}, by shard id. */
    void findShortages(Map<Integer, Long> bytesByShardId, Consumer<Map<Integer, Failure>> callback) {
        Map<Integer, Failure> shortages = new HashMap<>();
        List<Integer> probedIds = bytesByShardId.keySet().stream()
                .filter(shardId -> !tryTakeCredit(shardId, bytesByShardId.getOrDefault(shardId, 0L)))
                .toList();
        if (probedIds.isEmpty()) {
            callback.accept(shortages);
            return;
        }
        int[] remainingCount = {probedIds.size()};
        for (int shardId : probedIds) {
            probeShard(shardId, new Waiter(bytesByShardId.getOrDefault(shardId, 0L), shortage -> {
                if (shortage != null) {
                    shortages.put(shardId, shortage);
                }
                if (--remainingCount[0] == 0) {
                    callback.accept(shortages);
                }
            }));
        }
    }

    void stop() {
        limiter.stop();
        probes.values().forEach(Probe::cancel);
    }

    private boolean tryTakeCredit(int shardId, long byteCount) {
        Credit credit = credits.get(shardId);
        if (credit == null
                || byteCount > credit.byteCount()
                || context.loop().getNanoTime() - credit.grantedAtNs() >= SPACE_VALIDITY_NS) {
            return false;
        }
        credits.put(shardId, new Credit(credit.byteCount() - byteCount, credit.grantedAtNs()));
        return true;
    }

    private void probeShard(int shardId, Waiter waiter) {
        Probe probe = probes.computeIfAbsent(shardId, _ -> new Probe());
        probe.waiters.add(waiter);
        if (probe.waiters.size() == 1) {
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
        // One request at a time, so that a shard with little space can admit it.
        probe.reservedBytes = probe.waiters.getFirst().byteCount();
        probe.call = context.cluster()
                .callShard(shardId, new DataRequest.CheckHeapSpace(probe.reservedBytes), response -> {
                    boolean isRefusal = response instanceof Failure failure
                            && (failure.code() == ErrorCode.LIMIT_EXCEEDED || failure.code() == ErrorCode.UNAVAILABLE);
                    finishProbe(shardId, isRefusal ? (Failure) response : null);
                });
    }

    /** The call continues after the timeout, so that the answer of a slow shard serves the retry. */
    private void startTimer(int shardId, Probe probe) {
        probe.timer = context.loop().schedule(TIMEOUT_MS, TimeUnit.MILLISECONDS, () -> {
            Failure refusal = lastShortages.getOrDefault(
                    shardId,
                    new Failure(ErrorCode.UNAVAILABLE, "shard " + shardId + " has not confirmed that it has space"));
            List<Waiter> waiters = List.copyOf(probe.waiters);
            probe.waiters.clear();
            waiters.forEach(waiter -> waiter.callback().accept(refusal));
        });
    }

    private void finishProbe(int shardId, @Nullable Failure shortage) {
        Probe probe = Objects.requireNonNull(probes.remove(shardId));
        probe.cancel();
        limiter.releaseSlot(shardId);
        if (shortage == null) {
            credits.put(
                    shardId,
                    new Credit(
                            probe.reservedBytes
                                    + context.pages().getHeapBudget().getUsage().maxBytes() / CREDIT_DIVISOR,
                            context.loop().getNanoTime()));
            lastShortages.remove(shardId);
        } else {
            credits.remove(shardId);
            lastShortages.put(shardId, shortage);
        }
        for (Waiter waiter : probe.waiters) {
            if (shortage != null || tryTakeCredit(shardId, waiter.byteCount())) {
                waiter.callback().accept(shortage);
            } else {
                probeShard(shardId, waiter);
            }
        }
    }
}
