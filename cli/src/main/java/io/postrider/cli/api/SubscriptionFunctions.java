package io.postrider.cli.api;

import io.postrider.cli.runtime.Arguments;
import io.postrider.cli.runtime.ControlRuntime;
import io.postrider.cli.runtime.Namespace;
import io.postrider.cli.runtime.Options;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import io.postrider.server.view.Views;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** {@code openSubscription} and the methods of its result. */
final class SubscriptionFunctions {
    private static final int DEFAULT_POLL_TIMEOUT_MS = 5000;

    private SubscriptionFunctions() {}

    static void defineFunctions(Namespace globals) {
        globals.defineFunction("openSubscription", 3, call -> {
            String mailbox = call.getName(0, "mailbox");
            String name = call.getString(1, "name");
            Options options = call.getOptions(2, "reader");
            return createObject(
                    call.getRuntime(),
                    call.runOperation(
                            options, client -> client.openSubscription(mailbox, name, options.findString("reader"))));
        });
    }

    private static Value createObject(ControlRuntime runtime, Subscription subscription) {
        Namespace methods = new Namespace(runtime);
        // Holds the page of a poll that was interrupted before it returned.
        AtomicReference<@Nullable Future<List<Message>>> unreturnedPoll = new AtomicReference<>();
        methods.defineFunction("poll", 1, call -> {
            int timeoutMs = call.getValue(0).isNumber()
                    ? Arguments.readNonNegativeInt(call.getValue(0), "timeoutMs")
                    : call.getOptions(0).getNonNegativeInt("timeoutMs", DEFAULT_POLL_TIMEOUT_MS);
            Future<List<Message>> poll = unreturnedPoll.get();
            if (poll == null
                    || poll.state() != Future.State.SUCCESS
                    || poll.resultNow().isEmpty()) {
                poll = subscription.poll(timeoutMs);
                unreturnedPoll.set(poll);
            }
            Value page = runtime.getValues()
                    .convertTree(call.awaitResult(poll).stream()
                            .map(Views::describeMessage)
                            .toList());
            unreturnedPoll.set(null);
            return page;
        });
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
