package io.postrider.bench.campaign;

import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.mailbox.LoadContext;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.MessageHistory;
import io.postrider.protocol.history.HistoryQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Reads the histories of a campaign's rigs: their last messages during the load, and afterwards all messages of a sample. */
public final class RetentionCheck {
    /** The part of an expiring history that is checked. The rest allows for the time of the read. */
    private static final double CHECKED_AGE_SHARE = 0.9;

    private static final int SAMPLE_SIZE = 200;
    private static final int PAGE_BYTES = 8 << 20;
    private static final int LAST_MESSAGE_COUNT = 200;
    private static final long READ_PERIOD_MICROS = 100 * RunClock.MILLISECOND;
    private static final long READ_WINDOW_MICROS = 10 * RunClock.SECOND;

    private final LoadContext context;
    private final CampaignPlan plan;

    public RetentionCheck(LoadContext context, CampaignPlan plan) {
        this.context = context;
        this.plan = plan;
    }

    /** Reads the last messages of random rigs at the end of the window, when the history is longest. */
    public void timeReads(RunningPhase running, BackgroundTask task, Report report) {
        SplittableRandom random = new SplittableRandom(plan.seed());
        List<Long> durations = new ArrayList<>();
        long messageCount = 0;
        for (long micros = Math.max(running.getWindowStartMicros(), running.getWindowEndMicros() - READ_WINDOW_MICROS);
                micros < running.getWindowEndMicros() && task.sleepUntil(micros);
                micros += READ_PERIOD_MICROS) {
            String mailbox =
                    plan.layout().getMailbox(random.nextInt(plan.layout().mailboxCount()));
            long startMicros = RunClock.getMicros();
            messageCount += context.client()
                    .readMessages(mailbox, HistoryQuery.ALL.withLimit(LAST_MESSAGE_COUNT))
                    .join()
                    .messages()
                    .size();
            durations.add(RunClock.getMicros() - startMicros);
        }
        Collections.sort(durations);
        if (!durations.isEmpty()) {
            report.addFigure("historyReadP50Ms", RunClock.toMillis(durations.get(durations.size() / 2)))
                    .addFigure("historyReadMaxMs", RunClock.toMillis(durations.getLast()))
                    .addFigure("historyReadMeanCount", messageCount / durations.size());
        }
    }

    /** {@code tallies} must have all devices of each of its rigs. The sample includes the first rig, which is hot if any is. */
    void checkSample(List<DeviceTally> tallies) {
        Map<Integer, List<DeviceTally>> rigs = tallies.stream()
                .collect(Collectors.groupingBy(DeviceTally::mailboxIndex, TreeMap::new, Collectors.toList()));
        List<Integer> indexes = new ArrayList<>(rigs.keySet());
        Collections.shuffle(
                indexes.subList(Math.min(1, indexes.size()), indexes.size()), new SplittableRandom(plan.seed()));
        long startMicros = RunClock.getMicros();
        long messageCount = 0;
        for (int index : indexes.subList(0, Math.min(SAMPLE_SIZE, indexes.size()))) {
            messageCount += checkRig(index, Objects.requireNonNull(rigs.get(index)));
        }
        Progress.printLine(
                "checked %d messages of history in %.0f ms",
                messageCount, RunClock.toMillis(RunClock.getMicros() - startMicros));
    }

    private HistoryQuery createQuery() {
        long ageMs =
                (long) (CHECKED_AGE_SHARE * TimeUnit.SECONDS.toMillis(plan.lab().retentionSeconds()));
        return plan.lab().hasExpiry()
                ? HistoryQuery.ALL.withFromMs(System.currentTimeMillis() - ageMs)
                : HistoryQuery.ALL.withFromOffset(0);
    }

    private long checkRig(int index, List<DeviceTally> devices) {
        String mailbox = plan.layout().getMailbox(index);
        Map<Integer, Long> counts = new HashMap<>();
        Map<Integer, Integer> digests = new HashMap<>();
        Map<Integer, Long> lastSequences = new HashMap<>();
        for (HistoryQuery query = createQuery(); query != null; ) {
            MessageHistory history =
                    context.client().readMessages(mailbox, query, PAGE_BYTES).join();
            if (!history.gaps().isEmpty()) {
                context.gate().addViolation("the history of " + mailbox + " has the gaps " + history.gaps());
            }
            for (Message message : history.messages()) {
                Map<?, ?> body =
                        (Map<?, ?>) Objects.requireNonNull(message.body().decode());
                int device = ((Number) Objects.requireNonNull(body.get("device"))).intValue();
                long sequence = ((Number) Objects.requireNonNull(body.get("sequence"))).longValue();
                Long previous = lastSequences.put(device, sequence);
                if (previous != null && sequence != previous + 1) {
                    context.gate()
                            .addViolation("the history of " + mailbox + " has sequence " + sequence + " of device "
                                    + device + " after " + previous);
                }
                counts.merge(device, 1L, Long::sum);
                digests.put(device, DeviceChannel.digestBody(digests.getOrDefault(device, 0), body));
            }
            query = history.remainder();
        }
        for (DeviceTally tally : devices) {
            int device = plan.layout().getDevice(index, tally.slot());
            long count = counts.getOrDefault(device, 0L);
            if (plan.lab().hasExpiry()) {
                if (count > 0 && lastSequences.getOrDefault(device, 0L) != tally.messageCount()) {
                    context.gate()
                            .addViolation("the history of " + mailbox + " ends with sequence "
                                    + lastSequences.get(device) + " of device " + device + "; expected " + tally);
                }
            } else if (count != tally.messageCount() || digests.getOrDefault(device, 0) != tally.digest()) {
                context.gate()
                        .addViolation("the history of " + mailbox + " has " + count + " messages of device " + device
                                + " with the digest " + digests.get(device) + "; expected " + tally);
            }
        }
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }
}
