package io.postrider.core.shard.outbox;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Route;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.routing.ClusterAccess;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** The call that opens the channel of a route. It may start before the route exists. */
final class ChannelOpening implements Cancellable {
    private final String destination;
    private final long routeId;
    private final Cancellable call;
    private ClusterAccess.@Nullable OperationCallback callback;
    private @Nullable OperationResult result;
    private long destinationId;

    ChannelOpening(Leadership leadership, Mailbox source, String destination, long routeId) {
        this.destination = destination;
        this.routeId = routeId;
        call = leadership.callMailbox(
                destination,
                0,
                RequestId.NONE,
                new Operation.OpenChannel(createIdentity(leadership, source, routeId)),
                this::onResult);
    }

    static SenderIdentity createIdentity(Leadership leadership, Mailbox source, long routeId) {
        // The key must differ from those of earlier mailboxes with this name.
        long channelKey = source.id * 0x9e3779b97f4a7c15L + routeId;
        return new SenderIdentity(
                SenderIdentity.Kind.OUTBOX,
                source.name,
                channelKey,
                leadership.context.node().site());
    }

    boolean isFor(Route route) {
        return route.id == routeId && route.destination.equals(destination);
    }

    /** Sets the receiver of the result, and calls it at once if the result has arrived. */
    void awaitResult(ClusterAccess.OperationCallback receiver) {
        callback = receiver;
        if (result != null) {
            receiver.onResult(destinationId, result);
        }
    }

    @Override
    public void cancel() {
        call.cancel();
    }

    private void onResult(long answeringId, OperationResult received) {
        destinationId = answeringId;
        result = received;
        if (callback != null) {
            callback.onResult(answeringId, received);
        }
    }
}
