package io.postrider.routing;

import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.CoalescedTask;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Peer;
import io.postrider.protocol.topology.TopologySource;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The open calls to one shard.
 *
 * <p>Calls are sent again, in their original order, when the leader changes or its connection closes. A frame that was
 * lost without either sign is sent again after a timeout that grows with its size, and only to a responsive leader.
 */
final class ShardRoute implements LeaderTracker.Listener {
    private static final int MIN_SILENCE_TIMEOUT_MS = 100;
    private static final int MAX_SILENCE_TIMEOUT_MS = 250;
    private static final int MAX_TRANSMISSION_MS = 4000;
    private static final int RETRANSMIT_TIMEOUT_MS = 1500;
    private static final int RETRANSMIT_BYTES_PER_MS = 64;
    private static final int MAX_RETRANSMIT_TIMEOUT_MS = 15_000;

    private final int shardId;
    private final EventLoop loop;
    private final RpcCaller caller;
    private final LeaderTracker tracker;
    private final IntConsumer outageListener;
    private final LinkedHashSet<Call> calls = new LinkedHashSet<>();
    private final LinkedHashSet<Call> unsentCalls = new LinkedHashSet<>();
    private final CoalescedTask check;
    private final CoalescedTask delayedTransmission;
    private @Nullable Peer leaderPeer;

    /** Twice a decaying maximum of the response time, so that a slow shard or a long poll causes few pings. */
    private long silenceTimeoutMs = MAX_SILENCE_TIMEOUT_MS;

    ShardRoute(
            int shardId,
            EventLoop loop,
            RpcCaller caller,
            TopologySource topology,
            HandshakeRelays relays,
            IntConsumer outageListener) {
        this.shardId = shardId;
        this.loop = loop;
        this.caller = caller;
        this.outageListener = outageListener;
        tracker = new LeaderTracker(shardId, loop, caller, topology, relays, this);
        check = new CoalescedTask(this::scheduleCheck, this::checkCalls);
        delayedTransmission = CoalescedTask.createDelayed(loop, 2, this::transmitUnsentCalls);
    }

    LeaderTracker getTracker() {
        return tracker;
    }

    ShardCall callLeader(Request request, Consumer<Response> callback) {
        if (calls.isEmpty()) {
            tracker.relayDuringHandshake();
        }
        tracker.checkHandshake();
        Call call = new Call(request, callback);
        calls.add(call);
        unsentCalls.add(call);
        transmitUnsentCalls();
        check.request();
        if (call.longHoldMs > 0 && request instanceof DataRequest.Fetch) {
            tracker.watchLeader();
        }
        return call;
    }

    boolean isConnected() {
        return isConfirmed() || tracker.hasPathToRemoteLeader();
    }

    private boolean isConfirmed() {
        return tracker.getConfirmedLeader(MAX_RETRANSMIT_TIMEOUT_MS) != null;
    }

    void connectToLeader() {
        if (calls.isEmpty() && !isConfirmed()) {
            ShardCall ping = callLeader(new ClusterRequest.Ping(), _ -> {});
            loop.schedule(RETRANSMIT_TIMEOUT_MS, TimeUnit.MILLISECONDS, ping::cancel);
        }
    }

    void onDisconnect(Peer peer) {
        tracker.recordDisconnect(peer);
        if (leaderPeer == null || RelayPeer.getFirstHop(leaderPeer) != peer) {
            return;
        }
        if (calls.isEmpty()) {
            tracker.clearConfirmation();
        } else {
            calls.forEach(call -> call.receiver = null);
            tracker.clearLeader();
            tracker.startSearch();
        }
    }

    @Override
    public void onLeaderFound() {
        Peer peer = Objects.requireNonNull(tracker.getLeaderPeer());
        if (peer.equals(leaderPeer)) {
            updateSilenceTimeout(silenceTimeoutMs);
        }
        leaderPeer = peer;
        unsentCalls.clear();
        for (Call call : calls) {
            if (!peer.equals(call.receiver)) {
                call.receiver = null;
                unsentCalls.add(call);
            }
        }
        retransmitLostCalls();
        transmitUnsentCalls();
    }

    @Override
    public void onLeaderReplaced() {
        if (!calls.isEmpty()) {
            tracker.startSearch();
        }
    }

    @Override
    public long estimateTransmissionMs() {
        // The oldest call may be a long poll.
        int frameBytes = calls.stream()
                .mapToInt(call -> call.exchange.getFrameBytes())
                .max()
                .orElse(0);
        return Math.min(MAX_TRANSMISSION_MS, frameBytes / RETRANSMIT_BYTES_PER_MS);
    }

    @Override
    public boolean hasOpenPoll() {
        return calls.stream().anyMatch(call -> call.isPoll);
    }

    @Override
    public void onOutage() {
        outageListener.accept(shardId);
    }

    private void transmitUnsentCalls() {
        if (unsentCalls.isEmpty()) {
            return;
        }
        if (!tracker.hasLeader()) {
            tracker.startSearch();
            return;
        }
        if (leaderPeer == null) {
            leaderPeer = Objects.requireNonNull(tracker.getLeaderPeer());
        }
        while (!unsentCalls.isEmpty() && leaderPeer.isWritable()) {
            unsentCalls.removeFirst().transmitTo(leaderPeer);
        }
        if (!unsentCalls.isEmpty()) {
            delayedTransmission.request();
        }
    }

