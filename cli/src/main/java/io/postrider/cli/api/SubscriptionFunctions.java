package io.postrider.cli.api;

import io.postrider.cli.runtime.Arguments;
import io.postrider.cli.runtime.ControlRuntime;
import io.postrider.cli.runtime.Namespace;
import io.postrider.cli.runtime.Options;
import io.postrider.protocol.client.Subscription;
import io.postrider.server.view.Views;
import org.graalvm.polyglot.Value;

/** {@code openSubscription} and the methods of its result. */
final class SubscriptionFunctions {
    private static final int DEFAULT_POLL_TIMEOUT_MS = 5000;

    private SubscriptionFunctions() {}

    static void defineFunctions(Namespace globals) {
        globals.defineFunction("openSubscription", call -> {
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
        methods.defineFunction("poll", call -> {
            int timeoutMs = call.getValue(0).isNumber()
                    ? Arguments.readNonNegativeInt(call.getValue(0), "timeoutMs")
                    : call.getOptions(0).getNonNegativeInt("timeoutMs", DEFAULT_POLL_TIMEOUT_MS);
            return call.awaitResult(subscription.poll(timeoutMs)).stream()
                    .map(Views::describeMessage)
                    .toList();
        });
        methods.defineProcedure("acknowledge", call -> {
            Value offset = call.getValue(0);
            if (!offset.fitsInLong()) {
                throw Arguments.createTypeError(offset, "offset", "an integer");
            }
            call.awaitResult(subscription.acknowledge(offset.asLong()));
        });
        methods.defineProcedure("close", call -> call.awaitResult(subscription.close()));
        methods.defineProcedure("delete", call -> call.awaitResult(subscription.delete()));
        return methods.getObject();
    }
}
