package io.postrider.core.shard.timer.state;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated timers of a group. They change in place, so that commits promote nothing to the old generation. */
public final class CommittedTimers {
    private static final long OVERHEAD_BYTES = 32;

    // Most groups have one or two timers. Finding one in a map would take five dependent cache misses.
    private @Nullable Entry first;
    private @Nullable Entry second;

    private @Nullable Map<String, Entry> othersByName;
    private int count;
    private long byteCount;

    private static final class Entry {
        final String name;
        long dueMs;
        long repeatMs;
        long generation;
        boolean queued;
        int senderMask;
        long doubtMs;
        boolean isEventBased;
        long delayMs;

        Entry(String name) {
            this.name = name;
        }

        Timer toTimer() {
            return new Timer(name, dueMs, repeatMs, generation, queued, senderMask, doubtMs, isEventBased, delayMs);
        }
    }

    /** Returns the timers in the order of their names. */
    public List<Timer> listTimers() {
        return streamEntries()
                .map(Entry::toTimer)
                .sorted(Comparator.comparing(Timer::name))
                .toList();
    }

    public @Nullable Timer findTimer(String name) {
        Entry entry = findEntry(name);
        return entry == null ? null : entry.toTimer();
    }

    /** Returns whether the name is new. */
    public boolean putTimer(Timer timer) {
        Entry existing = findEntry(timer.name());
        Entry entry = existing == null ? addEntry(timer.name()) : existing;
        entry.dueMs = timer.dueMs();
        entry.repeatMs = timer.repeatMs();
        entry.generation = timer.generation();
        entry.queued = timer.queued();
        entry.senderMask = timer.senderMask();
        entry.doubtMs = timer.doubtMs();
        entry.isEventBased = timer.isEventBased();
        entry.delayMs = timer.delayMs();
        return existing == null;
    }

    public void postponeRunTimers(long delayMs) {
        streamEntries().forEach(entry -> entry.dueMs += entry.isEventBased ? 0 : delayMs);
    }

    public void removeTimer(String name) {
        Entry entry = findEntry(name);
        if (entry == null) {
            return;
        }
        if (entry == first) {
            first = null;
        } else if (entry == second) {
            second = null;
        } else {
            Objects.requireNonNull(othersByName).remove(name);
        }
        count--;
        byteCount -= measureTimer(name);
    }

    public int getCount() {
        return count;
    }

    public long getNameBytes() {
        return byteCount - OVERHEAD_BYTES * count;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns the approximate encoded size. */
    public static long measureTimer(String name) {
        return OVERHEAD_BYTES + name.length();
    }

    /** Reads the objects at {@code depth}. The result has no meaning. */
    public long prefetchState(int depth) {
        return depth == 0 ? count + byteCount : prefetchEntry(first) + prefetchEntry(second);
    }

    private static long prefetchEntry(@Nullable Entry entry) {
        return entry == null ? 0 : entry.dueMs + entry.name.length();
    }

    private @Nullable Entry findEntry(String name) {
        if (first != null && first.name.equals(name)) {
            return first;
        }
        if (second != null && second.name.equals(name)) {
            return second;
        }
        return othersByName == null ? null : othersByName.get(name);
    }

    private Entry addEntry(String name) {
        // A name that all mailboxes share stays in the processor's cache.
        Entry entry = new Entry(count < 2 ? name.intern() : name);
        if (first == null) {
            first = entry;
        } else if (second == null) {
            second = entry;
        } else {
            othersByName = othersByName == null ? new HashMap<>() : othersByName;
            othersByName.put(name, entry);
        }
        count++;
        byteCount += measureTimer(name);
        return entry;
    }

    private Stream<Entry> streamEntries() {
        return Stream.concat(
                Stream.concat(Stream.ofNullable(first), Stream.ofNullable(second)),
                othersByName == null ? Stream.empty() : othersByName.values().stream());
    }
}
