package io.postrider.core.shard.outbox;

import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.BackgroundWindow;
import io.postrider.protocol.runtime.Cancellable;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Opens the channels of a shard's routes as background work. Each destination has a window, so a flood of new senders waits in their
 * outboxes instead of the destination's queues, and a silent destination delays no other. See journal/design/fair-queue.md.
 */
final class ChannelOpener {
    private final Leadership leadership;
    private final Map<String, Destination> destinationsByName = new HashMap<>();

    interface Callback {
        void onResult(long destinationId, OperationResult result);
    }

    ChannelOpener(Leadership leadership) {
        this.leadership = leadership;
    }

    Cancellable openChannel(String destinationName, Operation.OpenChannel operation, Callback callback) {
        Destination destination = destinationsByName.computeIfAbsent(destinationName, Destination::new);
        Opening opening = new Opening(destination, operation, callback);
        destination.waitingOpenings.add(opening);
        destination.startOpenings();
        return opening;
    }

    private final class Destination {
        final String name;
        final SequencedSet<Opening> waitingOpenings = new LinkedHashSet<>();
        final BackgroundWindow window = BackgroundWindow.withMinLimit(
                leadership.context.loop(),
                leadership.context.settings().fairness().minWindowCount());

        Destination(String name) {
            this.name = name;
        }

        void startOpenings() {
            while (!waitingOpenings.isEmpty() && window.hasSpace() && !leadership.hasEnded()) {
                waitingOpenings.removeFirst().startCall();
            }
            if (window.isEmpty()) {
                destinationsByName.remove(name, this);
            }
        }
    }

    private final class Opening implements Cancellable {
        private final Destination destination;
        private final Operation operation;
        private final Callback callback;
        private BackgroundWindow.@Nullable Permit permit;
        private Cancellable call = Cancellable.NONE;

        Opening(Destination destination, Operation operation, Callback callback) {
            this.destination = destination;
            this.operation = operation;
            this.callback = callback;
        }

        void startCall() {
            BackgroundWindow.Permit acquired = destination.window.acquirePermit(1);
            permit = acquired;
            call = leadership.callMailbox(destination.name, 0, RequestId.NONE, operation, (destinationId, result) -> {
                if (result instanceof OperationResult.ChannelState) {
                    acquired.complete();
                } else {
                    acquired.cancel();
                }
                destination.startOpenings();
                callback.onResult(destinationId, result);
            });
        }

        @Override
        public void cancel() {
            call.cancel();
            if (permit == null) {
                destination.waitingOpenings.remove(this);
            } else {
                permit.cancel();
            }
            destination.startOpenings();
        }
    }
}
