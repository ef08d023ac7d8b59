package io.postrider.core.mailbox;

import io.postrider.core.handler.Effect;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader's view of a group's timers, which includes the uncommitted runs. Times are on the mailbox's clock. */
public final class LiveTimers {
    /** A repeating timer that is later than this starts a new period, so that the next expiration does not follow at once. */
    private static final int MAX_PHASE_ERROR_MS = 100;

    private static final int MAX_CATCH_UP_PERIODS = 16;

    private static final int UNSORTED_CAPACITY = 4;

    /** The time of the last tick that was proposed for these timers. */
    public long proposedTickMs;

    /** The time of the last tick that the group has reached. */
    public long reachedTickMs;

    /** These are searched linearly, so that a reset changes no reference. See journal/measurements/large-machine-latency.md. */
    private final List<Entry> unsortedEntries = new ArrayList<>(2);

    // The further timers.
    private final Map<String, Entry> entriesByName = new HashMap<>(2);
    private final TreeSet<Entry> setEntries = new TreeSet<>();
    private final List<Entry> changedEntries = new ArrayList<>(1);

    private long expirationTimeMs;
    private long requestedTickMs = Long.MAX_VALUE;

    // The silence in which repeating timers expire once per period, however late.
    private long silenceStartMs;
    private long silenceEndMs;
    private boolean isSilenceEndAccepted;

    /** See {@link #hasUnorderedExpiration}. */
    private long unorderedUntilMs = Long.MIN_VALUE;

    /** The timers whose next period is longer until the next message. */
    private List<Postponement> postponements = List.of();

    private @Nullable Expirations expirations;

    // The duration of one run in each of the last two tasks with expirations. A single slow one may be a pause of the
    // worker.
    private long lastRunMs;
    private long earlierRunMs;

    private record Postponement(String name, long dueMs, long postponedDueMs) {}

    private static final class Entry implements Comparable<Entry> {
        final String name;
        boolean isUnsorted;
        boolean isSet;
        long dueMs;
        long repeatMs;
        int senderMask;
        boolean isEventBased;

        /** The delay with which it was last set, or 0 if an earlier leader has set it from a run. */
        long delayMs;

        // The RunTime of the messages that last set it. An object would survive collections.
        long runFirstOffset;
        long runEndOffset;
        long runTimeMs;
        boolean isChanged;

        // The state at the last proposed commit, while isChanged.
        boolean wasSet;
        long previousDueMs;
        long previousRepeatMs;
        int previousSenderMask;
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
                .map(entry -> new Timer(entry.name, entry.dueMs, entry.repeatMs, 0, false, entry.senderMask))
                .toList();
    }

    public int getCount() {
        int count = setEntries.size();
        for (int index = 0; index < unsortedEntries.size(); index++) {
            count += unsortedEntries.get(index).isSet ? 1 : 0;
        }
        return count;
    }

    /** Asks for a tick as if a timer were due at {@code dueMs}. */
    public void requestTick(long dueMs) {
        requestedTickMs = requestedTickMs < proposedTickMs ? dueMs : Math.min(requestedTickMs, dueMs);
    }

    /** Returns the earliest time that needs a tick and has none, or {@link Long#MAX_VALUE}. */
    public long findUncoveredMs() {
        return Math.min(findDueMs(proposedTickMs), requestedTickMs < proposedTickMs ? Long.MAX_VALUE : requestedTickMs);
    }

    /** Returns the earliest due time that is at least {@code fromMs}, or {@link Long#MAX_VALUE}. */
    public long findDueMs(long fromMs) {
        Entry first = setEntries.isEmpty() ? null : setEntries.ceiling(new Entry("", fromMs));
        long dueMs = first == null ? Long.MAX_VALUE : first.dueMs;
        for (int index = 0; index < unsortedEntries.size(); index++) {
            Entry entry = unsortedEntries.get(index);
            if (entry.isSet && entry.dueMs >= fromMs) {
                dueMs = Math.min(dueMs, entry.dueMs);
            }
        }
        return dueMs;
    }

    /** Returns the earliest due time from {@code fromMs} and below {@code toMs} that messages of {@code senderMask} have set, or {@link Long#MAX_VALUE}. */
    public long findSenderDueMs(long fromMs, long toMs, int senderMask) {
        long dueMs = toMs;
        for (Entry entry : setEntries.tailSet(new Entry("", fromMs))) {
            if (entry.dueMs >= toMs || SenderMask.containsSenders(entry.senderMask, senderMask)) {
                dueMs = Math.min(dueMs, entry.dueMs);
                break;
            }
        }
        for (Entry entry : unsortedEntries) {
            if (entry.isSet && entry.dueMs >= fromMs && SenderMask.containsSenders(entry.senderMask, senderMask)) {
                dueMs = Math.min(dueMs, entry.dueMs);
            }
        }
        return dueMs < toMs ? dueMs : Long.MAX_VALUE;
    }

