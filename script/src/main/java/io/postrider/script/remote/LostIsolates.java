package io.postrider.script.remote;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Excludes code from the shared process after its runs have cost two isolates there. Each shard would otherwise learn that
 * from losses of its own. Thread-safe. See journal/design/handler-isolation.md.
 */
final class LostIsolates {
    private static final long RETENTION_NS = TimeUnit.SECONDS.toNanos(5);

    private final Map<String, Loss> lossesByCodeHash = new HashMap<>();
    private volatile boolean isEmpty = true;

    private record Loss(long timeNs, boolean isRepeated) {}

    synchronized void recordLoss(String codeHash, long nowNs) {
        removeExpired(nowNs);
        lossesByCodeHash.put(codeHash, new Loss(nowNs, lossesByCodeHash.containsKey(codeHash)));
        isEmpty = false;
    }

    Set<String> listExcludedCodeHashes(long nowNs) {
        if (isEmpty) {
            return Set.of();
        }
        synchronized (this) {
            removeExpired(nowNs);
            return lossesByCodeHash.entrySet().stream()
                    .filter(entry -> entry.getValue().isRepeated())
                    .map(Map.Entry::getKey)
                    .collect(Collectors.toSet());
        }
    }

    private void removeExpired(long nowNs) {
        lossesByCodeHash.values().removeIf(loss -> nowNs - loss.timeNs() > RETENTION_NS);
        isEmpty = lossesByCodeHash.isEmpty();
    }
}
