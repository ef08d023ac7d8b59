package io.postrider.core.shard.report;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.cluster.ShardReport.HotMailbox;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Counts each mailbox's messages in consecutive windows and keeps the busiest, without a scan. See journal/design/diagnostics.md. */
final class RateTracker {
    private static final int HOTTEST_COUNT = 10;
    private static final long WINDOW_MS = 10_000;

    /** The messages that waited for a move would dominate a shorter time. */
    private static final long MIN_OBSERVED_MS = 2000;

    private final Leadership leadership;
    private final List<Mailbox> candidates = new ArrayList<>();
    private Long2LongOpenHashMap arrivalTimesMs = new Long2LongOpenHashMap();
    private List<HotMailbox> hottest = List.of();

    /** No candidate has a lower count. */
    private int thresholdCount;

    private long windowStartMs;
    private int windowId;
    private boolean isWindowOpen;

    RateTracker(Leadership leadership) {
        this.leadership = leadership;
    }

    List<HotMailbox> getHottest() {
        return hottest;
    }

    void countMessages(Mailbox mailbox, int messageCount) {
        if (!isWindowOpen) {
            openWindow();
        }
        if (mailbox.rateWindowId != windowId) {
            mailbox.rateWindowId = windowId;
            mailbox.windowMessageCount = 0;
            mailbox.isAmongHottest = false;
        }
        mailbox.windowMessageCount += messageCount;
        if (mailbox.windowMessageCount > thresholdCount && !mailbox.isAmongHottest) {
            addCandidate(mailbox);
        }
    }

    void onMailboxAdded(Mailbox mailbox) {
        if (isWindowOpen) {
            arrivalTimesMs.put(mailbox.id, leadership.getMonotonicMs());
        }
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
        hottest = candidates.stream()
                .filter(mailbox -> leadership.state.findMailbox(mailbox.id) == mailbox)
                .map(this::computeRate)
                .toList();
        isWindowOpen = false;
        if (!candidates.isEmpty()) {
            openWindow();
        }
        candidates.clear();
        arrivalTimesMs = new Long2LongOpenHashMap();
        thresholdCount = 0;
    }

    private HotMailbox computeRate(Mailbox mailbox) {
        long observedMs = leadership.getMonotonicMs() - arrivalTimesMs.getOrDefault(mailbox.id, windowStartMs);
        return new HotMailbox(
                mailbox.name, mailbox.windowMessageCount * 1000.0 / Math.max(MIN_OBSERVED_MS, observedMs));
    }
}
