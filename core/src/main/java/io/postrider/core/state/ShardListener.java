package io.postrider.core.state;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.move.state.Departure;
import io.postrider.core.shard.move.state.Reservation;
import io.postrider.core.shard.outbox.state.ChannelClosure;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.timer.state.StagedEvent;
import io.postrider.protocol.rpc.DirectoryRequest;

/** Tells the leader what applied commands changed. Listeners must not change the replicated state. */
public interface ShardListener {
    ShardListener NONE = new ShardListener() {};

    default void onMessagesAccepted(Mailbox mailbox, int messageCount) {}

    /** Precedes {@link #onMessagesAccepted} for a message that has no offset yet. */
    default void onMessageStaged(Mailbox mailbox, StagedEvent message) {}

    /** A run of messages was not accepted as predicted. The resets of the mailbox's groups follow. */
    default void onPredictionFailed(Mailbox mailbox) {}

    /** The mailbox was created here or arrived. */
    default void onMailboxAdded(Mailbox mailbox) {}

    /** Follows {@link #onMailboxAdded} for a mailbox that has consumed {@code reservation}. */
    default void onArrived(Mailbox mailbox, Reservation.Header reservation) {}

    /** Follows every change other than accepted messages. */
    default void onMailboxChanged(Mailbox mailbox) {}

    /** The proposed commands of the mailbox's previous epoch will not apply. */
    default void onEpochRaised(Mailbox mailbox) {}

    /** The mailbox departed, or was deleted or discarded. */
    default void onMailboxRemoved(Mailbox mailbox) {}

    /** The group is new or was changed by something other than its own commit, so uncommitted runs are void. */
    default void onGroupReset(Group group) {}

    /** New code takes over after the runs that have completed. */
    default void onReplacementDue(Group group) {}

    default void onGroupRemoved(Group group) {}

    /** The sender of the refused messages will try again. */
    default void onMessagesRefused(Mailbox mailbox) {}

    /** The last entry of the route is new. */
    default void onSendQueued(Mailbox mailbox, Route route) {}

    /** A commit has delivered a send of {@code byteCount} bytes within the shard. The route has no entries. */
    default void onSendDelivered(Mailbox source, Route route, Mailbox destination, int byteCount) {}

    /** The route got or lost its channel, or was removed. */
    default void onRouteReset(Mailbox mailbox, Route route) {}

    default void onDeparted(Departure departure) {}

    default void onDeleted(DirectoryRequest.NamedLocation deletion) {}

    default void onClosureQueued(ChannelClosure closure) {}

    /** The mailbox's clock has stepped forward. */
    default void onClockStepped(Mailbox mailbox) {}
}
