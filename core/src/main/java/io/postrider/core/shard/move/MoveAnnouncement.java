package io.postrider.core.shard.move;

import io.postrider.core.state.ShardState;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DataResponse.RunRefusal;
import io.postrider.protocol.rpc.MessageRun;
import io.postrider.protocol.rpc.Response;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Adds the moves of a batch's mailboxes to its response. The response to a mailbox's last batch waits for the departure and
 * redirects the sender, whose next batch would otherwise be sent twice.
 */
public record MoveAnnouncement(
        ShardState state,
        MoveDriver driver,
        Map<OutgoingMove, Integer> bytesByMove,
        Slice runs,
        Consumer<Response> responder)
        implements Consumer<Response> {
    @Override
    public void accept(Response response) {
        bytesByMove.forEach(OutgoingMove::onBatchAccepted);
        Runnable nextStep = () -> sendResponse(((DataResponse.Appended) response).refusals());
        bytesByMove.keySet().stream()
                .filter(move -> move.equals(driver.findMove(move.mailbox)) && move.holdsMessages())
                .findFirst()
                .ifPresentOrElse(
                        move -> driver.heldAppends.holdBatch(
                                move.mailbox.id, 0, HeldAppendQueue.MAX_SHARED_HOLD_MS, nextStep),
                        nextStep);
    }

    private void sendResponse(List<RunRefusal> appliedRefusals) {
        Map<Integer, RunRefusal> refusals = new TreeMap<>();
        appliedRefusals.forEach(refusal -> refusals.put(refusal.runIndex(), refusal));
        if (bytesByMove.keySet().stream().anyMatch(move -> state.findHint(move.mailbox.id) != null)) {
            addRedirects(refusals);
        }
        responder.accept(new DataResponse.Appended(
                List.copyOf(refusals.values()),
                bytesByMove.keySet().stream()
                        .map(move -> move.destinationShardId)
                        .distinct()
                        .toList()));
    }

    /** Gives each saved run of a departed mailbox a refusal that acknowledges all its messages. */
    private void addRedirects(Map<Integer, RunRefusal> refusals) {
        byte[] array = runs.array();
        int end = runs.offset() + runs.length();
        for (int position = runs.offset(), runIndex = 0; position < end; runIndex++) {
            MailboxLocation hint = state.findHint(LittleEndian.getLong(array, position + MessageRun.MAILBOX_ID));
            if (hint != null) {
                long lastSequence = LittleEndian.getLong(array, position + MessageRun.FIRST_SEQUENCE)
                        + LittleEndian.getInt(array, position + MessageRun.MESSAGE_COUNT)
                        - 1;
                refusals.putIfAbsent(
                        runIndex, new RunRefusal(runIndex, DataResponse.Reason.NOT_HERE, lastSequence, hint));
            }
            position = MessageRun.findEnd(array, position);
        }
    }
}
