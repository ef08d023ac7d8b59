package io.postrider.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.postrider.core.policy.RequestValidator;
import io.postrider.protocol.calls.Arguments;
import io.postrider.protocol.calls.Call;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.SuppliedTimeCheck;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.BlockedTime;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.DeviceAccess;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CounterFloors;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.value.JsonValues;
import io.postrider.protocol.value.Values;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.access.Router;
import io.postrider.routing.sending.RemoteClock;
import io.postrider.transport.TokenSigner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens senders and channels, and appends messages. */
final class SendingEndpoints {
    static final List<String> OPEN_NAMES =
            List.of("sender", "mailbox", "site", "generation", "clientId", "replacedChannelId", "channel", "location");
    static final List<String> SEND_NAMES = List.of(
            "channel",
            "firstSequence",
            "bodies",
            "location",
            "clientId",
            "clockMs",
            "stampsMs",
            "blockedMs",
            "sentAtMs");

    /** Without the directory, a generation is accepted if a clock that is ahead by this much may have produced it. */
    private static final long MAX_CLOCK_ERROR_MS = TimeUnit.DAYS.toMillis(1);

    static final long MAX_PROVISIONAL_OPEN_DELAY_MS = 3000;

    private final Gateway gateway;
    private final ClientHandles clients;
    private final LocationHandles locations;
    private final IntSupplier maxRequestBytes;
    private final PendingAppends appends = new PendingAppends();

    /** The highest generation that each directory shard has given to this node. Only the gateway's loop uses it. */
    private final long[] allocatedGenerations = new long[ShardIds.FIRST_DATA_SHARD];

    private record RequestTime(ClientId client, long clockMs) {}

    record Outputs(boolean isComplete) {}

    /** {@code needsClose} is always true. It makes the Python client of 0.7.0 close its channels. */
    record OpenedSender(long generation, int maxRequestBytes, boolean needsClose, long wallClockMs) {}

    record OpenedChannel(
            String channel, long lastSequence, long generation, String channelId, String clientId, String location) {}

    SendingEndpoints(Gateway gateway, TokenSigner signer, IntSupplier maxRequestBytes) {
        this.gateway = gateway;
        locations = new LocationHandles(signer, gateway.getRouter().getLocator());
        clients = new ClientHandles(signer);
        this.maxRequestBytes = maxRequestBytes;
    }

    CompletableFuture<OpenedSender> openSender(Parameters parameters) {
        String sender = gateway.getName(parameters, "sender");
        return gateway.runCall(
                "openSender",
                parameters.getCallOptions(),
                call -> allocateGeneration(
                        call,
                        sender,
                        generation -> call.complete(new OpenedSender(
                                generation,
                                maxRequestBytes.getAsInt(),
                                true,
                                gateway.getRouter().getLoop().getWallClockMs()))));
    }

