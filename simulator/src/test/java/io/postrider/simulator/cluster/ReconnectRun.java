package io.postrider.simulator.cluster;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.value.Values;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.sending.SendChannel;
import io.postrider.routing.sending.SenderSession;
import io.postrider.simulator.environment.Endpoint;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Partitions every site from all others, and then heals all links at once. A site has three machines and a client, which
 * sends to a mailbox at its own site and to four at other sites. From the healing on, frames cost {@link ProcessingDelay}.
 */
final class ReconnectRun {
    private static final int REMOTE_MAILBOX_COUNT = 4;
    private static final int PARTITION_SECONDS = 25;
    private static final int RECOVERY_SECONDS = 10;

    private final ClusterFixture fixture = new ClusterFixture(1, 1, 1);
    private final SimulatedCluster cluster = fixture.cluster;
    private final Map<Host, String> sitesByHost = new HashMap<>();
    private final List<SimulatedClient> clients = new ArrayList<>();
    private final List<DeviceStream> localStreams = new ArrayList<>();
    private final List<DeviceStream> remoteStreams = new ArrayList<>();

    /**
     * What the partition and the recovery cost.
     *
     * @param electionCount the new terms of data shards since the partition began
     * @param receivedFrames per node and client, in the recovery
     */
    record Result(long catchUpMs, long electionCount, LongSummaryStatistics receivedFrames) {}

    private static final class DeviceStream implements ClusterAccess.ChannelListener {
        private final SendChannel channel;
        private long sentCount;
        private long acknowledgedCount;

        DeviceStream(SenderSession sender, String mailbox) {
            channel = sender.openChannel(mailbox, this);
        }

        void sendMessage() {
            sentCount++;
            channel.send(Values.encode("reading"));
        }

        @Override
        public void onAcknowledged(long sequence) {
            acknowledgedCount = sequence;
        }

        @Override
        public void onFailed(Failure failure, boolean inDoubt) {
            throw new AssertionError(failure);
        }
    }

    /** Takes site counts, and prints one result for each. */
    public static void main(String[] arguments) {
        for (String argument : arguments) {
            System.out.println(argument + " sites: " + new ReconnectRun().measureReconnect(Integer.parseInt(argument)));
        }
    }

    Result measureReconnect(int siteCount) {
        startSites(siteCount);
        long initialTermSum = sumDataShardTerms();
        partitionSites();
        for (int second = 0; second < PARTITION_SECONDS; second++) {
            localStreams.forEach(DeviceStream::sendMessage);
            remoteStreams.forEach(DeviceStream::sendMessage);
            fixture.runFor(1000);
        }
        waitUntilAcknowledged(localStreams);

        Map<Endpoint, Long> frameCounts = new HashMap<>();
        cluster.getNetwork().addFilter((_, destination, _, _, _) -> {
            frameCounts.merge(destination, 1L, Long::sum);
            return true;
        });
        cluster.getNetwork().addFilter(new ProcessingDelay(cluster.getScheduler()));
        cluster.getNetwork().healPartitions();
        // TCP ends a connection that has been silent for seconds, and a simulated partition does not.
        clients.forEach(client -> client.endpoint().closeConnections());
        long catchUpMs = fixture.measureSimulatedMs(() -> waitUntilAcknowledged(remoteStreams));
        fixture.runFor(Math.max(0, RECOVERY_SECONDS * 1000 - catchUpMs));
        LongSummaryStatistics receivedFrames =
                frameCounts.values().stream().mapToLong(Long::longValue).summaryStatistics();
        fixture.waitUntilSettled();
        return new Result(catchUpMs, sumDataShardTerms() - initialTermSum, receivedFrames);
    }

    private void startSites(int siteCount) {
        List<String> sites =
                IntStream.range(0, siteCount).mapToObj(index -> "site-" + index).toList();
        for (String site : sites) {
            fixture.addSite(site, 3).forEach(machine -> sitesByHost.put(machine.getHost(), site));
        }
        fixture.setSeeds(cluster.getMachines().subList(0, 3));
        cluster.startMachines();
        fixture.waitUntilSettled();
        fixture.await(fixture.getOperator()
                .createMailboxes(sites.stream()
                        .map(site -> new MailboxSpec(site, Target.ofSite(site), List.of(), null))
                        .toList()));
        for (int index = 0; index < siteCount; index++) {
            SimulatedClient client = cluster.addClient(Role.DEVICE);
            clients.add(client);
            sitesByHost.put(client.host(), sites.get(index));
            SenderSession sender = SenderSession.createUnnamed(client.router().getSendContext(), sites.get(index));
            localStreams.add(new DeviceStream(sender, sites.get(index)));
            for (int distance = 1; distance <= REMOTE_MAILBOX_COUNT; distance++) {
                remoteStreams.add(new DeviceStream(sender, sites.get((index + distance) % siteCount)));
            }
        }
        for (List<DeviceStream> streams : List.of(localStreams, remoteStreams)) {
            streams.forEach(DeviceStream::sendMessage);
            waitUntilAcknowledged(streams);
        }
    }

    private void partitionSites() {
        sitesByHost.forEach((source, sourceSite) -> sitesByHost.forEach((destination, destinationSite) -> {
            if (!sourceSite.equals(destinationSite)) {
                source.blockFramesTo(destination);
            }
        }));
    }

    private void waitUntilAcknowledged(List<DeviceStream> streams) {
        cluster.waitUntilNoProblem(
                () -> streams.stream().allMatch(stream -> stream.acknowledgedCount == stream.sentCount)
                        ? null
                        : Map.entry(Property.LIVENESS, "a stream has unacknowledged messages"));
    }

    private long sumDataShardTerms() {
        return cluster.groupReplicasByShard().entrySet().stream()
                .filter(shard -> ShardIds.isDataShard(shard.getKey()))
                .mapToLong(shard ->
                        shard.getValue().getFirst().getReplica().getStatus().term())
                .sum();
    }
}
