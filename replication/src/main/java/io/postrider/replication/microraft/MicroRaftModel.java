package io.postrider.replication.microraft;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import io.postrider.protocol.cluster.Membership;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Slice;
import io.postrider.replication.raft.Memberships;
import io.postrider.replication.store.EntryIndex;
import io.postrider.replication.store.LogPosition;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.RecordType;
import io.postrider.replication.store.ShardLog;
import io.postrider.replication.wire.Message;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Converts stored state and received messages to MicroRaft's types. */
final class MicroRaftModel {
    static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    private MicroRaftModel() {}

    record Endpoint(long nodeId) implements RaftEndpoint {
        @Override
        public Object getId() {
            return nodeId;
        }
    }

    /** MicroRaft keeps every operation in the heap, so the payload is cleared once the store has it. */
    static class Command {
        final RecordType type;
        Slice payload;

        Command(RecordType type, Slice payload) {
            this.type = type;
            this.payload = payload;
        }
    }

    private static final class MembershipCommand extends Command implements UpdateRaftGroupMembersOp {
        private static final long serialVersionUID = 1;
        private final transient Membership membership;

        MembershipCommand(Membership membership) {
            super(RecordType.MEMBERSHIP, EntryIndex.MEMBERSHIP_CODEC.encode(membership));
            this.membership = membership;
        }

        @Override
        public Collection<RaftEndpoint> getMembers() {
            return toEndpoints(Memberships.listMembers(membership));
        }

        @Override
        public Collection<RaftEndpoint> getVotingMembers() {
            return toEndpoints(membership.voters());
        }

        // MicroRaft uses these two only to detect its own removal, which the host handles.
        @Override
        public RaftEndpoint getEndpoint() {
            return new Endpoint(0);
        }

        @Override
        public MembershipChangeMode getMode() {
            return MembershipChangeMode.ADD_LEARNER;
        }
    }

    /** Memberships up to {@code baseVersion} are part of the state that the node started with. */
    static Command createCommand(RecordType type, Slice payload, long baseVersion) {
        Membership membership = type == RecordType.MEMBERSHIP ? EntryIndex.MEMBERSHIP_CODEC.decode(payload) : null;
        return membership != null && membership.version() > baseVersion
                ? new MembershipCommand(membership)
                : new Command(type, payload);
    }

    static RestoredRaftState restoreState(ShardLog log, long nodeId) {
        Membership base = log.getCommittedMembership();
        LogPosition start = log.getSnapshotPosition();
        RaftGroupMembersView members = FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(0)
                .setMembers(toEndpoints(Memberships.listMembers(base)))
                .setVotingMembers(toEndpoints(base.voters()))
                .build();
        SnapshotEntry snapshot = start.index() == 0
                ? null
                : FACTORY.createSnapshotEntryBuilder()
                        .setIndex(start.index())
                        .setTerm((int) start.term())
                        .setSnapshotChunks(List.of())
                        .setGroupMembersView(members)
                        .build();
        List<LogEntry> entries = new ArrayList<>();
        long version = base.version();
        for (long index = start.index() + 1; index <= log.getIndex().getLastIndex(); index++) {
            Membership membership = log.getIndex().findMembershipAt(index);
            Command command = new Command(RecordType.DATA, Slice.EMPTY);
            if (membership != null && membership.version() > version) {
                version = membership.version();
                command = new MembershipCommand(membership);
            }
            entries.add(createEntry(index, log.getIndex().getPosition(index).term(), command));
        }
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new Endpoint(nodeId))
                        .setVoting(Memberships.isVoter(base, nodeId))
                        .build(),
                members,
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm((int) log.getTerm())
                        .setVotedFor(log.getVotedFor() == 0 ? null : new Endpoint(log.getVotedFor()))
                        .build(),
                snapshot,
                entries);
    }

    static long packSequences(long querySequence, long flowControlSequence) {
        return (querySequence << 32) | flowControlSequence;
    }

    static RaftMessage convertMessage(
            Endpoint sender, Message.RaftMessage message, List<LogRecord> entries, long baseVersion) {
        int term = (int) message.term();
        return switch (message) {
            case Message.Append append ->
                FACTORY.createAppendEntriesRequestBuilder()
                        .setGroupId(0)
                        .setSender(sender)
                        .setTerm(term)
                        .setPreviousLogIndex(append.previous().index())
                        .setPreviousLogTerm((int) append.previous().term())
                        .setCommitIndex(append.commitIndex())
                        .setQuerySequenceNumber(append.sequence() >>> 32)
                        .setFlowControlSequenceNumber(append.sequence() & 0xffffffffL)
                        .setLogEntries(entries.stream()
                                .map(entry -> createEntry(
                                        entry.index(),
                                        entry.term(),
                                        createCommand(entry.type(), entry.payload(), baseVersion)))
                                .toList())
                        .build();
            case Message.AppendResponse response -> convertAppendResponse(sender, response);
            case Message.VoteRequest request -> convertVoteRequest(sender, request);
            case Message.VoteResponse response
            when response.isPreVote() ->
                FACTORY.createPreVoteResponseBuilder()
                        .setGroupId(0)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(response.isGranted())
                        .build();
            case Message.VoteResponse response ->
                FACTORY.createVoteResponseBuilder()
                        .setGroupId(0)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(response.isGranted())
                        .build();
            case Message.TimeoutNow timeout ->
                FACTORY.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(0)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm((int) timeout.last().term())
                        .setLastLogIndex(timeout.last().index())
                        .build();
        };
    }

    private static RaftMessage convertAppendResponse(Endpoint sender, Message.AppendResponse response) {
        return response.isAccepted()
                ? FACTORY.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(0)
                        .setSender(sender)
                        .setTerm((int) response.term())
                        .setLastLogIndex(response.index())
                        .setQuerySequenceNumber(response.sequence() >>> 32)
                        .setFlowControlSequenceNumber(response.sequence() & 0xffffffffL)
                        .build()
                : FACTORY.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(0)
                        .setSender(sender)
                        .setTerm((int) response.term())
                        .setExpectedNextIndex(response.index() + 2)
                        .setQuerySequenceNumber(response.sequence() >>> 32)
                        .setFlowControlSequenceNumber(response.sequence() & 0xffffffffL)
                        .build();
    }

    private static RaftMessage convertVoteRequest(Endpoint sender, Message.VoteRequest request) {
        return request.isPreVote()
                ? FACTORY.createPreVoteRequestBuilder()
                        .setGroupId(0)
                        .setSender(sender)
                        .setTerm((int) request.term())
                        .setLastLogTerm((int) request.last().term())
                        .setLastLogIndex(request.last().index())
                        .build()
                : FACTORY.createVoteRequestBuilder()
                        .setGroupId(0)
                        .setSender(sender)
                        .setTerm((int) request.term())
                        .setLastLogTerm((int) request.last().term())
                        .setLastLogIndex(request.last().index())
                        .setSticky(request.nonce() != 0)
                        .build();
    }

    private static LogEntry createEntry(long index, long term, Command command) {
        return FACTORY.createLogEntryBuilder()
                .setIndex(index)
                .setTerm((int) term)
                .setOperation(command)
                .build();
    }

    private static List<RaftEndpoint> toEndpoints(List<NodeInfo> nodes) {
        return nodes.stream().<RaftEndpoint>map(node -> new Endpoint(node.id())).toList();
    }
}
