package io.postrider.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.postrider.core.policy.RequestValidator;
import io.postrider.protocol.client.Arguments;
import io.postrider.protocol.client.Call;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.routing.ClusterAccess;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.value.JsonValues;
import io.postrider.protocol.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Opens senders and channels, and appends messages. */
final class SendingEndpoints {
    private final Gateway gateway;
    private final int maxRequestBytes;

    record OpenedSender(long generation, int maxRequestBytes) {}

    record OpenedChannel(String channel, long lastSequence, long generation) {}

    record Saved(long lastSequence) {}

    SendingEndpoints(Gateway gateway, int maxRequestBytes) {
        this.gateway = gateway;
        this.maxRequestBytes = maxRequestBytes;
    }

    CompletableFuture<OpenedSender> openSender(Parameters parameters) {
        String sender = gateway.getName(parameters, "sender");
        return gateway.runCall(
                "openSender",
                parameters.getCallOptions(),
                call -> allocateGeneration(
                        call, sender, generation -> call.complete(new OpenedSender(generation, maxRequestBytes))));
    }

    CompletableFuture<OpenedChannel> openChannel(Parameters parameters) {
        String sender = gateway.getName(parameters, "sender");
        String mailbox = gateway.getName(parameters, "mailbox");
        String site = parameters.getText("site", "").isEmpty() ? "" : gateway.getName(parameters, "site");
        long givenGeneration = parameters.getInteger("generation", 1, Parameters.MAX_INTEGER, 0);
        return gateway.runCall("openChannel", parameters.getCallOptions(), call -> {
            LongConsumer open = generation -> {
                Operation operation = new Operation.OpenChannel(
                        new SenderIdentity(SenderIdentity.Kind.NAMED, sender, generation, site));
                gateway.executeOperation(call, mailbox, 0, operation, (mailboxId, result) -> {
                    OperationResult.ChannelState state = (OperationResult.ChannelState) result;
                    ChannelHandle handle = new ChannelHandle(mailbox, mailboxId, state.channelId(), sender, generation);
                    call.complete(new OpenedChannel(handle.formatText(), state.lastSequence(), generation));
                });
            };
            if (givenGeneration == 0) {
                allocateGeneration(call, sender, open);
            } else {
                open.accept(givenGeneration);
            }
        });
    }

    CompletableFuture<Saved> sendMessages(Parameters parameters) {
        ChannelHandle handle = ChannelHandle.parseText(parameters.getText("channel"));
        long firstSequence = parameters.getInteger("firstSequence", 1, Parameters.MAX_INTEGER);
        List<byte[]> bodies = encodeBodies(parameters.body().path("bodies"));
        return gateway.runCall("sendMessages", parameters.getCallOptions(), call -> {
            RunListener listener = new RunListener(call, handle, firstSequence, firstSequence + bodies.size() - 1);
            ClusterAccess.OutboundChannel channel = gateway.getRouter()
                    .resumeChannel(handle.mailbox(), handle.mailboxId(), handle.channelId(), firstSequence, listener);
            call.setAbortHandler(failure -> new PostriderException(failure, true));
            call.setStep(channel);
            bodies.forEach(channel::send);
        });
    }

    private void allocateGeneration(Call<?> call, String sender, LongConsumer callback) {
        call.setStep(gateway.getRouter()
                .callUntilAvailable(
                        ShardIds.getDirectoryShard(sender), new DirectoryRequest.AllocateGeneration(), response -> {
                            if (response instanceof DirectoryResponse.Generation allocated) {
                                callback.accept(allocated.generation());
                            } else {
                                call.finish((Failure) response);
                            }
                        }));
    }

    /** Validates here, because one invalid body would fail a whole append, which other senders share. */
    private List<byte[]> encodeBodies(JsonNode array) {
        if (!array.isArray() || array.isEmpty()) {
            throw Parameters.createInvalidArgument("bodies must be an array with at least one element");
        }
        RequestValidator validator = gateway.getValidator();
        List<byte[]> bodies = new ArrayList<>(array.size());
        for (JsonNode element : array) {
            try {
                byte[] body = JsonValues.fromJson(element);
                if (body.length > validator.limits().maxMessageBytes()) {
                    Arguments.throwIfFailed(
                            validator.validateMessageSize("bodies[" + bodies.size() + "]", body.length));
                }
                Values.validate(Slice.of(body), validator.limits().maxNestingDepth());
                bodies.add(body);
            } catch (IllegalArgumentException | MalformedDataException exception) {
                ErrorCode code = exception instanceof MalformedDataException
                        ? ErrorCode.LIMIT_EXCEEDED
                        : ErrorCode.INVALID_ARGUMENT;
                throw new PostriderException(code, "bodies[" + bodies.size() + "]: " + exception.getMessage());
            }
        }
        return bodies;
    }

    /** Ends a call when its last message is saved or its channel is refused. */
    private final class RunListener implements ClusterAccess.ChannelListener {
        private final Call<Saved> call;
        private final ChannelHandle handle;
        private final long firstSequence;
        private final long lastSequence;
        private boolean partlySaved;

        RunListener(Call<Saved> call, ChannelHandle handle, long firstSequence, long lastSequence) {
            this.call = call;
            this.handle = handle;
            this.firstSequence = firstSequence;
            this.lastSequence = lastSequence;
        }

        @Override
        public void onAcknowledged(long sequence) {
            partlySaved = true;
            if (sequence >= lastSequence) {
                call.complete(new Saved(lastSequence));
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
            Operation query = new Operation.GetChannel(
                    new SenderIdentity(SenderIdentity.Kind.NAMED, handle.sender(), handle.generation(), ""));
            call.setStep(gateway.getRouter()
                    .execute(
                            handle.mailbox(),
                            handle.mailboxId(),
                            RequestId.NONE,
                            query,
                            (_, result) -> call.fail(explainRefusal(failure, unknown, result))));
        }

        private RuntimeException explainRefusal(Failure failure, boolean unknown, OperationResult result) {
            if (result instanceof OperationResult.ChannelState state) {
                if (state.generation() > handle.generation()) {
                    String message = "sender '" + handle.sender() + "' was fenced by a newer instance";
                    return new PostriderException(new Failure(ErrorCode.SENDER_FENCED, message), unknown);
                }
                if (state.channelId() == handle.channelId()) {
                    String message = "firstSequence " + firstSequence + " left a gap; the last saved sequence is "
                            + state.lastSequence();
                    return new HttpError(409, "SEQUENCE_GAP", message, false, unknown)
                            .addField("lastSequence", state.lastSequence());
                }
            }
            return new PostriderException(failure, unknown);
        }
    }
}
