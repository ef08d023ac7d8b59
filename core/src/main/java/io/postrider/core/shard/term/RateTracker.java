package io.postrider.core.shard.term;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.cluster.ShardReport.HotMailbox;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.MessageRun;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Counts each mailbox's messages and handler time in consecutive windows, and keeps the busiest without a scan. See journal/design/diagnostics.md. */
public final class RateTracker {
    private static final int HOTTEST_COUNT = 10;
    private static final long WINDOW_MS = 10_000;

    /** The messages that waited for a move would dominate a shorter time. */
    private static final long MIN_OBSERVED_MS = 2000;

    /** The weight of an earlier cost, against the time that the present window has observed. */
    private static final long PRIOR_WEIGHT_MS = 1000;

    private final Leadership leadership;
    private final List<Mailbox> candidates = new ArrayList<>();
    private Long2LongOpenHashMap arrivalTimesMs = new Long2LongOpenHashMap();
    private List<HotMailbox> hottest = List.of();

    /** The mailboxes that arrived in the last {@link #MIN_OBSERVED_MS} of the previous window. */
    private LongSet lateArrivalIds = LongSet.of();

    /** The costs of the previous window's hottest mailboxes, and those that arriving mailboxes had at their source. */
    private Long2DoubleOpenHashMap priorCostsPercent = new Long2DoubleOpenHashMap();

    /** No candidate has a lower count. */
    private int thresholdCount;

    private long windowStartMs;
    private int windowId;
    private boolean isWindowOpen;

    RateTracker(Leadership leadership) {
        this.leadership = leadership;
    }

    /** Adds the present rates of the mailboxes that the previous window could not measure. A mailbox may be listed twice. */
    public List<HotMailbox> getHottest() {
        return Stream.concat(
                        hottest.stream(),
                        candidates.stream()
                                .filter(mailbox -> hottest.isEmpty()
                                        || arrivalTimesMs.containsKey(mailbox.id)
                                        || lateArrivalIds.contains(mailbox.id))
                                .map(this::computeRate))
                .toList();
    }

    /** Returns the part of a core that {@code mailbox} takes on its leader's machine. */
    public double estimateCostPercent(Mailbox mailbox) {
        if (!isWindowOpen) {
            return priorCostsPercent.get(mailbox.id);
        }
        double workMs = mailbox.rateWindowId == windowId
                ? computeWorkMs(mailbox.windowMessageCount, mailbox.windowHandlerTimeMs)
                        + mailbox.windowRequestCount
                                * (leadership.context.settings().placement().requestCostNs() / 1e6)
                : 0;
        long observedMs = getObservedMs(mailbox);
        return priorCostsPercent.containsKey(mailbox.id)
                ? (100 * workMs + priorCostsPercent.get(mailbox.id) * PRIOR_WEIGHT_MS) / (observedMs + PRIOR_WEIGHT_MS)
                : 100 * workMs / Math.max(PRIOR_WEIGHT_MS, observedMs);
    }

    /** Returns whether the present window is long enough to rank the mailboxes by their costs. */
    public boolean hasObservedCosts() {
        return isWindowOpen
                && leadership.getMonotonicMs() - windowStartMs
                        >= leadership.context.settings().placement().minObservedMs();
    }

    /** Ignores most arrivals before the present window. */
    public boolean hasArrivedWithin(Mailbox mailbox, long periodMs) {
        return (arrivalTimesMs.containsKey(mailbox.id) || lateArrivalIds.contains(mailbox.id))
                && getObservedMs(mailbox) < periodMs;
    }

    /** Returns the estimated CPU time of all that this replica has done as the leader. */
    public double getTotalWorkMs() {
        return computeWorkMs(leadership.counters.acceptedMessages, leadership.counters.handlerTimeMs);
    }

    public void recordSourceCost(long mailboxId, int costPercent) {
        if (costPercent > 0) {
            priorCostsPercent.put(mailboxId, costPercent);
        }
    }

    public void countHandlerTime(Mailbox mailbox, int timeMs) {
        joinWindow(mailbox);
        mailbox.windowHandlerTimeMs += timeMs;
    }

