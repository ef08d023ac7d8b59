package io.postrider.core.shard.replay;

import io.postrider.core.context.ReplaySettings;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.group.HandlerScheduler;
import io.postrider.core.shard.history.HistoryServer;
import io.postrider.core.shard.history.state.RetainedHistory;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.core.shard.replay.state.Replay;
import io.postrider.core.shard.replay.state.ReplayWindow;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.history.BulkScan;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.runtime.CoalescedTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the groups whose cursors lie before their inboxes with windows of their histories. It visits them in the order of the
 * archive's files, a cohort at a time, within a fixed amount of memory. See journal/design/replay.md.
 */
public final class ReplayDriver {
    private static final int CHECK_INTERVAL_MS = 1000;

    /** A group that commits nothing for this long, for example because its outbox is full, gives up its window. */
    private static final int MAX_IDLE_MS = 5000;

    /** A fraction of the heap that allows for two cohorts in each of many shards. */
    private static final int HEAP_DIVISOR = 128;

    /** Bounds the commands and tasks that a cohort of tiny windows causes at once. */
    private static final int MIN_WINDOW_COST_BYTES = 16 << 10;

    /** The long histories that are read ahead at one time. One window for each round of all groups would leave them as a long tail. */
    private static final int MAX_STREAM_COUNT = 4;

    private static final int MAX_STREAM_WINDOW_COUNT = 4;

    /** A history is long if it has more events than a window of records of this size. Real records are several times larger. */
    private static final int LONG_HISTORY_EVENT_BYTES = 16;

    /** The windows that one task of the event loop loads. */
    private static final int STEP_BYTES = 512 << 10;

    private final Leadership leadership;
    private final HandlerScheduler scheduler;
    private final ReplaySettings settings;
    private final CohortReader reader;
    private final MessageStore store;
    private final long cohortBytes;
    private final int windowBytes;
    private final CoalescedTask advance;
    private final DeferredTask check;
    private final Map<Group, Job> jobs = new LinkedHashMap<>();
    private final TreeSet<Job> waitingJobs = new TreeSet<>(
            Comparator.comparingLong((Job job) -> job.group.mailbox.id).thenComparingInt(job -> job.group.id));

    /** Streams, and jobs for which their inboxes wait. They do not wait for their turns. */
    private final SequencedSet<Job> urgentJobs = new LinkedHashSet<>();

    private final Set<Job> streams = new HashSet<>();

    private final ArrayDeque<WindowRead> finishedReads = new ArrayDeque<>();
    private final Set<Job> loadedJobs = new LinkedHashSet<>();
    private @Nullable Job lastStartedJob;

    /** The windows that are being read, or are in memory. */
    private long reservedBytes;

    private static final class Job {
        final Group group;
        final Replay replay;

        @Nullable
        WindowRead read;

        long reservedBytes;

        /** The least estimate of its next window. It doubles while scans defer that window, because its cohort was larger than estimated. */
        long minReadBytes;

        /** When the last event of its previous window was accepted, or 0. Earlier files rarely have later events. */
        long minMs;

        long progressMs;
        long progressVersion;

        Job(Group group, Replay replay) {
            this.group = group;
            this.replay = replay;
        }
    }

    public ReplayDriver(Leadership leadership, HandlerScheduler scheduler, HistoryServer history) {
        this.leadership = leadership;
        this.scheduler = scheduler;
        settings = leadership.context.settings().replay();
        reader = new CohortReader(leadership, history, this::onRead);
        store = new MessageStore(leadership.context.pages());
        cohortBytes =
                Math.clamp(leadership.growth.budget.getUsage().maxBytes() / HEAP_DIVISOR, 1, settings.cohortBytes());
        windowBytes = (int) Math.min(settings.windowBytes(), cohortBytes);
        advance = new CoalescedTask(leadership.context.loop()::executeInBackground, this::advanceJobs);
        check = new DeferredTask(leadership, CHECK_INTERVAL_MS, this::checkJobs);
    }

    public void onMailboxChanged(Mailbox mailbox) {
        for (Group group : mailbox.groups) {
            if (group.replay != null) {
                updateGroup(group, group.replay);
            }
        }
    }

    public void removeGroup(Group group) {
        Job job = group.replay == null ? null : jobs.remove(group);
        if (job != null) {
            waitingJobs.remove(job);
            urgentJobs.remove(job);
            streams.remove(job);
            job.replay.unreachableGap = null;
            releaseWindow(job);
        }
    }

    public void close() {
        List.copyOf(jobs.keySet()).forEach(this::removeGroup);
        store.clear();
    }

    private void updateGroup(Group group, Replay replay) {
        if (group.error != null || !group.isAtReleasedEvent()) {
            if (jobs.containsKey(group)) {
                removeGroup(group);
                scheduler.timers.scheduleTimers(group);
            }
            return;
        }
        Job job = jobs.get(group);
        if (job == null) {
            job = new Job(group, replay);
            jobs.put(group, job);
            scheduler.setReplaying(true);
            check.request();
            enqueueJob(job);
        } else if (replay.window != null) {
            updateWindow(job, replay.window);
        }
    }

