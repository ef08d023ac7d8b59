package io.postrider.core.shard.move;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the reservation of a departed mailbox again, after a forced recovery of the destination. In the lost history the mailbox
 * may have arrived and then moved on or been deleted, which only the directory and the next owner can show.
 */
final class ReservationRestorer {
    private static final long RETRY_DELAY_MS = 100;

    private final Leadership leadership;
    private final Mailbox mailbox;
    private final int destinationShardId;
    private final long reservationId;
    private final Runnable onRestored;
    private final Runnable onSuperseded;

    ReservationRestorer(
            Leadership leadership,
            Mailbox mailbox,
            int destinationShardId,
            long reservationId,
            Runnable onRestored,
            Runnable onSuperseded) {
        this.leadership = leadership;
        this.mailbox = mailbox;
        this.destinationShardId = destinationShardId;
        this.reservationId = reservationId;
        this.onRestored = onRestored;
        this.onSuperseded = onSuperseded;
    }

    /** {@code vacant} is a location whose shard lacks the mailbox. That counts only if the directory still lists it afterwards. */
    void queryDirectory(@Nullable MailboxLocation vacant) {
        Request request = new DirectoryRequest.ReconcileLocations(
                List.of(new DirectoryRequest.NamedLocation(mailbox.name, leadership.state.getLocation(mailbox))));
        callUntilAnswered(ShardIds.getDirectoryShard(mailbox.name), request, response -> {
            DirectoryResponse.ReconciledLocations locations = (DirectoryResponse.ReconciledLocations) response;
            MailboxLocation listed = locations.results().getFirst().location();
            if (listed == null || listed.mailboxId() != mailbox.id) {
                finishCheck(!locations.mayLackName(0));
            } else if (listed.epoch() <= mailbox.epoch + 1 || listed.equals(vacant)) {
                finishCheck(false);
            } else if (listed.shardId() == leadership.context.shardId()) {
                onPresence(
                        listed,
                        leadership.state.findMailbox(mailbox.id) != null
                                || leadership.state.hasLeft(mailbox.id, mailbox.moveId + 1));
            } else {
                callUntilAnswered(
                        listed.shardId(),
                        new DataRequest.QueryMailbox(mailbox.id),
                        answer -> onPresence(
                                listed,
                                answer instanceof DataResponse.MailboxPresence found
                                        && (found.presence() == DataResponse.Presence.SERVED || found.hasLeft())));
            }
        });
    }

    private void onPresence(MailboxLocation listed, boolean hasLaterCopy) {
        if (hasLaterCopy) {
            onSuperseded.run();
        } else {
            queryDirectory(listed);
        }
    }

    private void finishCheck(boolean isSuperseded) {
        if (isSuperseded) {
            onSuperseded.run();
            return;
        }
        callUntilAnswered(
                destinationShardId,
                new DataRequest.RestoreReservation(
                        mailbox.id,
                        mailbox.moveId,
                        mailbox.name,
                        leadership.context.shardId(),
                        reservationId,
                        mailbox.epoch),
                _ -> onRestored.run());
    }

    private void callUntilAnswered(int shardId, Request request, Consumer<Response> callback) {
        leadership.callShard(shardId, request, response -> {
            if (response instanceof Failure) {
                leadership.schedule(RETRY_DELAY_MS, () -> callUntilAnswered(shardId, request, callback));
            } else {
                callback.accept(response);
            }
        });
    }
}
