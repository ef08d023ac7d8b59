package io.postrider.core.shard.timer.state;

import io.postrider.core.handler.Effect;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader's view of a group's timers, which includes the uncommitted runs. Times are on the mailbox's clock. */
public final class LiveTimers {
    public static final int PREFETCH_DEPTH = 3;

    private static final int UNSORTED_CAPACITY = 4;

    /** The timers that are due earlier need no further tick. */
    public long proposedTickMs;

    /** These are searched linearly, so that a reset changes no reference. See journal/measurements/large-machine-latency.md. */
    private final ArrayList<Entry> unsortedEntries = new ArrayList<>(2);

    // The further timers. Few groups have any, and each empty collection would be a cache miss.
    private boolean hasFurtherTimers;
    private Map<String, Entry> entriesByName = Map.of();
    private NavigableSet<Entry> setEntries = Collections.emptyNavigableSet();
    private List<Entry> changedEntries = List.of();

    /** An index of {@link #setEntries}, from the first postponement. */
    private @Nullable Int2ObjectOpenHashMap<Set<Entry>> entriesBySender;

    private @Nullable Expirations expirations;

    private final TimerPace pace = new TimerPace();

    private static final class Entry implements Comparable<Entry> {
        final String name;
        boolean isUnsorted;
        boolean isSet;
        long dueMs;
        long repeatMs;
        int senderHash;
        boolean isEventBased;

        /** The delay with which it was last set, or 0 if an earlier leader has set it from a run. */
        long delayMs;

        boolean isChanged;

        // The state at the last proposed commit, while isChanged.
        boolean wasSet;
        long previousDueMs;
        long previousRepeatMs;
        int previousSenderHash;
        boolean wasEventBased;

        Entry(String name, long dueMs) {
            this.name = name;
            this.dueMs = dueMs;
        }

        @Override
        public int compareTo(Entry other) {
            return dueMs != other.dueMs ? Long.compare(dueMs, other.dueMs) : name.compareTo(other.name);
        }
    }

    public LiveTimers(Collection<Timer> committed) {
        for (Timer timer : committed) {
            Entry entry = getOrCreateEntry(timer.name());
            updateEntry(entry, true, timer.dueMs(), timer.repeatMs(), timer.senderMask());
            entry.isEventBased = timer.isEventBased();
            entry.delayMs = timer.delayMs();
        }
    }

    public List<Timer> listNextTimers(int maxCount) {
        return listNextEntries(Long.MAX_VALUE, maxCount).stream()
                .map(entry -> new Timer(entry.name, entry.dueMs, entry.repeatMs, 0, false, entry.senderHash))
                .toList();
    }

    public int getCount() {
        int count = hasFurtherTimers ? setEntries.size() : 0;
        for (int index = 0; index < unsortedEntries.size(); index++) {
            count += unsortedEntries.get(index).isSet ? 1 : 0;
        }
        return count;
    }

    /** Reads the objects at {@code depth}, which is below {@link #PREFETCH_DEPTH}. The result has no meaning. */
    public long prefetchState(int depth) {
        if (depth < 2) {
            return depth == 0 ? proposedTickMs + (expirations == null ? 0 : 1) : unsortedEntries.size();
        }
        return unsortedEntries.isEmpty()
                ? 0
                : prefetchEntry(unsortedEntries.getFirst()) + prefetchEntry(unsortedEntries.getLast());
    }

    private static long prefetchEntry(Entry entry) {
        return entry.dueMs + entry.name.length();
    }

    /** Returns the earliest due time that is at least {@code fromMs}, or {@link Long#MAX_VALUE}. */
    public long findDueMs(long fromMs) {
        Entry first = findFirstEntry(fromMs);
        return first == null ? Long.MAX_VALUE : first.dueMs;
    }

    /** Returns the delay or period of the first timer without a tick, or 0 if that is unknown. */
    public long findFirstDelayMs() {
        Entry first = findFirstEntry(proposedTickMs);
        return first == null ? 0 : Math.max(first.delayMs, first.repeatMs);
    }

    /** Returns for how long after its due time the first timer without a tick may wait: a part of its period, and not past the next timer. */
    public long findFirstSlackMs(int periodDivisor) {
        Entry first = findFirstEntry(proposedTickMs);
        if (first == null || first.repeatMs == 0) {
            return 0;
        }
        Entry next = findFirstEntry(first.dueMs + 1);
        return Math.min(first.repeatMs / periodDivisor, next == null ? Long.MAX_VALUE : next.dueMs - first.dueMs);
    }

    private @Nullable Entry findFirstEntry(long fromMs) {
        Entry first = hasFurtherTimers ? setEntries.ceiling(new Entry("", fromMs)) : null;
        for (int index = 0; index < unsortedEntries.size(); index++) {
            Entry entry = unsortedEntries.get(index);
            if (entry.isSet && entry.dueMs >= fromMs && (first == null || entry.dueMs < first.dueMs)) {
                first = entry;
            }
        }
        return first;
    }

