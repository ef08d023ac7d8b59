package io.postrider.bench.remote;

import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.CampaignResult;
import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.LoadInterval;
import io.postrider.bench.load.LoadPhase;
import java.util.List;

/** The data that the coordinator of a campaign and its device processes exchange through mailboxes. */
public sealed interface FleetMessage {
    /** To each process: abandon any earlier run, and report to {@code coordinatorMailbox}. */
    record Invitation(String coordinatorMailbox) implements FleetMessage {}

    /** To each process: the run has failed. */
    record Cancellation() implements FleetMessage {}

    /** To the coordinator: a process simulates {@code sites}. */
    record Joined(SiteRange sites) implements FleetMessage {}

    /** To each process: the mailboxes of {@code plan} exist. */
    record Parameters(CampaignPlan plan, LoadPhase phase) implements FleetMessage {}

    /** To the coordinator: the channels of {@code sites} are open. */
    record Ready(SiteRange sites) implements FleetMessage {}

    /** To each process. Latencies do not depend on how well the machines' clocks agree. */
    record StartTime(long epochMs) implements FleetMessage {}

    /** To the coordinator: the interval that ended {@code endSecond} seconds after the start. */
    record IntervalReport(SiteRange sites, int endSecond, LoadInterval interval) implements FleetMessage {}

    /** To the coordinator: the measurements of {@code sites}. */
    record Finished(SiteRange sites, CampaignResult result, List<String> violations) implements FleetMessage {}

    /** To the coordinator: the process of {@code sites} has failed. */
    record Aborted(SiteRange sites, String reason) implements FleetMessage {}
}