    private void updateWindow(Job job, ReplayWindow window) {
        window.releaseBefore(job.group.cursor);
        if (job.read == null
                && job.minMs != 0
                && streams.contains(job)
                && window.getByteCount() < (MAX_STREAM_WINDOW_COUNT - 1L) * windowBytes) {
            readAhead(job, window.getNextOffset());
        }
        if (job.read == null && window.getEventCount() == 0) {
            releaseWindow(job);
            enqueueJob(job);
        }
    }

    /** Gaps and the last window are left to the ordinary path. */
    private void readAhead(Job job, long offset) {
        RetainedHistory.View view = createView(job);
        WindowRead read = new WindowRead(job.group, offset, view, job.minMs, windowBytes, 0);
        if (!read.offsets.isEmpty() && !read.reachesInbox) {
            job.read = read;
            reader.startReads(List.of(read));
        }
    }

    private RetainedHistory.View createView(Job job) {
        Mailbox mailbox = job.group.mailbox;
        return Objects.requireNonNull(mailbox.history).createView(mailbox, leadership.clock.getNowMs());
    }

    private boolean isCurrent(Job job) {
        return jobs.get(job.group) == job;
    }

    private void enqueueJob(Job job) {
        if (isCurrent(job)) {
            if (streams.size() < MAX_STREAM_COUNT
                    && job.group.mailbox.inbox.getFirstOffset() - job.group.cursor
                            > windowBytes / LONG_HISTORY_EVENT_BYTES) {
                streams.add(job);
            }
            (job.replay.holdsInbox || streams.contains(job) ? urgentJobs : waitingJobs).add(job);
            advance.request();
        }
    }

    private void releaseWindow(Job job) {
        ReplayWindow window = job.replay.window;
        if (window != null) {
            window.clear();
        }
        job.replay.window = null;
        job.read = null;
        loadedJobs.remove(job);
        reservedBytes -= job.reservedBytes;
        job.reservedBytes = 0;
        advance.request();
    }

    private void advanceJobs() {
        if (leadership.hasEnded()) {
            return;
        }
        for (long byteCount = 0; !finishedReads.isEmpty() && byteCount < STEP_BYTES; ) {
            WindowRead read = finishedReads.removeFirst();
            Job job = jobs.get(read.group);
            byteCount += Math.max(MIN_WINDOW_COST_BYTES, read.estimatedBytes);
            advance.request();
            if (job != null && job.read == read) {
                loadWindow(job, read);
            }
        }
        boolean takesWaitingJobs = !waitingJobs.isEmpty() && reservedBytes <= cohortBytes;
        if (takesWaitingJobs || (!urgentJobs.isEmpty() && reservedBytes <= 2 * cohortBytes)) {
            startCohort(takesWaitingJobs);
        }
    }

    private void checkJobs() {
        long nowMs = leadership.getMonotonicMs();
        for (Job job : List.copyOf(loadedJobs)) {
            Group group = job.group;
            if (group.version != job.progressVersion) {
                job.progressVersion = group.version;
                job.progressMs = nowMs;
            } else if (nowMs - job.progressMs >= MAX_IDLE_MS
                    && !waitingJobs.isEmpty()
                    && group.runningLaneIndex == Group.NONE
                    && group.queuedLaneIndex == Group.NONE
                    && group.isSettled()
                    && !group.hasUncommittedRuns()) {
                job.minMs = 0;
                postponeJob(job);
            }
        }
        if (jobs.isEmpty()) {
            lastStartedJob = null;
            store.clear();
            scheduler.setReplaying(false);
        } else {
            check.request();
        }
    }

    /** Takes the jobs that follow the last cohort, so that each gets its turn. */
    private void startCohort(boolean takesWaitingJobs) {
        List<Job> cohort = new ArrayList<>();
        List<Command> holds = new ArrayList<>();
        for (long byteCount = 0;
                byteCount < cohortBytes && (!urgentJobs.isEmpty() || (takesWaitingJobs && !waitingJobs.isEmpty())); ) {
            Job job = takeNextJob();
            WindowRead read = planRead(job);
            byteCount += read == null ? MIN_WINDOW_COST_BYTES : job.reservedBytes;
            if (read != null) {
                cohort.add(job);
                if (read.reachesInbox && !job.replay.holdsInbox && job.replay.unreachableGap == null) {
                    holds.add(new Command.HoldInbox(getPosition(job.group), true));
                }
            }
        }

        advance.request();
        if (holds.isEmpty()) {
            startReads(cohort);
            return;
        }
        // A window can reach the inbox only once that has stopped releasing events.
        Command last = holds.removeLast();
        holds.forEach(leadership::propose);
        leadership.propose(
                last,
                0,
                _ -> leadership.execute(() -> {
                    cohort.removeIf(job -> !isCurrent(job) || planRead(job) == null);
                    startReads(cohort);
                }));
    }

    private void startReads(List<Job> cohort) {
        reader.startReads(
                cohort.stream().map(job -> Objects.requireNonNull(job.read)).toList());
    }

