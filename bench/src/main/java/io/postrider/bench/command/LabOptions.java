package io.postrider.bench.command;

import io.postrider.bench.campaign.LabSettings;
import io.postrider.bench.load.LoadPhase;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of {@code campaign} for timers, hot mailboxes and history. */
final class LabOptions {
    private static final int FULL_HOT_RATE = 50_000;
    /** The main job of 2,000,000 messages per second has three hot mailboxes. */
    private static final int RATE_PER_HOT_MAILBOX = 700_000;

    private static final int DEFAULT_RETENTION_SECONDS = 24 * 3600;

    static final int DEFAULT_WATCHDOG_SECONDS = 8;

    @Option(
            names = "--baseline",
            description =
                    "The load of release 0.4.0: no timers or hot mailboxes, random moves, and digests without the payload.")
    boolean baseline;

    @Option(
            names = "--watchdog-seconds",
            paramLabel = "N",
            converter = PositiveInteger.OrZero.class,
            description = "Silence after which a rig raises an alarm; 0 for no timers (default: 8).")
    @Nullable
    Integer watchdogSeconds;

    @Option(
            names = "--hot-mailboxes",
            paramLabel = "N",
            converter = PositiveInteger.OrZero.class,
            description = "Mailboxes that stay hot and keep hopping (default: one per 700,000 messages/s, rounded up).")
    @Nullable
    Integer hotCount;

    @Option(
            names = "--hot-rate",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description =
                    "Messages per second of each, as a part of --rate (default: 50,000, or less if they would get over half of it).")
    @Nullable
    Integer hotRate;

    @Option(
            names = "--hot-senders",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Devices that send to each (default: ${DEFAULT-VALUE}).")
    int hotSenderCount = 100;

    @Option(
            names = "--retention",
            description = "Keep the history of every rig, time reads and a replay of it, and check both.")
    boolean hasRetention;

    @Option(
            names = "--retention-seconds",
            paramLabel = "N",
            converter = PositiveInteger.class,
            description = "Let the history of --retention expire at this age, below the run's length. No replay runs.")
    @Nullable
    Integer retentionSeconds;

    @Option(
            names = "--no-hand-over",
            description = "Devices relocate without a hand-over, so one that crosses a partition raises an alarm.")
    boolean skipsHandOvers;

    @Option(
            names = "--replay-at",
            paramLabel = "SECOND",
            converter = PositiveInteger.class,
            description = "Start the replay of --retention at this second of the window (default: after the load).")
    @Nullable
    Integer replaySecond;

    LabSettings createSettings(Scenario scenario, LoadPhase phase, int maxMailboxRate) {
        scenario.checkUsage(
                replaySecond == null || (hasRetention && replaySecond < phase.measuredSeconds()),
                "--replay-at needs --retention, and must be below the " + phase.measuredSeconds()
                        + " seconds of the window");
        int runSeconds = phase.getWarmUpSeconds() + phase.measuredSeconds();
        scenario.checkUsage(
                retentionSeconds == null || (hasRetention && replaySecond == null && retentionSeconds < runSeconds),
                "--retention-seconds needs --retention, excludes --replay-at, and must be below the " + runSeconds
                        + " seconds of the run");
        if (baseline) {
            scenario.checkUsage(
                    watchdogSeconds == null && hotCount == null && hotRate == null && !hasRetention,
                    "--baseline excludes --watchdog-seconds, --hot-mailboxes, --hot-rate and --retention");
            return LabSettings.NONE;
        }
        int mailboxCount = scenario.getMailboxCount();
        int count = Objects.requireNonNullElse(
                hotCount, Math.min(mailboxCount / 2, Math.ceilDiv(phase.rate(), RATE_PER_HOT_MAILBOX)));
        int rate = Objects.requireNonNullElse(
                hotRate, Math.min(Math.min(FULL_HOT_RATE, maxMailboxRate), phase.rate() / 2 / Math.max(1, count)));
        int seconds = Objects.requireNonNullElse(watchdogSeconds, DEFAULT_WATCHDOG_SECONDS);
        scenario.checkUsage(
                count < mailboxCount,
                "--hot-mailboxes is " + count + "; it must be below the " + mailboxCount + " mailboxes");
        scenario.checkUsage(
                (long) count * rate < phase.rate(),
                "--hot-rate %d for %d mailboxes must be below --rate %d, which includes it"
                        .formatted(rate, count, phase.rate()));
        scenario.checkUsage(seconds <= 3600, "--watchdog-seconds is " + seconds + "; the limit is 3600");
        return new LabSettings(
                true,
                seconds * 1000,
                true,
                runSeconds,
                count,
                (double) rate / phase.rate(),
                hotSenderCount,
                hasRetention ? Objects.requireNonNullElse(retentionSeconds, DEFAULT_RETENTION_SECONDS) : 0,
                !skipsHandOvers);
    }
}
