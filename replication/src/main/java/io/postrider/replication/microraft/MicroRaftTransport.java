package io.postrider.replication.microraft;

import io.microraft.RaftEndpoint;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.transport.Transport;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.runtime.Peer;
import io.postrider.replication.raft.ConsensusListener;
import io.postrider.replication.raft.Memberships;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.store.LogPosition;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.ShardLog;
import io.postrider.replication.wire.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends MicroRaft's messages in the module's wire format, with entry payloads from the shard's log. */
final class MicroRaftTransport implements Transport {
    private final ReplicaContext context;
    private final ConsensusListener listener;
    private final MicroRaftCore consensus;
    private final ShardLog log;
    private final Map<Long, Peer> requesters = new HashMap<>();

    MicroRaftTransport(ReplicaContext context, ConsensusListener listener, MicroRaftCore consensus) {
        this.context = context;
        this.listener = listener;
        this.consensus = consensus;
        log = context.log();
    }

    void recordSender(Peer sender) {
        requesters.put(sender.getNodeId(), sender);
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        long nodeId = (Long) target.getId();
        Message response = convertResponse(message);
        Peer requester = requesters.get(nodeId);
        if (response != null && requester != null) {
            context.store().runWhenDurable(() -> context.send(requester, response));
            return;
        }
        NodeInfo node = Memberships.findNode(Memberships.listMembers(log.getEffectiveMembership()), nodeId);
        if (node == null || log.isRecovering()) {
            return;
        }
        Peer peer = context.getPeer(node);
        LogPosition last = log.getIndex().getLastPosition();
        switch (message) {
            case AppendEntriesRequest request ->
                sendAppend(
                        peer,
                        request.getPreviousLogIndex(),
                        request.getLogEntries().size(),
                        MicroRaftModel.packSequences(
                                request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber()));
            case InstallSnapshotRequest request -> {
                // MicroRaft truncates its own copy of the log by entry count. The store may still have the entries.
                long previousIndex = consensus.getNextIndex(nodeId) - 1;
                sendAppend(
                        peer,
                        previousIndex,
                        (int) (last.index() - previousIndex),
                        request.getFlowControlSequenceNumber());
            }
            case PreVoteRequest request ->
                context.send(peer, new Message.VoteRequest(request.getTerm(), 0, true, last));
            case VoteRequest request ->
                context.store()
                        .runWhenDurable(() -> context.send(
                                peer,
                                new Message.VoteRequest(request.getTerm(), request.isSticky() ? 1 : 0, false, last)));
            default -> {}
        }
    }

    private @Nullable Message convertResponse(RaftMessage message) {
        long lastIndex = log.getIndex().getLastIndex();
        return switch (message) {
            case AppendEntriesSuccessResponse response ->
                new Message.AppendResponse(
                        response.getTerm(),
                        MicroRaftModel.packSequences(
                                response.getQuerySequenceNumber(), response.getFlowControlSequenceNumber()),
                        true,
                        response.getLastLogIndex(),
                        listener.getHealth());
            case AppendEntriesFailureResponse response ->
                new Message.AppendResponse(
                        response.getTerm(),
                        MicroRaftModel.packSequences(
                                response.getQuerySequenceNumber(), response.getFlowControlSequenceNumber()),
                        false,
                        response.getExpectedNextIndex() - 1 > lastIndex ? lastIndex : log.getCommitIndex(),
                        listener.getHealth());
            case PreVoteResponse response ->
                new Message.VoteResponse(response.getTerm(), 0, true, response.isGranted());
            case VoteResponse response -> new Message.VoteResponse(response.getTerm(), 0, false, response.isGranted());
            default -> null;
        };
    }

    private void sendAppend(Peer peer, long previousIndex, int entryCount, long sequence) {
        if (previousIndex < log.getIndex().getBaseIndex()) {
            sendAppend(peer, log.getIndex().getBaseIndex(), 0, 0);
            listener.offerSnapshot(peer);
            return;
        }
        Message append = new Message.Append(
                log.getTerm(),
                sequence,
                log.getIndex().getPosition(previousIndex),
                log.getCommitIndex(),
                consensus.getReplicatedIndex(),
                0);
        int maxBytes = context.getSettings().windowBytes();
        List<LogRecord> entries = entryCount == 0
                ? List.of()
                : log.getCache().getEntries(previousIndex + 1, previousIndex + entryCount, maxBytes);
        if (entryCount > 0 && entries.isEmpty()) {
            log.getCache()
                    .loadEntries(
                            previousIndex + 1,
                            previousIndex + entryCount,
                            maxBytes,
                            loaded -> context.send(peer, append, loaded),
                            listener::onEntriesDamaged);
        } else {
            context.send(peer, append, entries);
        }
    }
}
