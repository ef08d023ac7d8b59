package io.postrider.bench.remote;

import io.postrider.bench.campaign.CampaignPlan;
import io.postrider.bench.campaign.PhaseRecord;
import io.postrider.bench.campaign.Verdicts;
import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.LoadPhase;
import io.postrider.protocol.codec.Tag;
import java.util.List;

/** The data that the coordinator of a campaign and its device processes exchange through mailboxes. */
public sealed interface RunMessage {
    /** To the coordinator: a process simulates {@code sites}. */
    @Tag(1)
    record Joined(SiteRange sites) implements RunMessage {}

    /** To each process: the mailboxes of {@code plan} exist. */
    @Tag(2)
    record Parameters(CampaignPlan plan, LoadPhase phase) implements RunMessage {}

    /** To the coordinator: the channels of {@code sites} are open. */
    @Tag(3)
    record Ready(SiteRange sites) implements RunMessage {}

    /** To each process. Latencies do not depend on how well the machines' clocks agree. */
    @Tag(4)
    record StartTime(long epochMs) implements RunMessage {}

    /** To the coordinator: the measurements of {@code sites}. */
    @Tag(5)
    record Finished(SiteRange sites, PhaseRecord record, Verdicts verdicts, List<String> violations)
            implements RunMessage {}

    /** To the coordinator: the process of {@code sites} has failed. */
    @Tag(6)
    record Aborted(SiteRange sites, String reason) implements RunMessage {}
}