    /** Charges a request to the mailbox of its only run. A request for several mailboxes is part of the shard's fixed cost. */
    public void countRequest(Slice runs) {
        if (runs.length() == 0 || MessageRun.findEnd(runs.array(), runs.offset()) < runs.offset() + runs.length()) {
            return;
        }
        Mailbox mailbox =
                leadership.state.findMailbox(LittleEndian.getLong(runs.array(), runs.offset() + MessageRun.MAILBOX_ID));
        if (mailbox != null) {
            joinWindow(mailbox);
            mailbox.windowRequestCount++;
        }
    }

    public void countMessages(Mailbox mailbox, int messageCount) {
        joinWindow(mailbox);
        mailbox.windowMessageCount += messageCount;
        if (mailbox.windowMessageCount > thresholdCount && !mailbox.isAmongHottest) {
            addCandidate(mailbox);
        }
    }

    public void onMailboxAdded(Mailbox mailbox) {
        if (isWindowOpen) {
            arrivalTimesMs.put(mailbox.id, leadership.getMonotonicMs());
        }
    }

    public void onMailboxRemoved(Mailbox mailbox) {
        if (mailbox.isAmongHottest && candidates.remove(mailbox)) {
            mailbox.isAmongHottest = false;
            thresholdCount = 0;
        }
    }

    private void joinWindow(Mailbox mailbox) {
        if (!isWindowOpen) {
            openWindow();
        }
        if (mailbox.rateWindowId != windowId) {
            mailbox.rateWindowId = windowId;
            mailbox.windowMessageCount = 0;
            mailbox.windowHandlerTimeMs = 0;
            mailbox.windowRequestCount = 0;
            mailbox.isAmongHottest = false;
        }
    }

    private double computeWorkMs(long messageCount, long handlerTimeMs) {
        return messageCount * (leadership.context.settings().placement().messageCostNs() / 1e6) + handlerTimeMs;
    }

    private long getObservedMs(Mailbox mailbox) {
        return leadership.getMonotonicMs() - arrivalTimesMs.getOrDefault(mailbox.id, windowStartMs);
    }

    private void addCandidate(Mailbox mailbox) {
        mailbox.isAmongHottest = true;
        candidates.add(mailbox);
        if (candidates.size() > HOTTEST_COUNT) {
            candidates.sort(Comparator.comparingInt(candidate -> -candidate.windowMessageCount));
            candidates.removeLast().isAmongHottest = false;
            thresholdCount = candidates.getLast().windowMessageCount;
        }
    }

    private void openWindow() {
        isWindowOpen = true;
        windowStartMs = leadership.getMonotonicMs();
        // A counter would repeat the ids that mailboxes hold from an earlier term.
        windowId = (int) windowStartMs;
        leadership.schedule(WINDOW_MS, this::closeWindow);
    }

    private void closeWindow() {
        hottest = candidates.stream().map(this::computeRate).toList();
        Long2DoubleOpenHashMap costsPercent = new Long2DoubleOpenHashMap(priorCostsPercent);
        costsPercent.keySet().removeIf(mailboxId -> !leadership.state.reservations.containsKey(mailboxId));
        candidates.forEach(mailbox -> costsPercent.put(mailbox.id, estimateCostPercent(mailbox)));
        priorCostsPercent = costsPercent;
        isWindowOpen = false;
        if (!candidates.isEmpty()) {
            openWindow();
        }
        candidates.clear();
        long lateMs = leadership.getMonotonicMs() - MIN_OBSERVED_MS;
        arrivalTimesMs.values().removeIf((long timeMs) -> timeMs < lateMs);
        lateArrivalIds = new LongOpenHashSet(arrivalTimesMs.keySet());
        arrivalTimesMs = new Long2LongOpenHashMap();
        thresholdCount = 0;
    }

    private HotMailbox computeRate(Mailbox mailbox) {
        return new HotMailbox(
                mailbox.name, mailbox.windowMessageCount * 1000.0 / Math.max(MIN_OBSERVED_MS, getObservedMs(mailbox)));
    }
}