    /** Returns the names of the first {@code maxCount} timers that are due before {@code tickMs}. */
    public List<String> beginExpirations(long tickMs, long nowMs, int maxCount) {
        reachedTickMs = tickMs;
        expirationTimeMs = nowMs;
        List<String> names = new ArrayList<>();
        for (Entry entry : listNextEntries(tickMs, maxCount)) {
            names.add(entry.name);
        }
        return names;
    }

    /** Begins an expiration that format 1 has queued for the committed {@code timer}, unless a run has changed that since. */
    public List<String> beginFormat1Expiration(Timer timer, long nowMs) {
        reachedTickMs = 0;
        expirationTimeMs = nowMs;
        Entry entry = findEntry(timer.name());
        return entry != null && entry.isSet && entry.dueMs == timer.dueMs() ? List.of(timer.name()) : List.of();
    }

    /** Returns the runs after {@code offset} that have set the timers due from {@code fromMs} and before {@code toMs}. */
    public List<RunTime> listRunTimes(long offset, long fromMs, long toMs) {
        return toRunTimes(
                Stream.concat(
                        unsortedEntries.stream().filter(entry -> entry.dueMs >= fromMs && entry.dueMs < toMs),
                        setEntries.subSet(new Entry("", fromMs), new Entry("", toMs)).stream()),
                offset);
    }

