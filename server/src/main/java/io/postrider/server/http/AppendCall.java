package io.postrider.server.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.postrider.protocol.access.Router;
import io.postrider.protocol.calls.Call;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MessageHash;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.routing.ClusterAccess;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.OperationResult.ClaimVerdict;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.sending.SendChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Claims the sequences of one HTTP item and sends its bodies. It ends its call when the last is saved or the channel is refused. */
final class AppendCall implements ClusterAccess.ChannelListener {
    private static final int MAX_DEFERRED_ATTEMPTS = 5;

    private final Router router;
    private final Call<Saved> call;
    private final ChannelHandle handle;
    private final Principal principal;
    private final long firstSequence;
    private final List<byte[]> bodies;
    private final @Nullable ClientId client;
    private final Map<Long, Silence> silences;
    private final Supplier<String> locationUpdate;
    private long savedSequence;
    private long ignoredCount;
    private boolean partlySaved;
    private boolean isCancelled;
    private @Nullable Cancellable claimCall;

    /**
     * The response.
     *
     * @param lastSequence the last sequence that the mailbox has saved, which may exceed those of the request
     * @param ignoredCount the number of leading bodies whose sequences were saved before format 3, with unknown bodies
     */
    record Saved(
            long lastSequence,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long ignoredCount,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String location) {}

    record Silence(int durationMs, long endMs) {}

    AppendCall(
            Router router,
            Call<Saved> call,
            ChannelHandle handle,
            Principal principal,
            long firstSequence,
            List<byte[]> bodies,
            @Nullable ClientId client,
            Map<Long, Silence> silences,
            Supplier<String> locationUpdate) {
        this.router = router;
        this.call = call;
        this.handle = handle;
        this.principal = principal;
        this.firstSequence = firstSequence;
        this.bodies = bodies;
        this.client = client;
        this.silences = silences;
        this.locationUpdate = locationUpdate;
    }

    /** The claim follows the end of {@code predecessor}. Timers wait for the bodies meanwhile. */
    void sendBodies(CompletableFuture<?> predecessor) {
        SendChannel channel = SendChannel.resumePaused(
                router.getSendContext(), handle.mailbox(), handle.mailboxId(), handle.channelId(), firstSequence, this);
        channel.registerClient(client);
        ByteWriter hashes = new ByteWriter(bodies.size() * Integer.BYTES);
        for (int index = 0; index < bodies.size(); index++) {
            Silence silence = silences.isEmpty() ? null : silences.get(firstSequence + index);
            if (silence != null) {
                channel.markSilence(silence.durationMs(), silence.endMs());
            }
            byte[] body = bodies.get(index);
            channel.send(body);
            hashes.writeInt(MessageHash.computeHash(firstSequence + index, body, 0, body.length));
        }
        Operation claim = new Operation.ClaimSequences(
                handle.createIdentity(principal), handle.channelId(), firstSequence, hashes.toByteArray());
        call.setAbortHandler(failure -> new PostriderException(failure, true));
        call.setStep(() -> {
            isCancelled = true;
            if (claimCall != null) {
                claimCall.cancel();
            }
            channel.cancel();
        });
        if (predecessor.isDone()) {
            sendClaim(channel, claim);
        } else {
            var _ = predecessor.whenComplete((_, _) -> router.getLoop().execute(() -> sendClaim(channel, claim)));
        }
    }

    private void sendClaim(SendChannel channel, Operation claim) {
        if (!isCancelled) {
            claimCall = router.execute(
                    handle.mailbox(),
                    handle.mailboxId(),
                    RequestId.NONE,
                    claim,
                    (_, result) -> onClaimed(channel, result));
        }
    }

    private void onClaimed(SendChannel channel, OperationResult result) {
        if (!(result instanceof OperationResult.Claimed claimed)) {
            channel.cancel();
            onClaimFailed((Failure) result);
        } else if (claimed.verdict() == ClaimVerdict.ACCEPTED) {
            savedSequence = claimed.lastSequence();
            ignoredCount = Math.clamp(claimed.unverifiedSequence() - firstSequence + 1, 0, bodies.size());
            channel.startSending();
        } else {
            boolean isUnknown = claimed.verdict() == ClaimVerdict.UNVERIFIABLE;
            String message = "sequences from firstSequence " + firstSequence + " were used for "
                    + (isUnknown ? "bodies that can no longer be compared with these" : "other bodies")
                    + "; open the channel again, and continue after its lastSequence";
            call.fail(new HttpError(409, "SEQUENCE_CONFLICT", message, false, isUnknown)
                    .addField("lastSequence", claimed.lastSequence()));
        }
    }

    private void onClaimFailed(Failure failure) {
        if (failure.code() != ErrorCode.MAILBOX_NOT_FOUND) {
            onFailed(failure, false);
            return;
        }
        // If another mailbox has the name now, only the channel is gone.
        call.setStep(router.execute(
                handle.mailbox(),
                0,
                RequestId.NONE,
                new Operation.Locate(),
                (_, result) -> call.finish(
                        result instanceof Failure other
                                ? other
                                : new Failure(ErrorCode.SENDER_EXPIRED, failure.message()))));
    }

    @Override
    public void onAcknowledged(long sequence) {
        partlySaved = true;
        savedSequence = Math.max(savedSequence, sequence);
        if (sequence - firstSequence + 1 >= bodies.size()) {
            call.complete(new Saved(savedSequence, ignoredCount, locationUpdate.get()));
        }
    }

    @Override
    public void onStalled(Failure reason) {
        call.fail(new PostriderException(reason, true));
    }

    /** Waiting here would hold back the client's next request, whose messages the timer may be waiting for. */
    @Override
    public void onDeferred(int attemptCount) {
        if (attemptCount >= MAX_DEFERRED_ATTEMPTS) {
            String message =
                    "mailbox '" + handle.mailbox() + "' has an overdue timer that precedes the reported silence's end";
            call.fail(new HttpError(503, "TIMER_DUE", message, true, true));
        }
    }

    @Override
    public void onFailed(Failure failure, boolean inDoubt) {
        boolean unknown = inDoubt || partlySaved;
        if (failure.code() != ErrorCode.SENDER_EXPIRED) {
            call.fail(new PostriderException(failure, unknown));
            return;
        }
        // A resumed channel reports fencing, expiry and a sequence gap alike.
        call.setStep(router.execute(
                handle.mailbox(),
                handle.mailboxId(),
                RequestId.NONE,
                handle.createQuery(principal),
                (_, result) -> call.fail(explainRefusal(failure, unknown, result))));
    }

    private RuntimeException explainRefusal(Failure failure, boolean unknown, OperationResult result) {
        if (result instanceof OperationResult.ChannelState state) {
            if (state.generation() > handle.generation()) {
                String message = "sender '" + handle.sender() + "' was fenced by a newer instance";
                return new PostriderException(new Failure(ErrorCode.SENDER_FENCED, message), unknown);
            }
            if (handle.matchesChannel(state)) {
                String message = "firstSequence " + firstSequence + " left a gap; the last saved sequence is "
                        + state.lastSequence();
                return new HttpError(409, "SEQUENCE_GAP", message, false, unknown)
                        .addField("lastSequence", state.lastSequence());
            }
        }
        return new PostriderException(failure, unknown);
    }
}