    private void updateSilenceTimeout(long responseTimeMs) {
        silenceTimeoutMs = Math.clamp(
                Math.max(2 * responseTimeMs, silenceTimeoutMs * 3 / 4), MIN_SILENCE_TIMEOUT_MS, MAX_SILENCE_TIMEOUT_MS);
    }

    /** Returns for how long a call has been open, beyond its long hold, without any response from the leader. */
    private long getSilenceMs() {
        long waitMs = 0;
        for (Call call : calls) {
            waitMs = Math.max(waitMs, call.getAgeMs() - call.longHoldMs);
            if (call.longHoldMs == 0) {
                break;
            }
        }
        return Math.min(tracker.getSilenceMs(), waitMs);
    }

    private void scheduleCheck(Runnable task) {
        long remainingMs = silenceTimeoutMs - getSilenceMs();
        loop.schedule(remainingMs > 0 ? remainingMs : silenceTimeoutMs, TimeUnit.MILLISECONDS, task);
    }

    private void checkCalls() {
        if (calls.isEmpty()) {
            return;
        }
        check.request();
        if (getSilenceMs() >= silenceTimeoutMs) {
            tracker.startSearch();
        } else if (tracker.getConfirmedLeader(silenceTimeoutMs) != null) {
            retransmitLostCalls();
        }
    }

    private void retransmitLostCalls() {
        long nowNs = loop.getNanoTime();
        for (Call call : calls) {
            if (call.receiver != null
                    && nowNs - call.retransmitAtNs >= 0
                    && call.receiver.isWritable()
                    && !call.receiver.hasSlowTransfer()) {
                call.timeoutCount++;
                call.transmitTo(call.receiver);
            }
        }
    }

    private final class Call implements ShardCall {
        private final long startedAtNs = loop.getNanoTime();
        private final boolean isPoll;
        private final RpcCaller.Exchange exchange;
        private final Consumer<Response> callback;

        /** The peer that is expected to respond, or null while the request must be sent. */
        private @Nullable Peer receiver;

        private long retransmitAtNs;
        private int transmitCount;
        private int timeoutCount;
        private int longHoldMs;
        private boolean hasPartialResponse;

        Call(Request request, Consumer<Response> callback) {
            this.callback = callback;
            isPoll = request instanceof DataRequest.PollQueries;
            longHoldMs = switch (request) {
                case DataRequest.Fetch fetch when fetch.holdMs() > DataRequest.Fetch.HOLD_MS -> fetch.holdMs();
                case DataRequest.PollLeases poll
                when poll.kind() == DataRequest.PollLeases.Kind.FETCH -> DataRequest.PollLeases.HOLD_MS;
                // A gateway's poll times out soon after its hold, so an unconfirmed leader must be checked earlier.
                case DataRequest.PollQueries _
                when tracker.getConfirmedLeader(MAX_SILENCE_TIMEOUT_MS) != null -> DataRequest.PollQueries.HOLD_MS;
                default -> 0;
            };

            exchange = caller.openExchange(shardId, request, this::onResponse);
        }

        long getAgeMs() {
            return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startedAtNs);
        }

        void transmitTo(Peer peer) {
            restartTimeout();
            receiver = peer;
            transmitCount++;
            if (hasPartialResponse) {
                loop.execute(this::interruptStream);
            } else {
                exchange.sendTo(peer);
            }
        }

        /** A copy of the request would repeat the stream from its start, so the caller must send a new one. */
        private void interruptStream() {
            if (calls.contains(this)) {
                cancel();
                callback.accept(Response.DONE);
            }
        }

        private void restartTimeout() {
            long timeoutMs =
                    (RETRANSMIT_TIMEOUT_MS + exchange.getFrameBytes() / RETRANSMIT_BYTES_PER_MS) * (timeoutCount + 1L)
                            + longHoldMs;
            retransmitAtNs =
                    loop.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(Math.min(timeoutMs, MAX_RETRANSMIT_TIMEOUT_MS));
        }

        private void onResponse(Response response, long nodeId) {
            boolean isFromReceiver = receiver != null && receiver.getNodeId() == nodeId;

            if (response instanceof Response.Successor(long successorId)) {
                tracker.expectSuccessor(successorId);
            } else if (DataResponse.Page.isPartialPage(response)) {
                hasPartialResponse = true;
                longHoldMs = 0;
                restartTimeout();
                tracker.recordResponse(nodeId);
                callback.accept(response);
            } else if (!(response instanceof Response.NotLeader notLeader)) {
                long responseTimeMs = getAgeMs();
                updateSilenceTimeout(responseTimeMs);
                tracker.recordResponseTime(responseTimeMs);
                tracker.recordResponse(nodeId);
                cancel();
                callback.accept(response);
            } else if (isFromReceiver) {
                receiver = null;
                tracker.recordNotLeader(nodeId, notLeader);
                tracker.startSearch();
            }
        }

        @Override
        public boolean isRetransmitted() {
            return transmitCount > 1;
        }

        @Override
        public void cancel() {
            exchange.close();

            unsentCalls.remove(this);
            if (calls.remove(this) && calls.isEmpty()) {
                tracker.stopSearch();
            }
        }
    }
}
