package io.postrider.server.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import io.postrider.protocol.calls.Arguments;
import io.postrider.protocol.calls.Call;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DeviceAccess;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Principal;
import io.postrider.routing.ClusterAccess;
import io.postrider.transport.TokenSigner;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads mailboxes through durable cursors. The caller keeps the read position, so any node can serve each request. */
final class SubscriptionEndpoints {
    static final List<String> NAMES =
            List.of("mailbox", "name", "mailboxId", "location", "sessionId", "requestSequence");

    private static final int PAGE_BYTES = 512 << 10;

    /** References let a body of 100 bytes expand to 16 MiB, so the stored size does not bound a response. */
    private static final int PAGE_JSON_BYTES = 8 * PAGE_BYTES;

    private final Gateway gateway;
    private final LocationHandles locations;

    record Opened(String mailboxId, long nextOffset, String location) {}

    record Page(
            List<JsonMessage> messages,
            long nextOffset,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String location) {}

    record JsonMessage(
            long offset,
            String sender,
            long sequence,
            long acceptedAtMs,
            @JsonRawValue String body) {}

    private record Key(String mailbox, long mailboxId, String name, String location) {}

    private record Polled(DataResponse.Page page, String locationUpdate) {}

    SubscriptionEndpoints(Gateway gateway, TokenSigner signer) {
        this.gateway = gateway;
        locations = new LocationHandles(signer, gateway.getRouter().getLocator());
    }

    CompletableFuture<Object> openSubscription(Parameters parameters) {
        return runOperation(parameters, name -> new Operation.OpenSubscription(name, false));
    }

    CompletableFuture<Object> acknowledgeOffset(Parameters parameters) {
        long offset = parameters.getInteger("offset", 0, Parameters.MAX_INTEGER);
        return runOperation(parameters, name -> new Operation.Acknowledge(name, offset));
    }

    CompletableFuture<Object> deleteSubscription(Parameters parameters) {
        return runOperation(parameters, Operation.DeleteSubscription::new);
    }

    Supplier<Page> pollMessages(Parameters parameters) {
        Key key = readKey(parameters);
        CallOptions options = parameters.getCallOptions();
        long fromOffset = parameters.getInteger("fromOffset", 0, Parameters.MAX_INTEGER, 0);
        long waitMs = parameters.getInteger("waitMs", 0, options.timeoutMs() - 1, 0);
        Principal principal = parameters.principal();
        ReplyLease lease = parameters.lease();
        lease.beginRead(options.timeoutMs());
        CompletableFuture<Polled> page =
                gateway.runCall("poll", options, call -> startPoll(call, key, principal, lease, fromOffset, waitMs));
        return () -> convertPage(page.join(), lease.memory);
    }

    private void startPoll(
            Call<Polled> call, Key key, Principal principal, ReplyLease lease, long fromOffset, long waitMs) {
        locations.adoptLocation(key.mailbox(), key.mailboxId(), key.location());
        Consumer<DataResponse.Page> complete = page ->
                call.complete(new Polled(page, locations.formatUpdate(key.mailbox(), key.mailboxId(), key.location())));
        var request =
                new DataRequest.Fetch(key.mailboxId(), key.name(), principal.getName(), fromOffset, PAGE_BYTES, 0, 0);
        new PollCall(gateway.getRouter(), call, key.mailbox(), request, lease, complete).startPoll(waitMs);
    }

    private CompletableFuture<Object> runOperation(Parameters parameters, Function<String, Operation> factory) {
        Key key = readKey(parameters);
        Operation operation = DeviceAccess.bindOwner(factory.apply(key.name()), parameters.principal());
        var clientRequest = SubscriptionChange.ClientRequest.parseOptional(parameters);
        return gateway.runCall(operation.getClass().getSimpleName(), parameters.getCallOptions(), call -> {
            locations.adoptLocation(key.mailbox(), key.mailboxId(), key.location());
            ClusterAccess.OperationCallback onSuccess = (mailboxId, result) -> call.complete(
                    result instanceof OperationResult.Messages cursor
                            ? new Opened(
                                    Long.toString(mailboxId),
                                    cursor.nextOffset(),
                                    locations.formatLocation(key.mailbox(), mailboxId))
                            : Map.of());
            new SubscriptionChange(
                            gateway, call, parameters, key.mailbox(), key.name(), operation, clientRequest, onSuccess)
                    .startChange(key.mailboxId());
        });
    }

    private Key readKey(Parameters parameters) {
        String mailbox = gateway.getName(parameters, "mailbox");
        Arguments.throwIfFailed(DeviceAccess.checkSubscribe(parameters.principal(), mailbox));
        return new Key(
                mailbox,
                parameters.getInteger("mailboxId", 1, Long.MAX_VALUE, 0),
                gateway.getName(parameters, "name"),
                parameters.getText("location", ""));
    }

    private static Page convertPage(Polled polled, RequestMemory memory) {
        DataResponse.Page page = polled.page();
        List<Message> messages = new ArrayList<>();
        for (ByteReader reader = new ByteReader(page.records()); reader.hasRemaining(); ) {
            messages.add(Message.readRecord(reader.readLong(), reader));
        }
        List<JsonMessage> converted = convertMessages(messages, memory);
        long nextOffset = converted.size() < messages.size()
                ? messages.get(converted.size()).offset()
                : page.nextOffset();
        return new Page(converted, nextOffset, polled.locationUpdate());
    }

    /** Returns the prefix of {@code messages} that fits a response. */
    static List<JsonMessage> convertMessages(List<Message> messages, RequestMemory memory) {
        List<JsonMessage> converted = new ArrayList<>();
        long jsonBytes = 0;
        for (Message message : messages) {
            byte[] body = jsonBytes < PAGE_JSON_BYTES ? convertBody(message, memory, converted.isEmpty()) : null;
            if (body == null) {
                break;
            }
            jsonBytes += body.length;
            converted.add(new JsonMessage(
                    message.offset(),
                    message.sender(),
                    message.sequence(),
                    message.acceptedAtMs(),
                    new String(body, StandardCharsets.UTF_8)));
        }
        return converted;
    }

    /** One body must not keep a reader from the others. Returns null if the page must end before a body for which the heap has no space. */
    private static byte @Nullable [] convertBody(Message message, RequestMemory memory, boolean isFirst) {
        try {
            return memory.convertToJson(
                    "the message at offset " + message.offset(), message.body().bytes(), tree -> tree);
        } catch (MalformedDataException exception) {
            return Reply.encodeJson(Reply.MAPPER.createObjectNode().put("$unreadable", exception.getMessage()));
        } catch (PostriderException refusal) {
            if (isFirst) {
                throw refusal;
            }
            return null;
        }
    }
}
