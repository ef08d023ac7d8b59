package io.postrider.server.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.postrider.protocol.calls.Arguments;
import io.postrider.protocol.calls.ReaderSettings;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.ExclusiveSubscription;
import io.postrider.protocol.client.LeasedMessage;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DeviceAccess;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Principal;
import io.postrider.server.http.SubscriptionEndpoints.JsonMessage;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Reads exclusive subscriptions. A reader lives on the node that has opened it, but any node takes its acknowledgements. */
final class ReaderEndpoints {
    private static final int MAX_BUFFER_BYTES = 1 << 20;
    private static final int MAX_POSITION_COUNT = 20_000;

    /** A reader with full buffers and the largest messages takes about a quarter of this. */
    private static final long HEAP_BYTES_PER_READER = 48 << 20;

    /** The client of a node that is cut off then changes to another. */
    private static final long MAX_SILENCE_MS = 8000;

    private static final int MIN_READER_LIMIT = 4;

    /** Above the longest request. */
    private static final long IDLE_TIMEOUT_MS = 70_000;

    private static final long ACTIVITY_CHECK_INTERVAL_MS = 10_000;

    private final Gateway gateway;
    private final long maxReaderCount =
            Math.max(MIN_READER_LIMIT, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_READER);
    private final Map<String, HostedReader> readers = new ConcurrentHashMap<>();

    record Page(List<JsonLeasedMessage> messages, long nextIndex) {}

    record JsonLeasedMessage(
            String mailbox, long leaseId, @JsonUnwrapped JsonMessage message) {}

    ReaderEndpoints(Gateway gateway) {
        this.gateway = gateway;
    }

    Supplier<?> openReader(Parameters parameters) {
        Principal principal = parameters.principal();
        Selector selector = Selector.of(parameters.getTexts("selector"));
        for (String pattern : selector.patterns()) {
            Arguments.throwIfFailed(gateway.getValidator().validateName("selector", pattern));
            Arguments.throwIfFailed(Selector.isGlob(pattern) ? null : DeviceAccess.checkSubscribe(principal, pattern));
        }
        String name = gateway.getName(parameters, "name");
        CallOptions options = parameters.getCallOptions();
        ReaderSettings settings =
                new ReaderSettings(principal.token(), MAX_BUFFER_BYTES, MAX_POSITION_COUNT, MAX_SILENCE_MS);
        return () -> parameters.lease().memory.runListing(options.timeoutMs(), () -> {
            if (readers.size() >= maxReaderCount) {
                throw new PostriderException(
                        ErrorCode.UNAVAILABLE, "this node has " + maxReaderCount + " exclusive readers; use another");
            }
            String readerId = UUID.randomUUID().toString();
            readers.put(
                    readerId,
                    new HostedReader(
                            gateway.openReader(selector, name, settings, options)
                                    .join(),
                            principal));
            closeIfIdle(readerId);
            return Map.of("readerId", readerId);
        });
    }

    Supplier<Page> pollMessages(Parameters parameters) {
        HostedReader reader = getReader(parameters);
        long timeoutMs = parameters.getCallOptions().timeoutMs();
        long fromIndex = parameters.getInteger("fromIndex", 0, Parameters.MAX_INTEGER);
        long waitMs = parameters.getInteger("waitMs", 0, timeoutMs - 1, 0);
        parameters.lease().beginRead(timeoutMs);
        return () -> {
            List<LeasedMessage> leased = reader.readMessages(fromIndex, waitMs);
            List<JsonMessage> converted = convertMessages(reader, leased, parameters.lease().memory);
            return new Page(
                    IntStream.range(0, converted.size())
                            .mapToObj(index -> new JsonLeasedMessage(
                                    leased.get(index).mailbox(),
                                    leased.get(index).leaseId(),
                                    converted.get(index)))
                            .toList(),
                    fromIndex + converted.size());
        };
    }

    private static List<JsonMessage> convertMessages(
            HostedReader reader, List<LeasedMessage> leased, RequestMemory memory) {
        try {
            return SubscriptionEndpoints.convertMessages(
                    leased.stream().map(LeasedMessage::message).toList(), memory);
        } catch (PostriderException refusal) {
            if (refusal.isRetryable()) {
                throw refusal;
            }
            reader.skipMailbox(leased.getFirst());
            throw new PostriderException(
                    refusal.getCode(),
                    "mailbox '" + leased.getFirst().mailbox() + "' is not read: " + refusal.getMessage());
        }
    }

    /** The lease fences a late copy of this request. */
    CompletableFuture<Object> acknowledgeOffset(Parameters parameters) {
        String mailbox = gateway.getMailboxName(parameters);
        Arguments.throwIfFailed(DeviceAccess.checkSubscribe(parameters.principal(), mailbox));
        Operation operation = new Operation.Acknowledge(
                gateway.getName(parameters, "name"),
                parameters.getInteger("offset", 0, Parameters.MAX_INTEGER),
                parameters.principal().getName(),
                parameters.getInteger("leaseId", 1, Parameters.MAX_INTEGER));
        return gateway.runCall(
                "acknowledge",
                parameters.getCallOptions(),
                call -> gateway.executeOperation(
                        call, mailbox, 0, RequestId.NONE, operation, (_, _) -> call.complete(Map.of())));
    }

    Supplier<?> closeReader(Parameters parameters) {
        return endReader(parameters, ExclusiveSubscription::close);
    }

    Supplier<?> deleteSubscription(Parameters parameters) {
        Supplier<?> deletion =
                () -> endReader(parameters, ExclusiveSubscription::delete).get();
        long timeoutMs = parameters.getCallOptions().timeoutMs();
        return () -> parameters.lease().memory.runListing(timeoutMs, deletion);
    }

    private Supplier<?> endReader(
            Parameters parameters, Function<ExclusiveSubscription, CompletableFuture<Void>> ending) {
        HostedReader reader = getReader(parameters);
        readers.values().remove(reader);
        return ending.apply(reader.subscription).thenApply(_ -> Map.of())::join;
    }

    private HostedReader getReader(Parameters parameters) {
        HostedReader reader = readers.get(parameters.getText("readerId"));
        if (reader == null || !reader.principal.equals(parameters.principal())) {
            throw new PostriderException(
                    ErrorCode.SUBSCRIPTION_NOT_FOUND,
                    "this node has no reader with that readerId and token; open another");
        }
        return reader;
    }

    private void closeIfIdle(String readerId) {
        HostedReader reader = readers.get(readerId);
        if (reader == null) {
            return;
        }
        // Acknowledgements through any node keep the subscription active.
        long remainingMs = Math.max(
                IDLE_TIMEOUT_MS - reader.getIdleMs(), reader.subscription.isActive() ? ACTIVITY_CHECK_INTERVAL_MS : 0);
        if (remainingMs > 0) {
            CompletableFuture.delayedExecutor(remainingMs, TimeUnit.MILLISECONDS)
                    .execute(() -> closeIfIdle(readerId));
        } else {
            readers.remove(readerId);
            var _ = reader.subscription.close();
        }
    }
}
