package io.postrider.core.log;

import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.log.ReplicatedLog;
import io.postrider.protocol.log.StateMachine;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Principal;
import java.util.List;
import java.util.function.Consumer;

/** One replica of the catalog, a directory shard or a data shard. */
public interface ShardService extends StateMachine {
    int HANDOVER_MS = 500;

    /** The time after which a leader that has not transferred its leadership ends the handover. */
    int HANDOVER_TIMEOUT_MS = 1500;

    /** Called once, before any other method. */
    void start(ReplicatedLog log);

    /**
     * Handles a request on the leader, after checking that {@code principal} may make it. When leadership is lost, the host
     * answers all open requests with {@code NotLeader} and ignores later calls of their responders.
     */
    void onRequest(Request request, Principal principal, Consumer<Response> responder);

    /** Looks up {@code names} in the applied state of any replica. Only the directory has some. */
    default Response readHints(List<String> names) {
        return Response.DONE;
    }

    /** Warms a follower that is about to become the leader, and then runs {@code onReady}. */
    default void prepareLeadership(Runnable onReady) {
        onReady.run();
    }

    /** Tells the leader that it will transfer its leadership in {@link #HANDOVER_MS}. */
    default void prepareHandover() {}

    /** Lets a follower that has only seen old entries learn the time before it takes over. Called on the leader. */
    default void logClock() {}

    /** Returns the number of mailboxes that the leader serves. */
    default int getMailboxCount() {
        return 0;
    }

    /** Returns whether this replica has led enough traffic for its code to be compiled. */
    default boolean isWarm() {
        return false;
    }

    /** Returns the duration of work on this machine as far as the leader has measured it, which is 100 on a typical one. */
    default int getSlowdownPercent() {
        return 100;
    }

    /** Returns whether the leader's mailboxes have traffic. */
    default boolean isActive() {
        return false;
    }

    /** Lets the leader move mailboxes within its site because of {@code load}. Called about once per second, with the machine's load in the last one. */
    default void balanceLoad(ShardLoad load, int latestPercent) {}

    /** Describes what a forced recovery has left to the operator. */
    default List<String> listProblems() {
        return List.of();
    }

    static String describeSuspension(int shardId) {
        return "shard " + shardId
                + " is suspended after a forced recovery: repeat 'postrider recover --accept-data-loss' if that has ended";
    }

    /** Releases all resources. The replica is not the leader. */
    void close();
}
