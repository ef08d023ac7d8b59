package io.postrider.cli.api;

import io.postrider.cli.runtime.Arguments;
import io.postrider.cli.runtime.ControlRuntime;
import io.postrider.cli.runtime.Namespace;
import io.postrider.cli.runtime.Options;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.ExclusiveSubscription;
import io.postrider.protocol.client.LeasedMessage;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.codec.Slice;
import io.postrider.server.view.Views;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** {@code openSubscription} and the methods of its result. */
final class SubscriptionFunctions {
    private static final int DEFAULT_POLL_TIMEOUT_MS = 5000;

    private SubscriptionFunctions() {}

    static void defineFunctions(Namespace globals) {
        globals.defineFunction("openSubscription", 3, call -> {
            String name = call.getString(1, "name");
            Options options = call.getOptions(2, "reader", "exclusive");
            String reader = options.findString("reader");
            if (options.getFlag("exclusive")) {
                return createExclusiveObject(
                        call.getRuntime(),
                        call.runOperation(
                                options, client -> client.openExclusiveSubscription(call.getSelector(), name, reader)));
            }
            String mailbox = call.getName(0, "mailbox");
            return createObject(
                    call.getRuntime(),
                    call.runOperation(options, client -> client.openSubscription(mailbox, name, reader)));
        });
    }

    private static Value createExclusiveObject(ControlRuntime runtime, ExclusiveSubscription subscription) {
        Namespace methods = new Namespace(runtime);
        definePoll(runtime, methods, subscription::poll, leased -> {
            Map<String, @Nullable Object> view = Views.describeMessage(leased.message());
            view.put("mailbox", leased.mailbox());
            view.put("leaseId", leased.leaseId());
            return view;
        });
        methods.defineProcedure("acknowledge", 1, call -> {
            Value messages = call.getValue(0);
            call.awaitResult(subscription.acknowledge(
                    messages.hasIterator()
                            ? Arguments.readList(messages, "messages", SubscriptionFunctions::readMessage)
                            : List.of(readMessage(messages))));
        });
        methods.defineProcedure("close", 0, call -> call.awaitResult(subscription.close()));
        methods.defineProcedure("delete", 0, call -> call.awaitResult(subscription.delete()));
        return methods.getObject();
    }

    /** Reads only the members that an acknowledgement needs. */
    private static LeasedMessage readMessage(Value message) {
        if (!message.hasMember("mailbox")
                || !Stream.of("leaseId", "offset")
                        .allMatch(key ->
                                message.hasMember(key) && message.getMember(key).fitsInLong())) {
            throw Arguments.createTypeError(message, "message", "a result of poll, with mailbox, leaseId and offset");
        }
        return new LeasedMessage(
                Arguments.readString(message.getMember("mailbox"), "mailbox"),
                message.getMember("leaseId").asLong(),
                new Message(message.getMember("offset").asLong(), "", 0, 0, new EncodedValue(Slice.EMPTY)));
    }

    private static <T> void definePoll(
            ControlRuntime runtime,
            Namespace methods,
            LongFunction<CompletableFuture<List<T>>> poller,
            Function<T, Map<String, @Nullable Object>> describer) {
        // Holds the page of a poll that was interrupted before it returned.
        AtomicReference<@Nullable CompletableFuture<List<T>>> unreturnedPoll = new AtomicReference<>();
        methods.defineFunction("poll", 1, call -> {
            int timeoutMs = call.getValue(0).isNumber()
                    ? Arguments.readNonNegativeInt(call.getValue(0), "timeoutMs")
                    : call.getOptions(0).getNonNegativeInt("timeoutMs", DEFAULT_POLL_TIMEOUT_MS);
            CompletableFuture<List<T>> poll = unreturnedPoll.get();
            if (poll == null
                    || poll.state() != Future.State.SUCCESS
                    || poll.resultNow().isEmpty()) {
                poll = poller.apply(timeoutMs);
                unreturnedPoll.set(poll);
            }
            Value page = runtime.getValues()
                    .convertTree(call.awaitResult(poll).stream().map(describer).toList());
            unreturnedPoll.set(null);
            return page;
        });
    }

    private static Value createObject(ControlRuntime runtime, Subscription subscription) {
        Namespace methods = new Namespace(runtime);
        definePoll(runtime, methods, subscription::poll, Views::describeMessage);
        methods.defineProcedure("acknowledge", 1, call -> {
            Value offset = call.getValue(0);
            if (!offset.fitsInLong()) {
                throw Arguments.createTypeError(offset, "offset", "an integer");
            }
            call.awaitResult(subscription.acknowledge(offset.asLong()));
        });
        methods.defineProcedure("close", 0, call -> call.awaitResult(subscription.close()));
        methods.defineProcedure("delete", 0, call -> call.awaitResult(subscription.delete()));
        return methods.getObject();
    }
}
