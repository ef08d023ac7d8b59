package io.postrider.bench.remote;

import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.CampaignResult;
import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.LoadInterval;
import io.postrider.bench.load.LoadPhase;
import io.postrider.bench.load.SlowSecond;
import io.postrider.protocol.codec.Tag;
import java.util.List;

/** The data that the coordinator of a campaign and its device processes exchange through mailboxes. */
public sealed interface FleetMessage {
    /** To each process: report to {@code coordinatorMailbox}. */
    @Tag(1)
    record Invitation(String coordinatorMailbox) implements FleetMessage {}

    /** To the coordinator: a process simulates {@code sites}. {@code machine} is empty unless it runs in {@code bench machine}. */
    @Tag(3)
    record Joined(SiteRange sites, String machine) implements FleetMessage {}

    /** To each process: the mailboxes of {@code plan} exist. */
    @Tag(4)
    record Parameters(String coordinatorMailbox, CampaignPlan plan, LoadPhase phase) implements FleetMessage {}

    /** To the coordinator: the channels of {@code sites} are open. */
    @Tag(5)
    record Ready(SiteRange sites) implements FleetMessage {}

    /** To each process. Latencies do not depend on how well the machines' clocks agree. */
    @Tag(6)
    record StartTime(String coordinatorMailbox, long epochMs) implements FleetMessage {}

    /** To the coordinator: the interval that ended {@code endSecond} seconds after the start. */
    @Tag(7)
    record IntervalReport(SiteRange sites, int endSecond, LoadInterval interval) implements FleetMessage {}

    /** To the coordinator: the measurements of {@code sites}. */
    @Tag(8)
    record Finished(SiteRange sites, CampaignResult result, List<String> violations, List<SlowSecond> slowSeconds)
            implements FleetMessage {}

    /** To the coordinator: the process of {@code sites} has failed. */
    @Tag(9)
    record Aborted(SiteRange sites, String reason) implements FleetMessage {}
}
