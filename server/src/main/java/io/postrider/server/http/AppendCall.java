package io.postrider.server.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.postrider.protocol.calls.Call;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MessageHash;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.OperationResult.ClaimVerdict;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.Principal;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.access.Router;
import io.postrider.routing.sending.SendChannel;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Claims the sequences of a run of HTTP items and sends their bodies. It ends its call when the last is saved or the channel is refused. */
final class AppendCall implements ClusterAccess.ChannelListener {
    private final Gateway gateway;
    private final LocationHandles locations;
    private final Router router;
    private final Call<Void> call;
    private final AppendRun run;
    private final ChannelHandle handle;
    private final Principal principal;
    private final long firstSequence;
    private long savedSequence;
    private long unverifiedSequence;
    private int savedItemCount;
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

    private AppendCall(Gateway gateway, LocationHandles locations, Call<Void> call, AppendRun run) {
        this.gateway = gateway;
        this.locations = locations;
        this.call = call;
        this.run = run;
        router = gateway.getRouter();
        handle = run.key().handle();
        principal = run.key().principal();
        firstSequence = run.getFirstSequence();
    }

    /** Completes the result of each item. The claim follows the end of {@code predecessor}. Timers wait for the bodies meanwhile. */
    static void startRun(Gateway gateway, LocationHandles locations, AppendRun run, CompletableFuture<?> predecessor) {
        var _ = gateway.<Void>runCall(
                        "sendMessages",
                        run.key().getCallOptions(),
                        call -> new AppendCall(gateway, locations, call, run).sendBodies(predecessor))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        run.items().forEach(item -> item.result().completeExceptionally(failure));
                    }
                });
    }

    private void sendBodies(CompletableFuture<?> predecessor) {
        String location = run.items().getFirst().location();
        locations.adoptLocation(
                handle.mailbox(), handle.mailboxId(), location.isEmpty() ? handle.location() : location);
        SendChannel channel = SendChannel.resumePaused(
                router.getSendContext(), handle.mailbox(), handle.mailboxId(), handle.channelId(), firstSequence, this);
        AppendRun.Client client = run.key().client();
        if (client == null) {
            channel.registerGateway();
        } else {
            channel.registerClient(client.id(), client.clock());
        }
        ByteWriter hashes = new ByteWriter();
        BitSet itemEnds = new BitSet();
        long sequence = firstSequence;
        for (AppendRun.Item item : run.items()) {
            MessageTimes times = item.times();
            for (int index = 0; index < item.bodies().size(); index++) {
                byte[] body = item.bodies().get(index);
                if (times == null) {
                    channel.send(body);
                } else if (run.key().hasSuppliedTimes()) {
                    channel.sendWithTime(times.stampsMs()[index], body, 0, body.length);
                } else {
                    channel.addStampedMessage(times.stampsMs()[index], times.blockedMs()[index], body);
                }
                hashes.writeInt(MessageHash.computeHash(sequence++, body, 0, body.length));
            }
            itemEnds.set((int) (item.getLastSequence() - firstSequence));
        }
        Operation claim = new Operation.ClaimSequences(
                handle.createIdentity(principal),
                handle.channelId(),
                firstSequence,
                hashes.toByteArray(),
                itemEnds.toByteArray(),
                run.getUncheckedTimeMs());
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
            unverifiedSequence = claimed.unverifiedSequence();
            channel.startSending();
        } else if (run.items().size() > 1) {
            splitRun(claimed.lastSequence());
        } else {
            call.fail(createRefusal(claimed.verdict()).addField("lastSequence", claimed.lastSequence()));
        }
    }

    /** Each item must get its own verdict, because some may be repeats. */
    private void splitRun(long lastSavedSequence) {
        int itemCount = run.items().size();
        AppendRun first = run.sliceItems(0, itemCount / 2);
        AppendRun second = run.sliceItems(itemCount / 2, itemCount);
        CompletableFuture<?> completed = CompletableFuture.completedFuture(true);
        call.complete(null);
        startRun(gateway, locations, first, completed);
        startRun(
                gateway,
                locations,
                second,
                second.getFirstSequence() <= lastSavedSequence + 1 ? completed : first.getLastResult());
    }

    private HttpError createRefusal(ClaimVerdict verdict) {
        if (verdict == ClaimVerdict.UNVERIFIABLE) {
            String message =
                    "firstSequence " + firstSequence + " is saved, but too old to compare its bodies with these."
                            + " A repeat must omit the bodies up to lastSequence, which are saved. A first attempt has a stale counter";
            return new HttpError(409, "SEQUENCE_UNVERIFIABLE", message, false, true);
        }
        String message = "sequences from firstSequence " + firstSequence
                + " were used for other bodies; open the channel again, and continue after its lastSequence";
        return new HttpError(409, "SEQUENCE_CONFLICT", message);
    }

    private void onClaimFailed(Failure failure) {
        if (failure.code() != ErrorCode.MAILBOX_NOT_FOUND) {
            onFailed(failure, false);
            return;
        }
        // If another mailbox has the name now, only the channel is gone.
        call.setStep(router.execute(handle.mailbox(), 0, RequestId.NONE, new Operation.Locate(), (_, result) -> {
            if (result instanceof Failure other) {
                reportMissingMailbox(other);
            } else {
                call.finish(new Failure(ErrorCode.SENDER_EXPIRED, failure.message()));
            }
        }));
    }

    /** Tells the client whether opening its channel again would create the mailbox. */
    private void reportMissingMailbox(Failure failure) {
        call.setStep(router.getLocator().lookUpName(handle.mailbox(), result -> {
            if (result.templateVersion() == 0 || failure.code() != ErrorCode.MAILBOX_NOT_FOUND) {
                call.finish(failure);
            } else {
                call.fail(HttpError.convertFailure(new PostriderException(failure, false))
                        .addField("templateVersion", result.templateVersion()));
            }
        }));
    }

    @Override
    public void onAcknowledged(long sequence) {
        List<AppendRun.Item> items = run.items();
        while (savedItemCount < items.size() && items.get(savedItemCount).getLastSequence() <= sequence) {
            AppendRun.Item item = items.get(savedItemCount++);
            item.result()
                    .complete(new Saved(
                            Math.max(savedSequence, item.getLastSequence()),
                            Math.clamp(
                                    unverifiedSequence - item.firstSequence() + 1,
                                    0,
                                    item.bodies().size()),
                            locations.formatUpdate(handle.mailbox(), handle.mailboxId(), item.location())));
        }
        if (savedItemCount == items.size()) {
            call.complete(null);
        } else {
            partlySaved = items.get(savedItemCount).firstSequence() <= Math.max(sequence, savedSequence);
        }
    }

    @Override
    public void onStalled(Failure reason) {
        call.fail(new PostriderException(reason, true));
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
            if (SenderIdentity.isFencedBy(handle.generation(), state.generation())) {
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