    private Job takeNextJob() {
        if (!urgentJobs.isEmpty()) {
            return urgentJobs.removeFirst();
        }
        Job next = lastStartedJob == null ? null : waitingJobs.higher(lastStartedJob);
        Job job = next == null ? waitingJobs.first() : next;
        waitingJobs.remove(job);
        lastStartedJob = job;
        return job;
    }

    /** Returns null if the group's next events have expired. */
    private @Nullable WindowRead planRead(Job job) {
        Mailbox mailbox = job.group.mailbox;
        RetainedHistory.View view = createView(job);
        if (job.group.cursor < view.firstOffset()) {
            OffsetRange offsets = new OffsetRange(
                    mailbox.toReaderOffset(job.group.cursor), mailbox.toReaderOffset(view.firstOffset() - 1) + 1);
            proposeStep(
                    job,
                    new Command.RecordGap(
                            getPosition(job.group), new HistoryGap(offsets, HistoryGap.Reason.NOT_RETAINED)));
            return null;
        }
        WindowRead read = new WindowRead(job.group, job.group.cursor, view, job.minMs, windowBytes, job.minReadBytes);
        setReservedBytes(job, Math.max(job.minReadBytes, read.estimatedBytes));
        job.read = read;
        return read;
    }

    private void setReservedBytes(Job job, long windowByteCount) {
        long byteCount = Math.max(MIN_WINDOW_COST_BYTES, windowByteCount);
        reservedBytes += byteCount - job.reservedBytes;
        job.reservedBytes = byteCount;
    }

    private void onRead(WindowRead read) {
        finishedReads.add(read);
        advance.request();
    }

    private void loadWindow(Job job, WindowRead read) {
        Group group = job.group;
        List<BulkScan.Run> runs = read.joinRuns();
        ReplayWindow earlier = job.replay.window;
        job.read = null;
        if (earlier != null && (earlier.getNextOffset() != read.cursor || runs.isEmpty())) {
            job.minMs = 0;
            updateWindow(job, earlier);
            return;
        }
        if (earlier == null && (group.cursor != read.cursor || runs.isEmpty())) {
            handleMissingEvents(job, read);
            return;
        }
        ReplayWindow window = earlier == null ? new ReplayWindow(store, read.cursor) : earlier;
        runs.forEach(window::appendRun);
        job.minReadBytes = 0;
        if (earlier == null) {
            setReservedBytes(job, window.getByteCount());
        }
        job.minMs = window.readEvent(window.getNextOffset() - 1).acceptedAtMs();
        job.replay.unreachableGap = null;
        leadership.counters.replayedWindows++;
        if (job.replay.isSeeking) {
            seekStart(job, window);
            return;
        }
        job.replay.window = window;

        job.progressMs = leadership.getMonotonicMs();
        loadedJobs.add(job);
        updateWindow(job, window);
        scheduler.schedule(group.mailbox);
    }

    private void seekStart(Job job, ReplayWindow window) {
        long offset = window.getFirstOffset();
        while (offset < window.getNextOffset()
                && window.readEvent(offset).acceptedAtMs() < job.replay.options.position()) {
            offset++;
        }
        boolean isFound = offset < window.getNextOffset();
        job.minMs = isFound ? job.replay.options.position() : job.minMs;
        window.clear();
        proposeStep(job, new Command.SeekReplay(getPosition(job.group), offset, isFound));
    }

    /** Events are lost only if a search of all files finds none, and they are still retained. */
    private void handleMissingEvents(Job job, WindowRead read) {
        HistoryGap gap = read.findGap();
        if (read.isDeferred()) {
            job.minReadBytes = 2 * job.reservedBytes;
            releaseWindow(job);
            enqueueJob(job);
        } else if (job.group.cursor != read.cursor
                || job.minMs != 0
                || read.cursor < createView(job).firstOffset()) {
            job.minMs = 0;
            releaseWindow(job);
            enqueueJob(job);
        } else if (gap.reason() == HistoryGap.Reason.UNREACHABLE) {
            job.replay.unreachableGap = gap;
            postponeJob(job);
        } else if (!read.isProbe) {
            // The gap may extend beyond this window.
            WindowRead probe =
                    new WindowRead(job.group, read.cursor, createView(job), 0, WindowRead.PROBE, job.reservedBytes);
            job.read = probe;
            reader.startReads(List.of(probe));
        } else {
            proposeStep(job, new Command.RecordGap(getPosition(job.group), gap));
        }
    }

    /** Senders must not wait for a replay that cannot proceed. */
    private void postponeJob(Job job) {
        streams.remove(job);
        releaseWindow(job);
        if (job.replay.holdsInbox) {
            leadership.propose(new Command.HoldInbox(getPosition(job.group), false));
        }
        leadership.schedule(settings.retryDelayMs(), () -> enqueueJob(job));
    }

    private void proposeStep(Job job, Command.ReplayCommand command) {
        releaseWindow(job);
        leadership.propose(command, 0, _ -> enqueueJob(job));
    }

    private static Command.ReplayPosition getPosition(Group group) {
        return new Command.ReplayPosition(group.mailbox.id, group.id, group.cursor);
    }
}
