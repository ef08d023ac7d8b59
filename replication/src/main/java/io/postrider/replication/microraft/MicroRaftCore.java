package io.postrider.replication.microraft;

import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.task.FlushTask;
import io.postrider.protocol.cluster.Membership;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.runtime.Peer;
import io.postrider.replication.microraft.MicroRaftModel.Endpoint;
import io.postrider.replication.raft.Consensus;
import io.postrider.replication.raft.ConsensusListener;
import io.postrider.replication.raft.FollowerHealth;
import io.postrider.replication.raft.Memberships;
import io.postrider.replication.raft.ReplicaContext;
import io.postrider.replication.store.LogRecord;
import io.postrider.replication.store.RecordType;
import io.postrider.replication.store.ShardLog;
import io.postrider.replication.wire.Message;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Consensus by MicroRaft 0.9, with the corrections that journal/raft-library.md lists. */
@SuppressWarnings("FutureReturnValueIgnored") // Outcomes are read from the node's state after each task.
public final class MicroRaftCore implements Consensus, RaftNodeExecutor {
    /** {@code -Dpostrider.raft=microraft} selects this core while the two are compared. */
    public static final boolean IS_SELECTED =
            System.getProperty("postrider.raft", "pipelined").equals("microraft");

    private static final int MAX_PENDING_ENTRY_COUNT = 8192;

    private final ReplicaContext context;
    private final ConsensusListener listener;
    private final ShardLog log;
    private final MicroRaftTransport transport;
    private final RaftNodeImpl node;
    private final long baseVersion;
    private List<FollowerHealth> followers = List.of();
    private @Nullable Membership followerMembership;
    private long clockOffsetMs = 1_000_000;
    private long replicatedIndex;
    private int leaderTerm;
    private boolean isStarted;
    private boolean isClosed;

    public MicroRaftCore(ReplicaContext context, ConsensusListener listener) {
        this.context = context;
        this.listener = listener;
        log = context.log();
        baseVersion = log.getCommittedMembership().version();
        transport = new MicroRaftTransport(context, listener, this);
        MicroRaftStorage storage = new MicroRaftStorage(log);
        long entryCount =
                log.getIndex().getLastIndex() - log.getSnapshotPosition().index();
        int snapshotInterval =
                (int) Math.max(entryCount, 1000 + context.getSettings().snapshotLogBytes() / 1024);
        // MicroRaft keeps a tenth of the interval at its next snapshot, and fails if the restored log is shorter.
        while (log.getSnapshotPosition().index() % snapshotInterval > snapshotInterval * 4L / 5) {
            snapshotInterval++;
        }
        RaftConfig config = RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(context.getTimeoutTicks(0))
                .setLeaderElectionTimeoutMillis(700)
                .setMaxPendingLogEntryCount(MAX_PENDING_ENTRY_COUNT)
                .setCommitCountToTakeSnapshot(snapshotInterval)
                .setRaftNodeReportPublishPeriodSecs(100_000)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
        // MicroRaft's periods are whole seconds, so its clock runs at one second per heartbeat period.
        long startNanos = context.getLoop().getNanoTime();
        InstantSource clock = () -> Instant.ofEpochMilli(clockOffsetMs
                + (context.getLoop().getNanoTime() - startNanos)
                        / 1000
                        / context.getSettings().heartbeatMs());
        node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(log.getShardId())
                .setRestoredState(MicroRaftModel.restoreState(log, context.getNodeId()))
                .setConfig(config)
                .setExecutor(this)
                .setTransport(transport)
                .setStore(storage)
                .setStateMachine(storage)
                .setRandom(java.util.Random.from(context.getLoop().getRandom()))
                .setClock(clock.withZone(ZoneOffset.UTC))
                .build();
        boolean isFirstVoter = log.getEffectiveMembership().voters().getFirst().id() == context.getNodeId();
        schedule(() -> {}, isFirstVoter ? 0 : 1, TimeUnit.SECONDS);
    }

    @Override
    public void execute(Runnable task) {
        if (isClosed) {
            return;
        }
        if (!isStarted) {
            isStarted = true;
            node.start();
            if (log.getCommitIndex() > getCommitIndex()) {
                node.state().commitIndex(log.getCommitIndex());
                node.applyLogEntries();
            }
        }
        task.run();
        publishState();
    }

    @Override
    public void submit(Runnable task) {
        // A flush task would count entries as durable at once; onEntriesDurable does its work instead.
        if (!(task instanceof FlushTask)) {
            context.getLoop().execute(() -> execute(task));
        }
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        if (unit.toSeconds(delay) < 1000) {
            context.getLoop()
                    .schedule(
                            unit.toMillis(delay) * context.getSettings().heartbeatMs(),
                            TimeUnit.MICROSECONDS,
                            () -> execute(task));
        }
    }

    @Override
    public void onMessage(Peer sender, Message.RaftMessage message, List<LogRecord> entries) {
        execute(() -> {
            transport.recordSender(sender);
            if (filterMessage(sender.getNodeId(), message)) {
                node.handle(
                        MicroRaftModel.convertMessage(new Endpoint(sender.getNodeId()), message, entries, baseVersion));
            }
        });
    }

    @Override
    public void onTick(long tickNumber) {
        followers.forEach(FollowerHealth::onTick);
    }