    CompletableFuture<OpenedChannel> openChannel(Parameters parameters) {
        String sender = gateway.getName(parameters, "sender");
        String mailbox = gateway.getName(parameters, "mailbox");
        Principal principal = parameters.principal();
        Arguments.throwIfFailed(DeviceAccess.checkSend(principal, mailbox));
        String site = parameters.getText("site", "").isEmpty() ? "" : gateway.getName(parameters, "site");
        long givenGeneration = parameters.getInteger("generation", 1, Parameters.MAX_INTEGER, 0);
        ClientId client = clients.parseOptionalClientId(parameters);
        ChannelKey replaced = ClientEndpoints.parseOptionalChannelId(parameters, "replacedChannelId");
        String handleText = parameters.getText("channel", "");
        ChannelHandle current = handleText.isEmpty() ? null : ChannelHandle.parseText(handleText);
        if (current != null
                && (replaced != null
                        || !current.mailbox().equals(mailbox)
                        || !current.sender().equals(sender)
                        || current.generation() != givenGeneration)) {
            throw Parameters.createInvalidArgument(
                    "channel must match mailbox, sender and generation, and excludes replacedChannelId");
        }
        String location = parameters.getText("location", "");
        return gateway.runCall("openChannel", parameters.getCallOptions(), call -> {
            ClusterAccess.OperationCallback onOpened = (mailboxId, result) -> {
                OperationResult.ChannelState state = (OperationResult.ChannelState) result;
                ChannelHandle handle = new ChannelHandle(
                        mailbox,
                        mailboxId,
                        state.channelId(),
                        sender,
                        state.generation(),
                        "",
                        locations.formatLocation(mailbox, mailboxId));
                call.complete(new OpenedChannel(
                        handle.formatText(),
                        state.lastSequence(),
                        state.generation(),
                        ClientEndpoints.formatChannelId(new ChannelKey(mailboxId, state.channelId())),
                        createClientId(mailbox, principal),
                        handle.location()));
            };
            LongConsumer open = generation -> {
                Operation operation = new Operation.OpenChannel(
                        new SenderIdentity(SenderIdentity.Kind.NAMED, sender, generation, site, principal.getName()),
                        client,
                        replaced,
                        List.of());
                Runnable step = () -> gateway.executeOperation(call, mailbox, 0, RequestId.NONE, operation, onOpened);
                if (SenderIdentity.isProvisional(generation)) {
                    runUnlessAbandoned(call, parameters, mailbox, step);
                } else {
                    step.run();
                }
            };
            if (current == null) {
                resolveGeneration(call, parameters, sender, givenGeneration, open);
                return;
            }
            // A channel that is still open needs no directory, for its location or for its generation.
            locations.adoptLocation(mailbox, current.mailboxId(), location.isEmpty() ? current.location() : location);
            call.setStep(gateway.getRouter()
                    .execute(
                            mailbox,
                            current.mailboxId(),
                            RequestId.NONE,
                            current.createQuery(principal),
                            (mailboxId, result) -> {
                                if (current.matchesChannel(result)) {
                                    onOpened.onResult(mailboxId, result);
                                } else {
                                    resolveGeneration(call, parameters, sender, givenGeneration, open);
                                }
                            }));
        });
    }

    /**
     * Runs {@code open} once the mailbox responds. A mailbox orders provisional instances by arrival, so an open that had waited through a
     * partition would fence the successor of a device that has restarted since. A reboot does not close the connection, but takes time.
     */
    private void runUnlessAbandoned(Call<?> call, Parameters parameters, String mailbox, Runnable open) {
        EventLoop loop = gateway.getRouter().getLoop();
        long deadlineMs = loop.getMonotonicMs() + MAX_PROVISIONAL_OPEN_DELAY_MS;
        gateway.executeOperation(call, mailbox, 0, RequestId.NONE, new Operation.Locate(), (_, _) -> {
            if (loop.getMonotonicMs() < deadlineMs) {
                gateway.runIfConnected(call, parameters, open);
            } else {
                call.finish(new Failure(
                        ErrorCode.UNAVAILABLE, "mailbox '" + mailbox + "' was unreachable; repeat the request"));
            }
        });
    }

    /** Passes {@code givenGeneration} to {@code open} if it is provisional or was allocated, or a new generation if it is 0. */
    private void resolveGeneration(
            Call<?> call, Parameters parameters, String sender, long givenGeneration, LongConsumer open) {
        if (givenGeneration == 0) {
            allocateGeneration(
                    call,
                    sender,
                    generation -> gateway.runIfConnected(call, parameters, () -> open.accept(generation)));
        } else if (SenderIdentity.isProvisional(givenGeneration)
                || givenGeneration <= allocatedGenerations[ShardIds.getDirectoryShard(sender)]) {
            open.accept(givenGeneration);
        } else {
            // A generation from the future would fence every later instance of the sender.
            allocateGeneration(call, sender, nextGeneration -> {
                boolean isVerifiable = !SenderIdentity.isProvisional(nextGeneration);
                long maxClockMs = gateway.getRouter().getLoop().getWallClockMs() + MAX_CLOCK_ERROR_MS;
                if (givenGeneration < (isVerifiable ? nextGeneration : CounterFloors.computeFloor(maxClockMs))) {
                    open.accept(givenGeneration);
                } else if (!isVerifiable) {
                    call.finish(new Failure(
                            ErrorCode.UNAVAILABLE,
                            "generation " + givenGeneration
                                    + " is ahead of this node's clock, and the directory is unreachable"));
                } else {
                    call.fail(Parameters.createInvalidArgument(
                            "generation " + givenGeneration + " was not allocated by POST /v1/senders"));
                }
            });
        }
    }

