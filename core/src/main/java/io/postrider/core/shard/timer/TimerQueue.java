package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.Group;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import java.util.ArrayList;
import java.util.List;

/** Groups by wake time. A group is in at most one such queue, and groups with equal times share a bucket. */
final class TimerQueue {
    private final Long2ObjectRBTreeMap<List<Group>> buckets = new Long2ObjectRBTreeMap<>();

    /** Returns the earliest wake time, or {@link Long#MAX_VALUE}. */
    long getFirstWakeMs() {
        return buckets.isEmpty() ? Long.MAX_VALUE : buckets.firstLongKey();
    }

    void addGroup(Group group, long wakeMs) {
        List<Group> bucket = buckets.get(wakeMs);
        if (bucket == null) {
            bucket = new ArrayList<>();
            buckets.put(wakeMs, bucket);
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
                buckets.remove(group.timerWakeMs);
            }
            group.timerWakeMs = Long.MAX_VALUE;
        }
    }

    List<Group> removeFirstBucket() {
        List<Group> bucket = buckets.remove(buckets.firstLongKey());
        bucket.forEach(group -> group.timerWakeMs = Long.MAX_VALUE);
        return bucket;
    }
}
