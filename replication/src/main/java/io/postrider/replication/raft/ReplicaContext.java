package io.postrider.replication.raft;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.replication.api.HostEnvironment;
import io.postrider.replication.api.ReplicationSettings;
import io.postrider.replication.store.Incarnations;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.SegmentStore;
import io.postrider.replication.store.ShardLog;
import io.postrider.replication.wire.Envelope;
import io.postrider.replication.wire.FrameBatcher;
import io.postrider.replication.wire.Message;
import java.util.List;

/** What the parts of one replica share. */
public record ReplicaContext(HostEnvironment environment, SegmentStore store, FrameBatcher batcher, ShardLog log) {
    public long getNodeId() {
        return environment.node().id();
    }

    public FailureDomain getFailureDomain() {
        return environment.failureDomain().resolveForShard(log.getShardId());
    }

    public EventLoop getLoop() {
        return environment.loop();
    }

    public ReplicationSettings getSettings() {
        return environment.settings();
    }

    public Peer getPeer(NodeInfo node) {
        return environment.network().getPeer(node, log.getShardId());
    }

    /**
     * Returns the number of silent ticks above which a peer is suspected. Silence is counted in ticks, not in time, so
     * that a pause of this process does not count against the peer.
     */
    public int getTimeoutTicks(int roundTripMs) {
        return (getSettings().electionTimeoutMs() + 2 * roundTripMs)
                / getSettings().heartbeatMs();
    }

    public void send(Peer peer, Message message) {
        send(peer, message, List.of());
    }

    public void send(Peer peer, Message message, List<LogRecord> entries) {
        Incarnations incarnations =
                message instanceof Message.StateQuery ? log.getIncarnations() : log.getMemberIncarnations();
        batcher.send(
                peer,
                new Envelope(
                        log.getShardId(),
                        Memberships.getEpoch(log.getCommittedMembership()),
                        incarnations,
                        message,
                        entries));
    }
}