    /** Returns the result of each item. */
    List<CompletableFuture<?>> sendMessages(List<Parameters> items) {
        List<AppendRun> runs = new ArrayList<>();
        Map<AppendRun.Key, AppendRun> latestRuns = new HashMap<>();
        Map<RequestTime, AppendRun.Client> stampingClients = new HashMap<>();
        List<CompletableFuture<?>> results = Routes.startEach(items, parameters -> {
            ChannelHandle handle = ChannelHandle.parseText(parameters.getText("channel"));
            Arguments.throwIfFailed(DeviceAccess.checkSend(parameters.principal(), handle.mailbox()));
            long firstSequence = parameters.getInteger("firstSequence", 1, Parameters.MAX_INTEGER);
            List<byte[]> bodies = encodeBodies(parameters.body().path("bodies"));
            RequestTime time = parseRequestTime(parameters);
            AppendRun.Item item = new AppendRun.Item(
                    firstSequence,
                    bodies,
                    parseTimes(parameters, bodies.size(), time),
                    parameters.getText("location", ""),
                    new CompletableFuture<>());
            AppendRun.Key key = new AppendRun.Key(
                    handle,
                    parameters.principal(),
                    time == null ? null : stampingClients.computeIfAbsent(time, this::createClient),
                    parameters.contains("sentAtMs"),
                    parameters.getCallOptions().timeoutMs());
            AppendRun run = latestRuns.get(key);
            if (run == null || !run.mayAppend(item)) {
                run = new AppendRun(key, new ArrayList<>(1));
                latestRuns.put(key, run);
                runs.add(run);
            }
            run.items().add(item);
            return item.result();
        });
        runs.forEach(run -> AppendCall.startRun(gateway, locations, run, appends.addRun(run)));
        return results;
    }

    /** Waits until the accepted messages of the channel's mailbox are handled, and their sends delivered. */
    CompletableFuture<Outputs> awaitOutputs(Parameters parameters) {
        ChannelHandle handle = ChannelHandle.parseText(parameters.getText("channel"));
        Arguments.throwIfFailed(DeviceAccess.checkSend(parameters.principal(), handle.mailbox()));
        long waitMs =
                parameters.getInteger("waitMs", 1, parameters.getCallOptions().timeoutMs());
        return gateway.runCall("awaitOutputs", parameters.getCallOptions(), call -> {
            Cancellable timeout = gateway.getRouter()
                    .getLoop()
                    .schedule(waitMs, TimeUnit.MILLISECONDS, () -> call.complete(new Outputs(false)));
            Cancellable wait = gateway.getRouter()
                    .execute(
                            handle.mailbox(),
                            handle.mailboxId(),
                            RequestId.NONE,
                            new Operation.AwaitOutputs(),
                            (_, _) -> call.complete(new Outputs(true)));
            call.setStep(() -> {
                timeout.cancel();
                wait.cancel();
            });
        });
    }

