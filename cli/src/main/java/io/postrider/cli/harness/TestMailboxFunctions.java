package io.postrider.cli.harness;

import io.postrider.cli.runtime.Arguments;
import io.postrider.cli.runtime.Call;
import io.postrider.cli.runtime.Namespace;
import io.postrider.cli.runtime.Options;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** {@code createTestMailbox} and the methods of its result. The engine starts at the first call. */
public final class TestMailboxFunctions implements AutoCloseable {
    private final Supplier<Limits> readLimits;
    private @Nullable LocalEngine engine;

    public TestMailboxFunctions(Supplier<Limits> readLimits) {
        this.readLimits = readLimits;
    }

    public void defineFunctions(Namespace globals) {
        globals.defineFunction("createTestMailbox", 2, this::createMailbox);
    }

    @Override
    public void close() {
        if (engine != null) {
            engine.close();
        }
    }

    private Value createMailbox(Call call) {
        Options options = call.getOptions(1, "groups", "params", "onError", "site", "machine", "nowMs");
        Value nowMs = options.findValue("nowMs");
        Value groups = options.findValue("groups");
        if (groups == null && (options.findValue("params") != null || options.findValue("onError") != null)) {
            throw new IllegalArgumentException("the options 'params' and 'onError' need 'groups' in the same object");
        }
        if (engine == null) {
            engine = new LocalEngine(readLimits.get());
        }
        TestMailbox mailbox = new TestMailbox(
                engine,
                call.getString(0, "name"),
                options.getTarget(),
                nowMs == null ? 0 : readMilliseconds(nowMs, "nowMs"));
        if (groups != null) {
            readGroups(call, groups, options).forEach(mailbox::attachGroup);
        }
        return createObject(new Namespace(call.getRuntime()), mailbox);
    }

    private static Value createObject(Namespace methods, TestMailbox mailbox) {
        methods.defineProcedure("send", 2, call -> {
            Options options = new Options(call.getValue(1), "options", List.of("sender"));
            String sender = Objects.requireNonNullElse(options.findString("sender"), "test");
            mailbox.sendMessage(sender, call.getBridge().encode(call.getValue(0)));
        });
        methods.defineProcedure(
                "advanceTime", 1, call -> mailbox.advanceTime(readMilliseconds(call.getValue(0), "durationMs")));
        methods.defineFunction("getNowMs", 0, _ -> mailbox.getNowMs());
        methods.defineFunction("getBriefcase", 1, call -> mailbox.getBriefcase(call.getName(0, "group")));
        methods.defineFunction("takeEffects", 0, _ -> {
            List<Object> effects = List.copyOf(mailbox.effects);
            mailbox.effects.clear();
            return effects;
        });
        methods.defineProcedure(
                "move",
                1,
                call -> mailbox.move(new Options(call.getValue(0), "target", List.of("site", "machine")).getTarget()));
        methods.defineProcedure("failOver", 0, _ -> mailbox.failOver());
        methods.defineProcedure(
                "attachGroup",
                2,
                call -> readGroups(call, call.getValue(0), call.getOptions(1, "params", "onError", "maxLagMs"))
                        .forEach(mailbox::attachGroup));
        methods.defineProcedure(
                "replaceGroup",
                2,
                call -> readGroups(call, call.getValue(0), call.getOptions(1, "params", "onError", "maxLagMs"))
                        .forEach(mailbox::replaceGroup));
        methods.defineFunction("detachGroup", 1, call -> mailbox.detachGroup(call.getName(0, "group")));
        return methods.getObject();
    }

    private static List<GroupSpec> readGroups(Call call, Value groups, Options options) {
        return call.getBridge()
                .readGroups(
                        groups,
                        call.getRuntime()
                                .getValues()
                                .selectMembers(options, "params", "onError", "timeoutMs", "maxLagMs"));
    }

    private static long readMilliseconds(Value value, String parameterName) {
        if (!value.fitsInLong() || value.asLong() < 0 || value.asLong() >= 1L << 53) {
            throw Arguments.createTypeError(value, parameterName, "a non-negative safe integer");
        }
        return value.asLong();
    }
}