    private List<Entry> listNextEntries(long beforeMs, int maxCount) {
        List<Entry> entries = new ArrayList<>();
        for (Entry entry : setEntries) {
            if (entry.dueMs >= beforeMs || entries.size() == maxCount) {
                break;
            }
            entries.add(entry);
        }
        for (Entry entry : unsortedEntries) {
            if (entry.isSet && entry.dueMs < beforeMs) {
                entries.add(entry);
            }
        }
        entries.sort(null);
        return entries.subList(0, Math.min(maxCount, entries.size()));
    }

    /** Selects the first {@code maxCount} expirations before {@code trigger} and before {@code endMs}, of which there must be one. */
    public Expirations beginExpirations(Expirations.Trigger trigger, long endMs, long nowMs, int maxCount) {
        long limitMs = Math.min(trigger.findLastTimeMs(), endMs);
        return beginExpirations(listNextEntries(limitMs, maxCount), trigger, limitMs, nowMs, maxCount);
    }

    /** Begins an expiration that format 1 has queued for the committed {@code timer}. Returns null if a run has changed that since. */
    public @Nullable Expirations beginFormat1Expiration(Timer timer, long nowMs) {
        Entry entry = findEntry(timer.name());
        if (entry == null || !entry.isSet || entry.dueMs != timer.dueMs()) {
            return null;
        }
        Expirations.Trigger trigger = new Expirations.Trigger(entry.dueMs + 1, Expirations.Kind.FORMAT_1_EVENT, 0, 0);
        return beginExpirations(List.of(entry), trigger, trigger.timeMs(), nowMs, 1);
    }

