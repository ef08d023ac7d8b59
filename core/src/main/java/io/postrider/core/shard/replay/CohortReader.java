package io.postrider.core.shard.replay;

import io.postrider.core.context.ReplaySettings;
import io.postrider.core.shard.history.HistoryServer;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.history.BulkScan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Joins the reads of many groups into one scan for each shard, and gives each read its answers. */
final class CohortReader {
    private final Leadership leadership;
    private final HistoryServer history;
    private final ReplaySettings settings;
    private final Consumer<WindowRead> onRead;

    /** The reads that wait for each shard with a scan in progress. One scan at a time bounds the load on that shard and on the link. */
    private final Map<Integer, ArrayDeque<WindowRead>> queuesByShardId = new HashMap<>();

    /** When each shard that did not answer may be asked again, so that its reads fail at once and do not hold up others. */
    private final Map<Integer, Long> retryMsByShardId = new HashMap<>();

    CohortReader(Leadership leadership, HistoryServer history, Consumer<WindowRead> onRead) {
        this.leadership = leadership;
        this.history = history;
        this.onRead = onRead;
        settings = leadership.context.settings().replay();
    }

    void startReads(List<WindowRead> reads) {
        List<Integer> idleShardIds = new ArrayList<>();
        for (WindowRead read : reads) {
            for (int shardId : read.rangesByShardId.keySet()) {
                if (!queuesByShardId.containsKey(shardId)) {
                    idleShardIds.add(shardId);
                }
                queuesByShardId
                        .computeIfAbsent(shardId, _ -> new ArrayDeque<>())
                        .add(read);
            }
        }
        idleShardIds.forEach(this::scanNextReads);
    }

    private void scanNextReads(int shardId) {
        ArrayDeque<WindowRead> queue = Objects.requireNonNull(queuesByShardId.get(shardId));
        if (queue.isEmpty()) {
            queuesByShardId.remove(shardId);
            return;
        }
        // Another shard answers in one frame.
        long maxBytes = shardId == leadership.state.shardId ? Long.MAX_VALUE : settings.windowBytes();
        List<WindowRead> reads = new ArrayList<>();
        long byteCount = 0;
        while (!queue.isEmpty() && byteCount < maxBytes) {
            reads.add(queue.removeFirst());
            byteCount += reads.getLast().getScanBytes(shardId);
        }
        reads.sort(Comparator.comparingLong(read -> read.group.mailbox.id));
        if (leadership.getMonotonicMs() < retryMsByShardId.getOrDefault(shardId, Long.MIN_VALUE)) {
            leadership.execute(() -> finishScan(shardId, reads, BulkScan.Result.UNREACHABLE));
            return;
        }
        BulkScan scan = new BulkScan(
                reads.stream()
                        .map(read -> Objects.requireNonNull(read.rangesByShardId.get(shardId)))
                        .toList(),
                WindowRead.SIZE_MARGIN_FACTOR * byteCount);
        long startMs = leadership.getMonotonicMs();
        history.scanInBulk(shardId, scan, result -> {
            if (result.isUncertain() && result.runs().isEmpty()) {
                long nowMs = leadership.getMonotonicMs();
                retryMsByShardId.put(shardId, nowMs + (nowMs - startMs));
            }
            finishScan(shardId, reads, result);
        });
    }

    private void finishScan(int shardId, List<WindowRead> reads, BulkScan.Result result) {
        Map<Integer, List<BulkScan.Run>> runsByIndex =
                result.runs().stream().collect(Collectors.groupingBy(BulkScan.Run::rangeIndex));
        Set<Integer> deferredIndexes = Set.copyOf(result.deferredIndexes());
        for (int index = 0; index < reads.size(); index++) {
            if (reads.get(index)
                    .addRuns(
                            runsByIndex.getOrDefault(index, List.of()),
                            result.isUncertain(),
                            deferredIndexes.contains(index))) {
                onRead.accept(reads.get(index));
            }
        }
        scanNextReads(shardId);
    }
}
