package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Prefetcher;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import java.util.ArrayList;
import java.util.List;

/** Groups by wake time. A group is in at most one such queue, and groups with equal times share a bucket. */
final class TimerQueue {
    private final Long2ObjectOpenHashMap<List<Group>> buckets = new Long2ObjectOpenHashMap<>();

    /** The keys of {@link #buckets}. Searching this tree for each group would take ten dependent cache misses. */
    private final LongRBTreeSet wakeTimesMs = new LongRBTreeSet();

    private final Prefetcher prefetcher = new Prefetcher();

    /** Returns the earliest wake time, or {@link Long#MAX_VALUE}. */
    long getFirstWakeMs() {
        return buckets.isEmpty() ? Long.MAX_VALUE : wakeTimesMs.firstLong();
    }

    void addGroup(Group group, long wakeMs) {
        List<Group> bucket = buckets.get(wakeMs);
        if (bucket == null) {
            bucket = new ArrayList<>();
            buckets.put(wakeMs, bucket);
            wakeTimesMs.add(wakeMs);
        }
        group.timerWakeMs = wakeMs;
        group.timerBucketIndex = bucket.size();
        bucket.add(group);
    }

    /** Does nothing if the group is not in this queue. */
    void removeGroup(Group group) {
        List<Group> bucket = buckets.get(group.timerWakeMs);
        int index = group.timerBucketIndex;
        if (bucket != null && index < bucket.size() && bucket.get(index) == group) {
            bucket.getLast().timerBucketIndex = index;
            bucket.set(index, bucket.getLast());
            bucket.removeLast();
            if (bucket.isEmpty()) {
                removeBucket(group.timerWakeMs);
            }
            group.timerWakeMs = Long.MAX_VALUE;
        }
    }

    List<Group> removeFirstBucket() {
        List<Group> bucket = removeBucket(wakeTimesMs.firstLong());
        prefetcher.prefetchForTimers(bucket.toArray());
        bucket.forEach(group -> group.timerWakeMs = Long.MAX_VALUE);
        return bucket;
    }

    private List<Group> removeBucket(long wakeMs) {
        wakeTimesMs.remove(wakeMs);
        return buckets.remove(wakeMs);
    }
}
