package io.postrider.server.http;

import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.ShardReport.HotMailbox;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A new leader counts from zero, so a shard keeps the rates of its previous leader until the new one has measured. */
final class HottestHistory {
    /** A leader divides its first counts by at least this time. */
    private static final long MIN_OBSERVED_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The length of a leader's window, and so the age that any listed rate may have. */
    private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Map<Integer, Term> termsByShard = new HashMap<>();
    private final Map<Integer, Measurement> measurementsByShard = new HashMap<>();

    record ShardRates(int shardId, long leaderId, List<HotMailbox> hottest) {}

    private record Term(long leaderId, long measuredFromNanos) {}

    private record Measurement(List<HotMailbox> hottest, long timeNanos) {}

    List<HotMailbox> rankMailboxes(List<ShardRates> shards, long nowNanos) {
        measurementsByShard.values().removeIf(measurement -> nowNanos - measurement.timeNanos() > MAX_AGE_NANOS);
        Map<Integer, Term> previousTerms = new HashMap<>(termsByShard);
        termsByShard.clear();
        for (ShardRates shard : shards) {
            Term term = previousTerms.get(shard.shardId());
            if (term == null || term.leaderId() != shard.leaderId()) {
                boolean hasEarlierRates = measurementsByShard.containsKey(shard.shardId());
                term = new Term(shard.leaderId(), nowNanos + (hasEarlierRates ? MIN_OBSERVED_NANOS : 0));
            }
            termsByShard.put(shard.shardId(), term);
            if (nowNanos - term.measuredFromNanos() >= 0) {
                measurementsByShard.put(shard.shardId(), new Measurement(shard.hottest(), nowNanos));
            }
        }
        return ClusterStatus.rankHottest(Stream.concat(
                        shards.stream().map(ShardRates::hottest),
                        measurementsByShard.values().stream().map(Measurement::hottest))
                .flatMap(List::stream));
    }
}