    private Expirations beginExpirations(
            List<Entry> entries, Expirations.Trigger trigger, long endMs, long nowMs, int maxCount) {
        List<Expirations.Expiration> dueTimers = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            dueTimers.add(new Expirations.Expiration(entry.name, entry.dueMs, entry.repeatMs, entry.senderHash));
        }
        expirations = new Expirations(dueTimers, trigger, endMs, nowMs, pace, maxCount);
        return expirations;
    }

    /** Completes the first {@code runCount} of those expirations, which took {@code durationMs}, and returns them all. */
    public Expirations completeExpirations(int runCount, long durationMs) {
        Expirations begun = Objects.requireNonNull(expirations);
        expirations = null;
        pace.completeTask(runCount, durationMs);
        for (int index = 0; index < runCount; index++) {
            Expirations.Expiration item = begun.getItem(index);
            Entry entry = beginChange(item.name());
            updateEntry(
                    entry,
                    item.repeatMs() > 0,
                    begun.computeDueMs(index, item.repeatMs()),
                    item.repeatMs(),
                    entry.senderHash);
            entry.isEventBased = true;
        }
        return begun;
    }

    public boolean isPending(String name) {
        Entry entry = findEntry(name);
        return entry != null && entry.isSet;
    }

    public void setTimer(Effect.SetTimer effect, long dueMs, int senderHash, boolean isEventBased) {
        Entry entry = beginChange(effect.name());
        updateEntry(entry, true, dueMs, effect.repeat() ? effect.delayMs() : 0, senderHash);
        entry.isEventBased = isEventBased;
        entry.delayMs = effect.delayMs();
    }

    public void cancelTimer(String name) {
        if (findEntry(name) != null) {
            updateEntry(beginChange(name), false, 0, 0, SenderHash.NONE);
        }
    }

    /** Postpones the timers that the messages of one sender have set, or with {@link SenderHash#NONE} all timers. */
    public void postponeTimers(int senderHash, long delayMs) {
        List<Entry> entries = unsortedEntries;
        if (hasFurtherTimers) {
            entries = new ArrayList<>(unsortedEntries);
            entries.addAll(senderHash == SenderHash.NONE ? setEntries : findSenderEntries(senderHash));
        }
        for (Entry entry : entries) {
            if (entry.isSet && (senderHash == SenderHash.NONE || entry.senderHash == senderHash)) {
                updateEntry(beginChange(entry.name), true, entry.dueMs + delayMs, entry.repeatMs, entry.senderHash);
            }
        }
    }

    private Set<Entry> findSenderEntries(int senderHash) {
        if (entriesBySender == null) {
            entriesBySender = new Int2ObjectOpenHashMap<>(1);
            setEntries.forEach(this::indexEntry);
        }
        return entriesBySender.getOrDefault(senderHash, Set.of());
    }

    private void indexEntry(Entry entry) {
        if (entriesBySender != null) {
            entriesBySender
                    .computeIfAbsent(entry.senderHash, _ -> new LinkedHashSet<>(2))
                    .add(entry);
        }
    }

    private void unindexEntry(Entry entry) {
        if (entriesBySender != null) {
            Set<Entry> entries = entriesBySender.get(entry.senderHash);
            if (entries.remove(entry) && entries.isEmpty()) {
                entriesBySender.remove(entry.senderHash);
            }
        }
    }

    /** Postpones the timers that count from a run, also in the state to which they would roll back. */
    public void postponeRunTimers(long delayMs) {
        for (Entry entry : Stream.concat(unsortedEntries.stream(), entriesByName.values().stream())
                .toList()) {
            entry.previousDueMs += entry.wasEventBased ? 0 : delayMs;
            if (entry.isSet && !entry.isEventBased) {
                updateEntry(entry, true, entry.dueMs + delayMs, entry.repeatMs, entry.senderHash);
            }
        }
    }

    /** Returns the changes since the last call, which can then no longer be rolled back. */
    public List<TimerChange> takeChanges(long clockJumpMs) {
        List<TimerChange> changes = new ArrayList<>(2);
        finishChanges(entry -> {
            if (entry.isSet || entry.wasSet) {
                changes.add(new TimerChange(
                        entry.name,
                        entry.isSet,
                        entry.dueMs - (entry.isEventBased ? 0 : clockJumpMs),
                        entry.repeatMs,
                        entry.senderHash,
                        entry.isEventBased,
                        entry.isEventBased ? entry.delayMs : 0));
            }
        });
        return changes;
    }

    /** Discards the changes since {@link #takeChanges}. */
    public void rollBack() {
        finishChanges(entry -> {
            updateEntry(entry, entry.wasSet, entry.previousDueMs, entry.previousRepeatMs, entry.previousSenderHash);
            entry.isEventBased = entry.wasEventBased;
        });
    }

    private Entry getOrCreateEntry(String name) {
        Entry entry = findEntry(name);
        if (entry == null) {
            // A name that all mailboxes share stays in the processor's cache.
            entry = new Entry(unsortedEntries.size() < 2 ? name.intern() : name, 0);
            entry.isUnsorted = unsortedEntries.size() < UNSORTED_CAPACITY;
            if (entry.isUnsorted) {
                unsortedEntries.add(entry);
            } else {
                if (!hasFurtherTimers) {
                    hasFurtherTimers = true;
                    entriesByName = new HashMap<>(2);
                    setEntries = new TreeSet<>();
                    changedEntries = new ArrayList<>(1);
                }
                entriesByName.put(name, entry);
            }
        }
        return entry;
    }

    private @Nullable Entry findEntry(String name) {
        for (int index = 0; index < unsortedEntries.size(); index++) {
            if (unsortedEntries.get(index).name.equals(name)) {
                return unsortedEntries.get(index);
            }
        }
        return entriesByName.get(name);
    }

    private Entry beginChange(String name) {
        Entry entry = getOrCreateEntry(name);
        if (!entry.isChanged) {
            entry.isChanged = true;
            entry.wasSet = entry.isSet;
            entry.previousDueMs = entry.dueMs;
            entry.previousRepeatMs = entry.repeatMs;
            entry.previousSenderHash = entry.senderHash;
            entry.wasEventBased = entry.isEventBased;
            if (!entry.isUnsorted) {
                changedEntries.add(entry);
            }
        }
        return entry;
    }

    private void updateEntry(Entry entry, boolean isSet, long dueMs, long repeatMs, int senderHash) {
        if (entry.isSet && !entry.isUnsorted) {
            setEntries.remove(entry);
            unindexEntry(entry);
        }
        entry.isSet = isSet;
        entry.dueMs = dueMs;
        entry.repeatMs = repeatMs;
        entry.senderHash = senderHash;
        if (isSet && !entry.isUnsorted) {
            setEntries.add(entry);
            indexEntry(entry);
        }
        // A late run can set a timer in the past, which must still get a tick.
        proposedTickMs = isSet ? Math.min(proposedTickMs, dueMs) : proposedTickMs;
    }

    /** Passes each changed timer to {@code action}, and then forgets those that are not set. */
    private void finishChanges(Consumer<Entry> action) {
        for (int index = unsortedEntries.size() - 1; index >= 0; index--) {
            Entry entry = unsortedEntries.get(index);
            if (entry.isChanged) {
                action.accept(entry);
                entry.isChanged = false;
            }
            if (!entry.isSet) {
                unsortedEntries.remove(index);
            }
        }
        if (!hasFurtherTimers) {
            return;
        }
        for (Entry entry : changedEntries) {
            action.accept(entry);
            entry.isChanged = false;
            if (!entry.isSet) {
                entriesByName.remove(entry.name);
            }
        }
        changedEntries.clear();
    }
}