    private static List<RunTime> toRunTimes(Stream<Entry> entries, long offset) {
        return entries.filter(entry -> entry.isSet && entry.runEndOffset > offset)
                .map(entry -> new RunTime(entry.runFirstOffset, entry.runEndOffset, entry.runTimeMs))
                .distinct()
                .toList();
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

    /** Removes a timer that {@link #beginExpirations} returned, or starts its next period. */
    public void completeExpiration(String name) {
        Entry entry = beginChange(name);
        entry.isEventBased = false;
        long lateMs = expirationTimeMs - entry.dueMs;
        long phaseMs = entry.repeatMs == 0 || lateMs > MAX_PHASE_ERROR_MS ? 0 : lateMs % entry.repeatMs;
        long nextMs = findNextPeriodMs(entry, silenceStartMs, silenceEndMs);
        if (nextMs >= silenceEndMs) {
            long dueMs = expirationTimeMs - phaseMs + entry.repeatMs;
            nextMs = dueMs + computeSeparationMs(entry);
            if (nextMs > dueMs) {
                postponements = postponements.isEmpty() ? new ArrayList<>() : postponements;
                postponements.add(new Postponement(name, dueMs, nextMs));
            }
        }
        updateEntry(entry, entry.repeatMs > 0, nextMs, entry.repeatMs, entry.senderMask);
    }

    /** Without a message after them, the expirations of a past silence would add to those of the sender's next pause. */
    private long computeSeparationMs(Entry entry) {
        long durationMs = silenceEndMs - silenceStartMs;
        return isSilenceEndAccepted && entry.dueMs < silenceEndMs && durationMs > entry.repeatMs
                ? Math.min(durationMs, MAX_CATCH_UP_PERIODS * entry.repeatMs)
                : 0;
    }

    public boolean hasPostponement() {
        return !postponements.isEmpty();
    }

    /** Gives the timers that no run has changed since their postponement their ordinary due time, or {@code nowMs} if that is later. */
    public void endPostponements(long nowMs) {
        for (Postponement postponement : postponements) {
            Entry entry = findEntry(postponement.name());
            long dueMs = Math.max(postponement.dueMs(), Math.max(nowMs, proposedTickMs));
            if (entry != null && entry.isSet && entry.dueMs == postponement.postponedDueMs() && dueMs < entry.dueMs) {
                updateEntry(beginChange(entry.name), true, dueMs, entry.repeatMs, entry.senderMask);
                // The message may be another one than the silent client's next, so the two pauses can still add up.
                unorderedUntilMs = Math.max(unorderedUntilMs, postponement.postponedDueMs());
            }
        }
        postponements = List.of();
    }

    /** Records a message at {@code messageMs} inside a relayed silence. It precedes the expirations that it should separate. */
    public void recordMessageInSilence(long messageMs, long startMs, long endMs) {
        if (listNextEntries(Math.min(messageMs, endMs), Integer.MAX_VALUE).stream()
                .anyMatch(entry -> entry.repeatMs > 0 && startMs + entry.repeatMs < messageMs)) {
            unorderedUntilMs = Math.max(unorderedUntilMs, endMs);
        }
    }

    /** Returns whether a tick at {@code tickMs} expires a repeating timer in a series that a relay's lag may have lengthened. */
    public boolean hasUnorderedExpiration(long tickMs) {
        return findDueMs(Long.MIN_VALUE) < unorderedUntilMs
                && listNextEntries(Math.min(tickMs, unorderedUntilMs), Integer.MAX_VALUE).stream()
                        .anyMatch(entry -> entry.repeatMs > 0);
    }

    /** Records that the message which ends the silence of {@link #separatePeriods} precedes the remaining expirations. */
    public void acceptSilenceEnd() {
        isSilenceEndAccepted = true;
    }

    /**
     * Keeps the periods of repeating timers from being merged between {@code startMs} and {@code endMs}. Returns the earliest
     * due time of a timer that needs a further tick for that, or {@link Long#MAX_VALUE}.
     */
    public long separatePeriods(long startMs, long endMs) {
        // While timers have yet to expire for a past silence, the longer one counts, and its end must not wait for
        // them.
        isSilenceEndAccepted &= findDueMs(Long.MIN_VALUE) < silenceEndMs;
        if (isSilenceEndAccepted && endMs - startMs <= silenceEndMs - silenceStartMs) {
            return Long.MAX_VALUE;
        }
        long dueMs = Long.MAX_VALUE;
        for (Entry entry : listNextEntries(endMs, Integer.MAX_VALUE)) {
            if (entry.repeatMs > 0
                    && proposedTickMs < endMs
                    && (entry.dueMs < silenceEndMs || findNextPeriodMs(entry, startMs, endMs) < endMs)) {
                dueMs = Math.min(dueMs, entry.dueMs);
                silenceStartMs = startMs;
                silenceEndMs = endMs;
            }
        }
        return isSilenceEndAccepted ? Long.MAX_VALUE : dueMs;
    }

    private static long findNextPeriodMs(Entry entry, long startMs, long endMs) {
        return Math.max(Math.max(entry.dueMs, startMs), endMs - MAX_CATCH_UP_PERIODS * entry.repeatMs) + entry.repeatMs;
    }

    /** Returns whether a timer has yet to expire at the tick that the group has reached. */
    public boolean hasExpiration() {
        return findDueMs(Long.MIN_VALUE) < reachedTickMs;
    }

    /** Selects the first {@code maxCount} expirations before the event time {@code limitMs}, of which there must be one. */
    public Expirations beginLogicalExpirations(long limitMs, boolean isTick, long nowMs, int maxCount) {
        List<Expirations.Expiration> dueTimers = new ArrayList<>(1);
        for (Entry entry : listNextEntries(limitMs, maxCount)) {
            dueTimers.add(new Expirations.Expiration(entry.name, entry.dueMs, entry.repeatMs));
        }
        expirations = new Expirations(dueTimers, limitMs, isTick, nowMs, Math.min(lastRunMs, earlierRunMs), maxCount);
        return expirations;
    }

    /** Completes the first {@code runCount} of those expirations, which took {@code durationMs}, and returns them all. */
    public Expirations completeLogicalExpirations(int runCount, long durationMs) {
        Expirations begun = Objects.requireNonNull(expirations);
        expirations = null;
        earlierRunMs = lastRunMs;
        lastRunMs = durationMs / Math.max(1, runCount);
        for (int index = 0; index < runCount; index++) {
            Expirations.Expiration item = begun.getItem(index);
            Entry entry = beginChange(item.name());
            updateEntry(
                    entry,
                    item.repeatMs() > 0,
                    begun.computeDueMs(item.dueMs(), item.repeatMs()),
                    item.repeatMs(),
                    entry.senderMask);
            entry.isEventBased = true;
            proposedTickMs = entry.isSet ? Math.min(proposedTickMs, entry.dueMs) : proposedTickMs;
        }
        return begun;
    }

    public boolean isPending(String name) {
        Entry entry = findEntry(name);
        return entry != null && entry.isSet;
    }

    /** Returns the delay or period of the first timer, or 0 if that is unknown. */
    public long findFirstDelayMs() {
        List<Entry> entries = listNextEntries(Long.MAX_VALUE, 1);
        return entries.isEmpty() ? 0 : Math.max(entries.getFirst().delayMs, entries.getFirst().repeatMs);
    }

    /** A timer that must not expire until {@code releaseMs}. */
    public record HeldTimer(long dueMs, long releaseMs) {}

    /**
     * Returns the first timer that a tick at {@code tickMs} would run too early, if the time from the last message's {@code eventTimeMs}
     * to its {@code runMs} does not count. A timer's delay after that run is always enough. All times are on the mailbox's clock.
     */
    public @Nullable HeldTimer findHeldTimer(long tickMs, long eventTimeMs, long runMs, long nowMs) {
        for (Entry entry : listNextEntries(tickMs, Integer.MAX_VALUE)) {
            long releaseMs = runMs + Math.min(entry.dueMs - eventTimeMs, entry.delayMs);
            if (entry.isEventBased && entry.dueMs >= proposedTickMs && releaseMs >= nowMs) {
                return new HeldTimer(entry.dueMs, releaseMs);
            }
        }
        return null;
    }

    void setEventTimer(Effect.SetTimer effect, long dueMs, int senderMask) {
        Entry entry = beginChange(effect.name());
        updateEntry(entry, true, dueMs, effect.repeat() ? effect.delayMs() : 0, senderMask);
        entry.isEventBased = true;
        entry.delayMs = effect.delayMs();
        proposedTickMs = Math.min(proposedTickMs, dueMs);
    }

    /** Postpones the timers that count from a run, also in the state to which they would roll back. */
    void postponeRunTimers(long delayMs) {
        for (Entry entry : Stream.concat(unsortedEntries.stream(), entriesByName.values().stream())
                .toList()) {
            entry.previousDueMs += entry.wasEventBased ? 0 : delayMs;
            if (entry.isSet && !entry.isEventBased) {
                updateEntry(entry, true, entry.dueMs + delayMs, entry.repeatMs, entry.senderMask);
            }
        }
    }

    public void setTimer(Effect.SetTimer effect, RunTime run, int senderMask) {
        Entry entry = beginChange(effect.name());
        entry.isEventBased = false;
        entry.delayMs = effect.delayMs();
        updateEntry(entry, true, run.timeMs() + effect.delayMs(), effect.repeat() ? effect.delayMs() : 0, senderMask);
        entry.runFirstOffset = run.firstOffset();
        entry.runEndOffset = run.endOffset();
        entry.runTimeMs = run.timeMs();
        // A repeated run can set a timer in the past, which must still get a tick.
        proposedTickMs = Math.min(proposedTickMs, entry.dueMs);
    }

    public void cancelTimer(String name) {
        if (findEntry(name) != null) {
            updateEntry(beginChange(name), false, 0, 0, SenderMask.EMPTY);
        }
    }

    /** Returns the changes since the last call, which can then no longer be rolled back. */
    public List<TimerChange> takeChanges(long clockJumpMs) {
        List<TimerChange> changes = new ArrayList<>(changedEntries.size() + 1);
        finishChanges(entry -> {
            if (entry.isSet || entry.wasSet) {
                changes.add(new TimerChange(
                        entry.name,
                        entry.isSet,
                        entry.dueMs - (entry.isEventBased ? 0 : clockJumpMs),
                        entry.repeatMs,
                        entry.senderMask,
                        entry.isEventBased,
                        entry.isEventBased ? entry.delayMs : 0));
            }
        });
        return changes;
    }

    /** Discards the changes since {@link #takeChanges}, and returns the runs that had set timers. */
    public List<RunTime> rollBack() {
        List<RunTime> runs = toRunTimes(
                Stream.concat(unsortedEntries.stream().filter(entry -> entry.isChanged), changedEntries.stream()), 0);
        finishChanges(entry -> {
            updateEntry(entry, entry.wasSet, entry.previousDueMs, entry.previousRepeatMs, entry.previousSenderMask);
            entry.isEventBased = entry.wasEventBased;
        });
        return runs;
    }

    private Entry getOrCreateEntry(String name) {
        Entry entry = findEntry(name);
        if (entry == null) {
            entry = new Entry(name, 0);
            entry.isUnsorted = unsortedEntries.size() < UNSORTED_CAPACITY;
            if (entry.isUnsorted) {
                unsortedEntries.add(entry);
            } else {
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
            entry.previousSenderMask = entry.senderMask;
            entry.wasEventBased = entry.isEventBased;
            if (!entry.isUnsorted) {
                changedEntries.add(entry);
            }
        }

        return entry;
    }

    private void updateEntry(Entry entry, boolean isSet, long dueMs, long repeatMs, int senderMask) {

        if (entry.isSet && !entry.isUnsorted) {
            setEntries.remove(entry);
        }
        entry.isSet = isSet;
        entry.dueMs = dueMs;
        entry.repeatMs = repeatMs;
        entry.senderMask = senderMask;
        entry.runEndOffset = 0;
        if (isSet && !entry.isUnsorted) {
            setEntries.add(entry);
        }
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