    CompletableFuture<Object> promiseTime(Parameters parameters) {
        ChannelHandle handle = ChannelHandle.parseText(parameters.getText("channel"));
        Arguments.throwIfFailed(DeviceAccess.checkSend(parameters.principal(), handle.mailbox()));
        long untilMs = parameters.getInteger("untilMs", 1, Parameters.MAX_INTEGER);
        SuppliedTimeCheck.checkTime(
                "untilMs", untilMs, 0, gateway.getRouter().getLoop().getWallClockMs());
        String location = parameters.getText("location", handle.location());
        return gateway.runCall("promiseTime", parameters.getCallOptions(), call -> {
            locations.adoptLocation(handle.mailbox(), handle.mailboxId(), location);
            gateway.executeOperation(
                    call,
                    handle.mailbox(),
                    handle.mailboxId(),
                    RequestId.NONE,
                    new Operation.PromiseTime(
                            handle.channelId(), parameters.principal().getName(), untilMs),
                    (_, _) -> call.complete(Map.of()));
        });
    }

    CompletableFuture<Object> closeChannel(Parameters parameters) {
        ChannelHandle handle = ChannelHandle.parseText(parameters.getText("channel"));
        Arguments.throwIfFailed(DeviceAccess.checkSend(parameters.principal(), handle.mailbox()));
        BlockedTime block = parameters.contains("blockedMs")
                ? new BlockedTime(
                        parameters.getInteger("lastSequence", 0, Parameters.MAX_INTEGER),
                        parameters.getInteger("blockedMs", 0, Parameters.MAX_INTEGER),
                        0)
                : null;
        Operation close = new Operation.CloseChannel(
                handle.channelId(), parameters.principal().getName(), block, 0);
        String location = parameters.getText("location", handle.location());
        return gateway.runCall("closeChannel", parameters.getCallOptions(), call -> {
            locations.adoptLocation(handle.mailbox(), handle.mailboxId(), location);
            gateway.executeOperation(
                    call,
                    handle.mailbox(),
                    handle.mailboxId(),
                    RequestId.NONE,
                    close,
                    (_, _) -> call.complete(Map.of()));
        });
    }

    /** The call that has opened a channel to {@code mailbox} has cached its location. */
    private String createClientId(String mailbox, Principal principal) {
        Router router = gateway.getRouter();
        return clients.formatClientId(
                router.findCachedShardId(mailbox).orElse(ShardIds.FIRST_DATA_SHARD),
                router.getLoop().getRandom().nextLong(),
                principal);
    }

    private @Nullable MessageTimes parseTimes(Parameters item, int bodyCount, @Nullable RequestTime time) {
        if (item.contains("sentAtMs")) {
            return MessageTimes.parseSupplied(
                    item, bodyCount, time != null, gateway.getRouter().getLoop().getWallClockMs());
        }
        return time == null ? null : MessageTimes.parseItem(item, bodyCount, time.clockMs());
    }

    /** Returns null if the item has no stamps. */
    private @Nullable RequestTime parseRequestTime(Parameters parameters) {
        return Stream.of("clientId", "clockMs", "stampsMs", "blockedMs").anyMatch(parameters::contains)
                ? new RequestTime(
                        clients.parseClientId(parameters), parameters.getInteger("clockMs", 0, Parameters.MAX_INTEGER))
                : null;
    }

    private AppendRun.Client createClient(RequestTime time) {
        return new AppendRun.Client(
                time.client(),
                RemoteClock.createForClient(
                        gateway.getRouter().getSendContext(), time.client().key(), time.clockMs()));
    }

    private void allocateGeneration(Call<?> call, String sender, LongConsumer callback) {
        int shardId = ShardIds.getDirectoryShard(sender);
        call.setStep(gateway.getRouter()
                .getLocator()
                .getDirectory()
                .allocateGeneration(
                        sender,
                        generation -> {
                            if (!SenderIdentity.isProvisional(generation)) {
                                allocatedGenerations[shardId] = Math.max(allocatedGenerations[shardId], generation);
                            }
                            callback.accept(generation);
                        },
                        call::finish));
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
                if (body.length > validator.getLimits().maxMessageBytes()) {
                    Arguments.throwIfFailed(
                            validator.validateMessageSize("bodies[" + bodies.size() + "]", body.length));
                }
                Values.validate(Slice.of(body), validator.getLimits().maxNestingDepth());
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
}
