package io.postrider.bench.remote;

import io.postrider.bench.device.SiteRange;
import io.postrider.bench.load.LoadObserver;
import io.postrider.bench.load.Progress;
import io.postrider.bench.load.RunClock;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Target;
import io.postrider.transport.ClusterFile;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;

/** A device process, which takes part in each campaign that a {@link Coordinator} of its fleet sets up. */
public final class Participant {
    public static final String DEFAULT_FLEET_NAME = "lab";

    private static final long RETRY_DELAY_MICROS = 5 * RunClock.SECOND;

    private final Path clusterFile;
    private final String mailbox;
    private final SiteRange sites;
    private final Target location;
    private final String machine;
    private final LoadObserver sampleObserver;

    /** {@code location} is where this process's own mailbox is created. See {@link FleetMessage.Joined} for {@code machine}. */
    public Participant(
            Path clusterFile,
            String fleetName,
            SiteRange sites,
            Target location,
            String machine,
            LoadObserver sampleObserver) {
        this.clusterFile = clusterFile;
        mailbox = RunMailbox.getProcessPrefix(fleetName) + sites;
        this.sites = sites;
        this.location = location;
        this.machine = machine;
        this.sampleObserver = sampleObserver;
    }

    /** Runs until the thread is interrupted or the credentials are refused. The cluster need not be up yet. */
    public void serveRuns() {
        ClusterFile cluster = ClusterFile.read(clusterFile);
        while (!Thread.currentThread().isInterrupted()) {
            try (PostriderClient client = PostriderClient.connect(cluster)) {
                RunMailbox inbox = new RunMailbox(client, mailbox, location);
                Progress.printLine("the devices of sites %s are waiting for a coordinator", sites);
                while (!Thread.currentThread().isInterrupted()) {
                    inbox.pollMessage().ifPresent(message -> handleMessage(client, inbox, message));
                }
            } catch (PostriderException | CompletionException failure) {
                Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                if (cause instanceof PostriderException refusal
                        && (refusal.getCode() == ErrorCode.UNAUTHORIZED
                                || refusal.getCode() == ErrorCode.INVALID_ARGUMENT)) {
                    throw refusal;
                }
                Progress.printLine("the devices are waiting for the cluster: %s", String.valueOf(cause));
                LockSupport.parkNanos(RETRY_DELAY_MICROS * 1000);
            }
        }
    }

    private void handleMessage(PostriderClient client, RunMailbox inbox, FleetMessage message) {
        switch (message) {
            case FleetMessage.Invitation(String coordinator) -> {
                Progress.printLine("joining the run of %s", coordinator);
                // This fails if the invitation is of a run that ended while this process was down.
                var _ = RunMailbox.sendMessage(client, coordinator, new FleetMessage.Joined(sites, machine));
            }
            case FleetMessage.Parameters parameters ->
                new DeviceRun(clusterFile, client, inbox, sites, parameters, sampleObserver).runCampaign();
            default -> Progress.printLine("ignoring %s outside a run", message);
        }
    }
}
