package io.postrider.bench.campaign;

import io.postrider.bench.load.BackgroundTask;
import io.postrider.bench.load.LoadChannel;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.mailbox.Groups;
import io.postrider.bench.mailbox.MailboxLoad;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Selector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/** Attaches {@code trace.js} to mailboxes under load, detaches it again, and checks which messages it saw. */
public final class LiveAttacher {
    private static final String GROUP = "trace";
    private static final long HALF_PERIOD_MICROS = 2 * RunClock.SECOND;
    /** One mailbox in this many gets the group in each period, and so does one that is picked by traffic. */
    private static final int MAILBOX_INTERVAL = 400;

    private final MailboxLoad<?> load;
    private final CampaignPlan.Attachment attachment;
    private final SplittableRandom random;
    private long revision;
    private long attachCount;

    public LiveAttacher(MailboxLoad<?> load, CampaignPlan.Attachment attachment, SplittableRandom random) {
        this.load = load;
        this.attachment = attachment;
        this.random = random;
    }

    /** Runs until {@code task} is stopped, and leaves the group attached nowhere. */
    public void runAttachments(RunningPhase phase, BackgroundTask task) {
        if (attachment == CampaignPlan.Attachment.NONE) {
            return;
        }
        MailboxPicker picker = new MailboxPicker(load, phase, random);
        boolean running = task.sleepUntil(phase.getStartMicros() + random.nextLong(HALF_PERIOD_MICROS));
        while (running) {
            Set<Integer> mailboxIndexes = new TreeSet<>(List.of(picker.pickByTraffic()));
            for (int count = 0; count < picker.getMailboxCount() / MAILBOX_INTERVAL; count++) {
                mailboxIndexes.add(picker.pickUniformly());
            }
            attachAndDetach(mailboxIndexes, task);
            running = task.sleepFor(HALF_PERIOD_MICROS);
        }
    }

    /** Returns the number of attachments since the previous call. */
    public long takeAttachCount() {
        long count = attachCount;
        attachCount = 0;
        return count;
    }

    private void attachAndDetach(Set<Integer> mailboxIndexes, BackgroundTask task) {
        PostriderClient client = load.getContext().client();
        Selector selector = Selector.of(
                mailboxIndexes.stream().map(load.getLayout()::getMailbox).toList());
        revision += attachment == CampaignPlan.Attachment.NEW_CODE_EACH_TIME ? 1 : 0;

        List<LoadChannel> channels = mailboxIndexes.stream()
                .<LoadChannel>flatMap(index -> load.listChannels(index).stream())
                .toList();
        // A message whose output has arrived is certainly accepted.
        long[] acceptedBeforeAttach =
                channels.stream().mapToLong(LoadChannel::getLastOutputSequence).toArray();
        client.attachGroup(selector, Groups.defineRevision(GROUP, revision)).join();
        long[] sentAfterAttach =
                channels.stream().mapToLong(LoadChannel::getSequence).toArray();
        task.sleepFor(HALF_PERIOD_MICROS);
        long[] acceptedBeforeDetach =
                channels.stream().mapToLong(LoadChannel::getLastOutputSequence).toArray();
        Map<Integer, TraceRange> ranges = new HashMap<>();
        client.detachGroup(selector, GROUP, false)
                .join()
                .values()
                .forEach(result -> ranges.putAll(TraceRange.readRanges(result)));
        for (int index = 0; index < channels.size(); index++) {
            int device = channels.get(index).getId();
            TraceRange range =
                    ranges.getOrDefault(device, new TraceRange(sentAfterAttach[index] + 1, sentAfterAttach[index], 0));
            if (range.gapCount() != 0
                    || range.first() <= acceptedBeforeAttach[index]
                    || range.first() > sentAfterAttach[index] + 1
                    || range.last() < acceptedBeforeDetach[index]) {
                load.getContext()
                        .gate()
                        .addViolation("live group saw %s of device %d; expected first in %d..%d and last >= %d"
                                .formatted(
                                        range,
                                        device,
                                        acceptedBeforeAttach[index] + 1,
                                        sentAfterAttach[index] + 1,
                                        acceptedBeforeDetach[index]));
            }
        }
        attachCount += mailboxIndexes.size();
    }
}
