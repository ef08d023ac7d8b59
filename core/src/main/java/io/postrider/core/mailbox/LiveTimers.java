package io.postrider.core.mailbox;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** The leader's view of a group's timers, which includes the uncommitted runs. Times are on the mailbox's clock. */
public final class LiveTimers {
    /** A repeating timer that is later than this starts a new period, so that the next expiration does not follow at once. */
    private static final int MAX_PHASE_ERROR_MS = 100;

    /** The time of the last tick that was proposed for these timers. */
    public long proposedTickMs;

    /** The time of the last tick that the group has reached. */
    public long reachedTickMs;

    private final Map<String, Entry> entriesByName = new HashMap<>(2);
    private final TreeSet<Entry> setEntries = new TreeSet<>();
    private final List<Entry> changedEntries = new ArrayList<>(1);

    private long expirationTimeMs;

    private static final class Entry implements Comparable<Entry> {
        final String name;
        boolean isSet;
        long dueMs;
        long repeatMs;
        boolean isChanged;

        // The state at the last proposed commit, while isChanged.
        boolean wasSet;
        long previousDueMs;
        long previousRepeatMs;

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
            updateEntry(getOrCreateEntry(timer.name()), true, timer.dueMs(), timer.repeatMs());
        }
    }

    public List<Timer> listNextTimers(int maxCount) {
        return setEntries.stream()
                .limit(maxCount)
                .map(entry -> new Timer(entry.name, entry.dueMs, entry.repeatMs, 0, false))
                .toList();
    }

    public int getCount() {
        return setEntries.size();
    }

    /** Returns the earliest due time that is at least {@code fromMs}, or {@link Long#MAX_VALUE}. */
    public long findDueMs(long fromMs) {
        Entry entry = setEntries.ceiling(new Entry("", fromMs));
        return entry == null ? Long.MAX_VALUE : entry.dueMs;
    }

    /** Returns the names of the first {@code maxCount} timers that are due before {@code tickMs}. */
    public List<String> beginExpirations(long tickMs, long nowMs, int maxCount) {
        reachedTickMs = tickMs;
        expirationTimeMs = nowMs;
        List<String> names = new ArrayList<>();
        for (Entry entry : setEntries) {
            if (entry.dueMs >= tickMs || names.size() == maxCount) {
                break;
            }
            names.add(entry.name);
        }
        return names;
    }

    /** Removes a timer that {@link #beginExpirations} returned, or starts its next period. */
    public void completeExpiration(String name) {
        Entry entry = beginChange(name);
        long lateMs = expirationTimeMs - entry.dueMs;
        long phaseMs = entry.repeatMs == 0 || lateMs > MAX_PHASE_ERROR_MS ? 0 : lateMs % entry.repeatMs;
        updateEntry(entry, entry.repeatMs > 0, expirationTimeMs - phaseMs + entry.repeatMs, entry.repeatMs);
    }

    /** Returns whether a timer has yet to expire at the tick that the group has reached. */
    public boolean hasExpiration() {
        return !setEntries.isEmpty() && setEntries.first().dueMs < reachedTickMs;
    }

    public void setTimer(String name, long dueMs, long repeatMs) {
        updateEntry(beginChange(name), true, dueMs, repeatMs);
    }

    public void cancelTimer(String name) {
        if (entriesByName.containsKey(name)) {
            updateEntry(beginChange(name), false, 0, 0);
        }
    }

    /** Returns the changes since the last call, which can then no longer be rolled back. */
    public List<TimerChange> takeChanges() {
        List<TimerChange> changes = new ArrayList<>(changedEntries.size());
        for (Entry entry : changedEntries) {
            if (entry.isSet || entry.wasSet) {
                changes.add(new TimerChange(entry.name, entry.isSet, entry.dueMs, entry.repeatMs));
            }
        }
        clearChanges();
        return changes;
    }

    public void rollBack() {
        changedEntries.forEach(entry -> updateEntry(entry, entry.wasSet, entry.previousDueMs, entry.previousRepeatMs));
        clearChanges();
    }

    private Entry getOrCreateEntry(String name) {
        return entriesByName.computeIfAbsent(name, key -> new Entry(key, 0));
    }

    private Entry beginChange(String name) {

        Entry entry = getOrCreateEntry(name);
        if (!entry.isChanged) {
            entry.isChanged = true;
            entry.wasSet = entry.isSet;
            entry.previousDueMs = entry.dueMs;
            entry.previousRepeatMs = entry.repeatMs;
            changedEntries.add(entry);
        }

        return entry;
    }

    private void updateEntry(Entry entry, boolean isSet, long dueMs, long repeatMs) {

        if (entry.isSet) {
            setEntries.remove(entry);
        }
        entry.isSet = isSet;
        entry.dueMs = dueMs;
        entry.repeatMs = repeatMs;
        if (isSet) {
            setEntries.add(entry);
        }
    }

    private void clearChanges() {
        for (Entry entry : changedEntries) {
            entry.isChanged = false;
            if (!entry.isSet) {
                entriesByName.remove(entry.name);
            }
        }
        changedEntries.clear();
    }
}
