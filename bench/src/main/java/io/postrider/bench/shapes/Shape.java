package io.postrider.bench.shapes;

import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.load.RunClock;
import java.util.List;
import java.util.Map;

/** A workload and the machines that it runs on. docs/benchmarks.md defines each dimension. */
public record Shape(
        long seed,
        int machines,
        int coresPerMachine,
        int nodesPerMachine,
        int mailboxes,
        int hottestPercent,
        int sendersPerMailbox,
        int groups,
        int sources,
        Container container,
        int entries,
        int nesting,
        Payload.Kind bodyKind,
        int bodyBytes,
        int effectInterval,
        Timers timers,
        int timerMs,
        int chainLength,
        int fanIn,
        int burstFactor,
        int movedPercent,
        int reconnectedPercent,
        CampaignPlan.Attachment attachment) {
    /** The time between two bulk moves, and between two waves of new channels. */
    static final long EVENT_PERIOD_MICROS = 10 * RunClock.SECOND;

    // These bounds on products of dimensions keep a drawn shape within the memory of one-core machines.
    private static final int MAX_CHANNEL_COUNT = 50_000;
    private static final int MAX_ENTRY_COUNT = 500_000;
    /** Large bodies have low rates, at which rare outputs would give too few samples. */
    private static final int MAX_BYTES_PER_OUTPUT = 100_000;

    /** The JavaScript type that holds a briefcase's entries. */
    public enum Container {
        OBJECT,
        ARRAY,
        MAP
    }

    public enum Timers {
        NONE,
        WATCHDOG,
        REPEATING,
        DEADLINES
    }

    /**
     * Draws the shape of {@code seed}. {@code overrides} replace the values of the dimensions that they name.
     *
     * @throws IllegalArgumentException for an unknown name or a value outside its dimension's range
     */
    public static Shape drawShape(long seed, Map<String, String> overrides) {
        DimensionSampler sampler = new DimensionSampler(seed, overrides);
        int mailboxes = sampler.drawSize("mailboxes", 10, 20_000);
        int groups = sampler.drawSize("groups", 1, 6);
        int bodyBytes = sampler.drawSize("bodyBytes", 8, 16_384);
        Shape shape = new Shape(
                seed,
                sampler.drawValue("machines", List.of(3, 4, 5)),
                sampler.drawValue("coresPerMachine", List.of(1, 2, 4)),
                sampler.drawSize("nodesPerMachine", 1, 3),
                mailboxes,
                sampler.drawSize("hottestPercent", 1, 50),
                sampler.drawSize("sendersPerMailbox", 1, 200, MAX_CHANNEL_COUNT / mailboxes),
                groups,
                sampler.drawSize("sources", 1, 200, mailboxes * groups),
                sampler.drawValue("container", List.of(Container.values())),
                sampler.drawSize("entries", 1, 20_000, MAX_ENTRY_COUNT / mailboxes / groups),
                sampler.drawSize("nesting", 0, 8),
                sampler.drawValue("bodyKind", List.of(Payload.Kind.values())),
                bodyBytes,
                sampler.drawSize("effectInterval", 1, 100, MAX_BYTES_PER_OUTPUT / bodyBytes),
                sampler.drawValue("timers", List.of(Timers.values())),
                sampler.drawSize("timerMs", 200, 3000),
                sampler.drawSize("chainLength", 0, 4),
                sampler.drawSize("fanIn", 1, 100),
                sampler.drawSize("burstFactor", 1, 6),
                sampler.drawSize("movedPercent", 0, 25),
                sampler.drawSize("reconnectedPercent", 0, 25),
                sampler.drawValue("attachment", List.of(CampaignPlan.Attachment.values())));
        sampler.requireOverridesUsed();
        return shape;
    }

    /** Devices send to stage 0. */
    int countMailboxes(int stage) {
        return stage == 0 ? mailboxes : Math.ceilDiv(countMailboxes(stage - 1), fanIn);
    }

    /** Only the mailboxes of stage 0 have large briefcases. */
    int countEntries(int stage) {
        return stage == 0 ? entries : 1;
    }
}
