package io.postrider.core.mailbox;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The replicated timers of a group. They change in place, so that commits promote nothing to the old generation. */
final class CommittedTimers {
    private static final long OVERHEAD_BYTES = 32;

    private final Map<String, Entry> entriesByName = new HashMap<>(2);
    private long byteCount;

    private static final class Entry {
        long dueMs;
        long repeatMs;
        long generation;
        boolean queued;
        int senderMask;
        long doubtMs;
        boolean isEventBased;
        long delayMs;

        Timer toTimer(String name) {
            return new Timer(name, dueMs, repeatMs, generation, queued, senderMask, doubtMs, isEventBased, delayMs);
        }
    }

    /** Returns the timers in the order of their names. */
    List<Timer> listTimers() {
        return entriesByName.entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(entry -> entry.getValue().toTimer(entry.getKey()))
                .toList();
    }

    @Nullable
    Timer findTimer(String name) {
        Entry entry = entriesByName.get(name);
        return entry == null ? null : entry.toTimer(name);
    }

    /** Returns whether the name is new. */
    boolean putTimer(Timer timer) {
        int previousCount = entriesByName.size();
        Entry entry = entriesByName.computeIfAbsent(timer.name(), _ -> new Entry());
        byteCount += entriesByName.size() > previousCount ? measureTimer(timer.name()) : 0;
        entry.dueMs = timer.dueMs();
        entry.repeatMs = timer.repeatMs();
        entry.generation = timer.generation();
        entry.queued = timer.queued();
        entry.senderMask = timer.senderMask();
        entry.doubtMs = timer.doubtMs();
        entry.isEventBased = timer.isEventBased();
        entry.delayMs = timer.delayMs();
        return entriesByName.size() > previousCount;
    }

    void postponeRunTimers(long delayMs) {
        entriesByName.values().forEach(entry -> entry.dueMs += entry.isEventBased ? 0 : delayMs);
    }

    void removeTimer(String name) {
        byteCount -= entriesByName.remove(name) == null ? 0 : measureTimer(name);
    }

    int getCount() {
        return entriesByName.size();
    }

    long getNameBytes() {
        return byteCount - OVERHEAD_BYTES * entriesByName.size();
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns the approximate encoded size. */
    static long measureTimer(String name) {
        return OVERHEAD_BYTES + name.length();
    }
}
