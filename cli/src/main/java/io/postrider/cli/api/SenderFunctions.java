package io.postrider.cli.api;

import io.postrider.cli.runtime.Arguments;
import io.postrider.cli.runtime.Call;
import io.postrider.cli.runtime.ControlRuntime;
import io.postrider.cli.runtime.Namespace;
import io.postrider.cli.runtime.Options;
import io.postrider.client.Sender;
import io.postrider.client.SenderOptions;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.codec.Slice;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** {@code sendMessage}, {@code openSender} and the methods of a sender. */
final class SenderFunctions {
    private SenderFunctions() {}

    static void defineFunctions(Namespace globals) {
        globals.defineProcedure("sendMessage", 3, call -> {
            CallOptions options = call.getOptions(2).getCallOptions();
            call.awaitResult(
                    call.getRuntime().getClient().sendMessage(call.getName(0, "mailbox"), readBody(call), options));
        });
        globals.defineFunction("openSender", 2, SenderFunctions::openSender);
    }

    private static Value openSender(Call call) {
        boolean hasName = call.getValue(0).isString();
        int optionsIndex = hasName || call.getValue(0).isNull() ? 1 : 0;
        if (!call.getValue(optionsIndex + 1).isNull()) {
            throw Arguments.createTypeError(call.getValue(0), "name", "a string or null if options follow");
        }
        Options options = call.getOptions(optionsIndex, "site");
        SenderOptions senderOptions = new SenderOptions(
                hasName ? call.getString(0, "name") : null,
                Objects.requireNonNullElse(options.findString("site"), ""),
                options.getCallOptions().timeoutMs());
        return createObject(
                call.getRuntime(),
                call.awaitResult(call.getRuntime().getClient().openSender(senderOptions)));
    }

    private static Value createObject(ControlRuntime runtime, Sender sender) {
        Namespace methods = new Namespace(runtime);
        methods.defineProcedure("send", 3, call -> {
            Long sentAtMs = findSentAtMs(call);
            if (sentAtMs == null) {
                sender.send(call.getName(0, "mailbox"), readBody(call));
            } else {
                sender.send(call.getName(0, "mailbox"), readBody(call), sentAtMs);
            }
        });
        methods.defineFunction("trySend", 3, call -> {
            Long sentAtMs = findSentAtMs(call);
            return sentAtMs == null
                    ? sender.trySend(call.getName(0, "mailbox"), readBody(call))
                    : sender.trySend(call.getName(0, "mailbox"), readBody(call), sentAtMs);
        });
        methods.defineProcedure(
                "promiseTime",
                2,
                call -> call.awaitResult(
                        sender.promiseTime(call.getName(0, "mailbox"), readTimeMs(call.getValue(1), "untilMs"))));
        methods.defineProcedure(
                "handOver",
                2,
                call -> call.awaitResult(sender.handOver(call.getName(0, "mailbox"), call.getName(1, "successor"))));
        methods.defineFunction(
                "getLastSequence", 1, call -> call.awaitResult(sender.getLastSequence(call.getName(0, "mailbox"))));
        methods.defineProcedure("flush", 1, call -> awaitFlush(call, sender::flush, sender::flush));
        // An interrupt cancels only the copy, because a cancelled close discards the buffered messages.
        methods.defineProcedure(
                "close",
                1,
                call -> awaitFlush(
                        call,
                        () -> sender.close().copy(),
                        options -> sender.close(options).copy()));
        return methods.getObject();
    }

    private static void awaitFlush(
            Call call,
            Supplier<CompletableFuture<Void>> withSenderTimeout,
            Function<CallOptions, CompletableFuture<Void>> withCallTimeout) {
        Options options = call.getOptions(0);
        call.awaitResult(
                options.findValue("timeoutMs") == null
                        ? withSenderTimeout.get()
                        : withCallTimeout.apply(options.getCallOptions()));
    }

    private static @Nullable Long findSentAtMs(Call call) {
        Value value = call.getArguments().size() < 3
                ? null
                : new Options(call.getValue(2), "options", List.of("sentAtMs")).findValue("sentAtMs");
        return value == null ? null : readTimeMs(value, "sentAtMs");
    }

    private static long readTimeMs(Value value, String name) {
        if (!value.isNumber() || !value.fitsInDouble() || !(Math.abs(value.asDouble()) < 0x1p53)) {
            throw Arguments.createTypeError(value, name, "milliseconds since the Unix epoch");
        }
        return (long) value.asDouble();
    }

    private static EncodedValue readBody(Call call) {
        if (call.getArguments().size() < 2) {
            throw new IllegalArgumentException("body is missing");
        }
        return new EncodedValue(Slice.of(call.getBridge().encode(call.getValue(1))));
    }
}
