package io.postrider.routing;

import io.postrider.protocol.cluster.ShardLoad;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a shard leader needs from the rest of the cluster. Clients use the same implementation.
 *
 * <p>Each call is retried through failovers and moves, without a deadline, until it is answered or cancelled. Callbacks
 * run later on the caller's event loop, never inside the call.
 */
public interface ClusterAccess {
    /** Calls the leader of {@code shardId}. The response is never {@code NotLeader}. */
    Cancellable callShard(int shardId, Request request, Consumer<Response> callback);

    /** Asks {@code client} through the shard that it polls, or through the nodes of its site. */
    Cancellable queryClient(ClientId client, DataRequest.QueryClient request, Consumer<Response> callback);

    /** Runs {@code onAbsent} if the catalog has no shard {@code shardId}, so that a call to it would never end. */
    Cancellable checkShardAbsence(int shardId, Runnable onAbsent);

    /** Returns whether the location of {@code mailbox} is cached and the leader there has responded recently. */
    boolean isConnectedTo(String mailbox);

    @Nullable
    MailboxLocation getCachedLocation(String mailbox);

    /**
     * Caches a {@code location} that another node has used. If it is in another region, starts the connection, and returns whether
     * calls can leave before that is established.
     */
    boolean prepareRoute(String mailbox, MailboxLocation location);

    /**
     * Runs {@code operation} wherever {@code mailbox} is, batched with other operations.
     *
     * @param mailboxId the required id, or 0 for whichever mailbox has the name; a mismatch is {@code MAILBOX_NOT_FOUND}
     */
    Cancellable execute(
            String mailbox, long mailboxId, RequestId requestId, Operation operation, OperationCallback callback);

    /** Chooses a shard for {@code target} and runs a {@code Move} operation. */
    Cancellable moveMailbox(
            String mailbox, long mailboxId, Target target, RequestId requestId, OperationCallback callback);

    /** Asks the leaders in the pack of {@code shardId} and a few others of {@code site} for their loads. It may never call back. */
    Cancellable probeSite(String site, int shardId, Consumer<SiteLoads> callback);

    /** Resolves {@code target} for {@code count} new mailboxes. Each call of the supplier assigns one of them to a shard. */
    Cancellable chooseShards(Target target, int count, Consumer<IntSupplier> onResolved, Consumer<Failure> onFailed);

    /** Chooses a shard for the target and creates the mailbox. Reports null on success. See {@code NewMailbox} for {@code doubtMs}. */
    Cancellable createMailbox(
            MailboxSpec spec, RequestId requestId, long doubtMs, Consumer<@Nullable Failure> callback);

    /** Continues a channel that is already open. The first message passed to it gets {@code nextSequence}. */
    OutboundChannel resumeChannel(
            String mailbox, long mailboxId, int channelId, long nextSequence, ChannelListener listener);

    /**
     * The loads of a site's shards.
     *
     * @param isHomeSite whether the probing shard belongs to the site, and has not merely failed over to it
     * @param pack the part of {@code all} with the probing shard. It is empty for the shard of a drained node.
     */
    record SiteLoads(boolean isHomeSite, List<ShardLoad> pack, List<ShardLoad> all) {}

    /** Receives a final result, which is never {@code Pending} or {@code NotHere}. */
    interface OperationCallback {
        /** {@code mailboxId} is the mailbox that answered, or 0 if none was found. */
        void onResult(long mailboxId, OperationResult result);

        /** The mailbox answered {@code Pending}; {@code advanced} tells whether its progress value changed. */
        default void onPending(boolean advanced) {}

        /** The leader has issued a ticket, with which {@code transmission} sends the change. It precedes all calls that start later. */
        default void onTicket(Runnable transmission) {
            transmission.run();
        }
    }

    /** The sending end of a channel. The caller bounds its unacknowledged bytes. Cancelling it sends nothing. */
    interface OutboundChannel extends Cancellable {
        void send(byte[] body);
    }

    /** Observes an {@link OutboundChannel}. */
    interface ChannelListener {
        /** The mailbox has opened a new channel, whose next message follows {@code lastSequence}. */
        default void onOpened(long lastSequence) {}

        /** Returns whether the channel may continue in a mailbox that a template creates after a deletion. Its sequences then restart. */
        default boolean allowsReopening() {
            return false;
        }

        /** The mailbox refused for a retryable reason, such as a full backlog. The channel keeps retrying. */
        default void onStalled(Failure reason) {}

        /**
         * The mailbox's node has received the next message for the first time, but needs it again. That restarts a
         * caller's timeout, because the repeat takes as long on a slow link.
         */
        default void onFirstThrottling() {}

        /** Precedes each transmission of a channel that was asked to filter its messages. Returns whether it must run again. */
        default boolean onFiltering() {
            return false;
        }

        /** All messages up to {@code sequence} are saved. */
        void onAcknowledged(long sequence);

        /**
         * The channel or its mailbox no longer exists. No callback follows.
         *
         * @param inDoubt whether an unacknowledged message may have been saved by an attempt that got no answer
         */
        void onFailed(Failure failure, boolean inDoubt);

        /** Reads the objects that {@link #onAcknowledged} reaches through {@code depth} references. The result has no meaning. */
        default long prefetchState(int depth) {
            return 0;
        }
    }
}