    @Override
    public void onDisconnect(long nodeId) {
        if (leaderTerm == 0 && nodeId != 0 && getLeaderId() == nodeId) {
            clockOffsetMs += 1000L * context.getTimeoutTicks(0);
            node.leader(null);
            schedule(
                    () -> {
                        if (node.state().role() == RaftRole.FOLLOWER
                                && node.state().preCandidateState() == null) {
                            node.runPreVote();
                        }
                    },
                    context.getLoop().getRandom().nextInt(30, 200),
                    TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void onEntriesDurable() {
        execute(() -> {
            LeaderState leader = node.state().leaderState();
            if (leader != null && log.getDurableIndex() > leader.flushedLogIndex()) {
                leader.flushedLogIndex(log.getDurableIndex());
                node.tryAdvanceCommitIndex();
            }
        });
    }

    @Override
    public long getLeaderId() {
        return node.getLeaderEndpoint() instanceof Endpoint endpoint ? endpoint.nodeId() : 0;
    }

    @Override
    public long getReplicatedIndex() {
        return replicatedIndex;
    }

    @Override
    public void appendEntry(RecordType type, Slice payload) {
        // Throws if MicroRaft has refused the entry.
        node.replicate(MicroRaftModel.createCommand(type, payload, baseVersion)).getNow(null);
    }

    @Override
    public void confirmLeadership(Runnable callback) {
        int term = leaderTerm;
        node.query(callback, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        context.store().runWhenDurable(() -> {
                            if (leaderTerm == term) {
                                callback.run();
                            }
                        });
                    } else {
                        schedule(
                                () -> {
                                    if (leaderTerm == term) {
                                        confirmLeadership(callback);
                                    }
                                },
                                100,
                                TimeUnit.MILLISECONDS);
                    }
                });
    }

    @Override
    public List<FollowerHealth> listFollowers() {
        return followers;
    }

    @Override
    public void close() {
        isClosed = true;
        endLeadership();
    }

    long getNextIndex(long nodeId) {
        return node.state().leaderState().getFollowerState(new Endpoint(nodeId)).nextIndex();
    }

    private long getCommitIndex() {
        return node.state().commitIndex();
    }

    /** Applies the restart rule and the corrections, and returns whether MicroRaft should see the message. */
    @SuppressWarnings("RefactorSwitch")
    private boolean filterMessage(long senderId, Message.RaftMessage message) {
        switch (message) {
            case Message.VoteRequest request -> {
                return listener.isElectable(request.last());
            }
            case Message.VoteResponse response
            when response.isPreVote() && !response.isGranted() && response.term() > log.getTerm() + 1 -> {
                node.toFollower((int) response.term());
                return false;
            }
            case Message.AppendResponse response
            when response.term() == leaderTerm -> {
                return onAppendResponse(senderId, response);
            }
            case Message.Append append -> {
                replicatedIndex = append.replicatedIndex();
                return true;
            }
            default -> {
                return !log.isRecovering();
            }
        }
    }

    /** On a rejection, moves to the follower's hint at once, even below its match index. */
    private boolean onAppendResponse(long senderId, Message.AppendResponse response) {
        for (FollowerHealth follower : followers) {
            if (follower.getNode().id() == senderId) {
                follower.onResponse(response.health(), 0);
                FollowerState state = node.state().leaderState().getFollowerState(new Endpoint(senderId));
                if (response.isAccepted()) {
                    return true;
                }
                if ((response.sequence() & 0xffffffffL) == 0) {
                    state.responseReceived(-1, node.getClock().millis());
                    if (state.isRequestBackoffSet()) {
                        return false;
                    }
                } else if (!state.responseReceived(
                        (response.sequence() & 0xffffffffL), node.getClock().millis())) {
                    return false;
                }
                state.matchIndex(Math.min(state.matchIndex(), response.index()));
                state.nextIndex(Math.min(response.index(), log.getIndex().getLastIndex()) + 1);
                node.sendAppendEntriesRequest(new Endpoint(senderId));
                return false;
            }
        }
        return false;
    }

    private void publishState() {
        LeaderState leader = node.state().leaderState();
        int term = leader == null ? 0 : node.state().term();
        if (term != leaderTerm) {
            endLeadership();
            leaderTerm = term;
            if (leader != null) {
                listener.onElected(log.getIndex().getLastIndex());
            }
        }
        long commitIndex = leader == null ? getCommitIndex() : Math.min(getCommitIndex(), findMajorityIndex(leader));
        if (commitIndex > log.getCommitIndex()) {
            listener.onCommitted(commitIndex);
        }
        if (leader != null) {
            updateFollowers(leader);
        }
    }

    /** MicroRaft commits with half of an even number of voters, which does not survive the loss of a disk. */
    private long findMajorityIndex(LeaderState leader) {
        long[] indexes = leader.matchIndices(node.state().remoteVotingMembers());
        indexes[indexes.length - 1] = Long.MAX_VALUE;
        java.util.Arrays.sort(indexes);
        long index = Math.min(log.getDurableIndex(), indexes[(indexes.length - 1) / 2]);
        return index >= log.getIndex().getLastMembershipIndex() ? index : 0;
    }

    private void updateFollowers(LeaderState leader) {
        Membership membership = log.getEffectiveMembership();
        if (membership != followerMembership) {
            followerMembership = membership;
            List<FollowerHealth> previous = followers;
            followers = Memberships.listMembers(membership).stream()
                    .filter(member -> member.id() != context.getNodeId())
                    .map(member -> previous.stream()
                            .filter(follower -> follower.getNode().id() == member.id())
                            .findFirst()
                            .orElseGet(() -> new FollowerHealth(context, member)))
                    .toList();
        }
        replicatedIndex = log.getCommitIndex();
        for (FollowerHealth follower : followers) {
            follower.setMatchIndex(
                    leader.getFollowerState(new Endpoint(follower.getNode().id()))
                            .matchIndex());
            replicatedIndex = Math.min(replicatedIndex, follower.getMatchIndex());
        }
        listener.onFollowerProgress();
    }

    private void endLeadership() {
        if (leaderTerm != 0) {
            leaderTerm = 0;
            followers = List.of();
            followerMembership = null;
            listener.onSteppedDown();
        }
    }
}
