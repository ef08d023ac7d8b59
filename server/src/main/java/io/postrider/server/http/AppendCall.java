package io.postrider.server.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.postrider.protocol.access.Router;
import io.postrider.protocol.calls.Call;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.routing.ClusterAccess;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.sending.SendChannel;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends the bodies of one HTTP item, and ends its call when the last is saved or the channel is refused. */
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
    private long savedSequence;
    private long ignoredCount;
    private boolean partlySaved;

    /**
     * The response.
     *
     * @param lastSequence the last sequence that the mailbox has saved, which may exceed those of the request
     * @param ignoredCount the number of leading bodies whose sequences an earlier request had used
     */
    record Saved(
            long lastSequence,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long ignoredCount) {}

    record Silence(int durationMs, long endMs) {}

    AppendCall(
            Router router,
            Call<Saved> call,
            ChannelHandle handle,
            Principal principal,
            long firstSequence,
            List<byte[]> bodies,
            @Nullable ClientId client,
            Map<Long, Silence> silences) {
        this.router = router;
        this.call = call;
        this.handle = handle;
        this.principal = principal;
        this.firstSequence = firstSequence;
        this.bodies = bodies;
        this.client = client;
        this.silences = silences;
    }

    void sendBodies() {
        SendChannel channel = SendChannel.resume(
                router.getSendContext(), handle.mailbox(), handle.mailboxId(), handle.channelId(), firstSequence, this);
        channel.registerClient(client);
        call.setAbortHandler(failure -> new PostriderException(failure, true));
        call.setStep(channel);
        for (int index = 0; index < bodies.size(); index++) {
            Silence silence = silences.isEmpty() ? null : silences.get(firstSequence + index);
            if (silence != null) {
                channel.markSilence(silence.durationMs(), silence.endMs());
            }
            channel.send(bodies.get(index));
        }
    }

    /** Sends only if the mailbox confirms that the handle names the caller's channel. */
    void verifyAndSendBodies() {
        call.setStep(router.execute(
                handle.mailbox(), 0, RequestId.NONE, handle.createQuery(principal), (mailboxId, result) -> {
                    if (result instanceof Failure failure) {
                        call.finish(failure);
                    } else if (mailboxId == handle.mailboxId() && isCurrentChannel(result)) {
                        sendBodies();
                    } else {
                        String message = "mailbox '" + handle.mailbox() + "' does not have this channel of sender '"
                                + handle.sender() + "'";
                        Failure expiry = new Failure(ErrorCode.SENDER_EXPIRED, message);
                        call.fail(explainRefusal(expiry, false, mailboxId == handle.mailboxId() ? result : expiry));
                    }
                }));
    }

    @Override
    public void onRepeated(long lastSequence, long inDoubtSequence) {
        long repeatedCount = Math.min(bodies.size(), lastSequence - firstSequence + 1);
        if (lastSequence > Math.max(inDoubtSequence, savedSequence)) {
            ignoredCount = repeatedCount;
        }
        savedSequence = Math.max(savedSequence, lastSequence);
    }

    @Override
    public void onAcknowledged(long sequence) {
        partlySaved = true;
        savedSequence = Math.max(savedSequence, sequence);
        if (sequence - firstSequence + 1 >= bodies.size()) {
            call.complete(new Saved(savedSequence, ignoredCount));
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

    private boolean isCurrentChannel(OperationResult result) {
        return result instanceof OperationResult.ChannelState state
                && state.channelId() == handle.channelId()
                && state.generation() == handle.generation();
    }

    private RuntimeException explainRefusal(Failure failure, boolean unknown, OperationResult result) {
        if (result instanceof OperationResult.ChannelState state) {
            if (state.generation() > handle.generation()) {
                String message = "sender '" + handle.sender() + "' was fenced by a newer instance";
                return new PostriderException(new Failure(ErrorCode.SENDER_FENCED, message), unknown);
            }
            if (isCurrentChannel(state)) {
                String message = "firstSequence " + firstSequence + " left a gap; the last saved sequence is "
                        + state.lastSequence();
                return new HttpError(409, "SEQUENCE_GAP", message, false, unknown)
                        .addField("lastSequence", state.lastSequence());
            }
        }
        return new PostriderException(failure, unknown);
    }
}
