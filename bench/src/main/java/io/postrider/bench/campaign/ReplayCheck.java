package io.postrider.bench.campaign;

import io.postrider.bench.load.Latencies;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.Report;
import io.postrider.bench.load.RunClock;
import io.postrider.bench.load.RunningPhase;
import io.postrider.bench.mailbox.Layout;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.ReplayOptions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Judges all rigs again from their histories, times that replay, and compares the latency of the load before and during it. */
public final class ReplayCheck implements LoadObserver {
    /** A shadow, because the first group already sends the outputs. */
    static final String GROUP = "replayed-verdict";

    private final Campaign campaign;
    private final Report report;
    private final Histogram latencyBefore = Latencies.createHistogram();
    private final Histogram latencyDuring = Latencies.createHistogram();
    private volatile long windowStartMicros = Long.MAX_VALUE;
    private volatile long startMicros = Long.MAX_VALUE;
    private volatile long endMicros = Long.MAX_VALUE;

    public ReplayCheck(Campaign campaign, Report report) {
        this.campaign = campaign;
        this.report = report;
    }

    /** Replays from {@code second} of the window, while mailboxes move and machines crash. */
    public void replayUnderLoad(RunningPhase running, int second) {
        windowStartMicros = running.getWindowStartMicros();
        RunClock.sleepUntil(windowStartMicros + second * RunClock.SECOND);
        replayVerdicts();
    }

    @Override
    public synchronized void onOutput(long intendedMicros, long nowMicros) {
        if (intendedMicros >= windowStartMicros && intendedMicros < endMicros) {
            (intendedMicros < startMicros ? latencyBefore : latencyDuring).recordValue(nowMicros - intendedMicros);
        }
    }

    /** Must follow the load. It checks the replayed verdicts, and then the digests of a replacement from the start. */
    public void checkResults() {
        if (startMicros == Long.MAX_VALUE) {
            replayVerdicts();
        } else {
            report.addFigure(
                            "p99BeforeReplayMs", Latencies.copyOf(latencyBefore).getPercentileMs(99))
                    .addFigure(
                            "p99DuringReplayMs", Latencies.copyOf(latencyDuring).getPercentileMs(99));
        }
        campaign.checkReplayedVerdicts(GROUP);
        String audit = campaign.getPlan().listAuditGroupNames().getFirst();
        long replaceMicros = RunClock.getMicros();
        getClient()
                .replaceGroup(selectRigs(), campaign.getPlan().defineAuditGroup(audit), ReplayOptions.FROM_START)
                .join();
        getClient().waitUntilHandled(selectRigs()).join();
        report.addFigure(
                "replacementMessagesPerSecond",
                countMessages() * RunClock.SECOND / (RunClock.getMicros() - replaceMicros));
        campaign.checkDigests(audit);
    }

    private void replayVerdicts() {
        long messageCount = countMessages();
        Progress.printLine("replaying %d messages", messageCount);
        startMicros = RunClock.getMicros();
        getClient()
                .attachGroup(
                        selectRigs(),
                        List.of(campaign.getPlan().defineVerdictGroup(GROUP)),
                        ReplayOptions.FROM_START.withShadow(true))
                .join();
        long attachMicros = RunClock.getMicros() - startMicros;
        getClient().waitUntilHandled(selectRigs()).join();
        endMicros = RunClock.getMicros();
        Progress.printLine("replayed in %.0f ms", RunClock.toMillis(endMicros - startMicros));
        report.addFigure("replayMessageCount", messageCount)
                .addFigure("replayAttachMs", RunClock.toMillis(attachMicros))
                .addFigure("replayMs", RunClock.toMillis(endMicros - startMicros))
                .addFigure("replayMessagesPerSecond", messageCount * RunClock.SECOND / (endMicros - startMicros));
    }

    private long countMessages() {
        return Arrays.stream(campaign.getLoad().listAddressedIndexes())
                .mapToLong(
                        index -> DeviceChannel.countMessages(campaign.getLoad().listChannels(index)))
                .sum();
    }

    private Selector selectRigs() {
        Layout layout = campaign.getPlan().layout();
        return Selector.of(IntStream.range(0, layout.mailboxCount())
                .mapToObj(layout::getMailbox)
                .toList());
    }

    private PostriderClient getClient() {
        return campaign.getLoad().getContext().client();
    }
}
