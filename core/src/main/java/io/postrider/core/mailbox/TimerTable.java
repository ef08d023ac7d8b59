package io.postrider.core.mailbox;

import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The timers of a group. Most groups have one or two, and some have one for each open request. */
final class TimerTable {
    private static final int MAX_UNINDEXED_SIZE = 8;
    private static final Comparator<Timer> DUE_ORDER =
            Comparator.comparingLong(Timer::dueMs).thenComparing(Timer::name);

    private final Map<String, Timer> timersByName = new TreeMap<>();

    /** Only a leader needs it. */
    private @Nullable TreeSet<Timer> pendingIndex;

    Collection<Timer> getAll() {
        return timersByName.values();
    }

    @Nullable
    Timer find(String name) {
        return timersByName.get(name);
    }

    /** Returns the timers whose expiration is not yet in the inbox, earliest first. */
    Collection<Timer> getPending() {
        TreeSet<Timer> index = pendingIndex;
        if (index == null) {
            index = new TreeSet<>(DUE_ORDER);
            getAll().stream().filter(timer -> !timer.queued()).forEach(index::add);
            pendingIndex = timersByName.size() > MAX_UNINDEXED_SIZE ? index : null;
        }
        return index;
    }

    void put(Timer timer) {
        removeFromIndex(timersByName.put(timer.name(), timer));
        if (pendingIndex != null && !timer.queued()) {
            pendingIndex.add(timer);
        }
    }

    void remove(String name) {
        removeFromIndex(timersByName.remove(name));
    }

    private void removeFromIndex(@Nullable Timer timer) {
        if (pendingIndex != null && timer != null) {
            pendingIndex.remove(timer);
        }
    }
}
