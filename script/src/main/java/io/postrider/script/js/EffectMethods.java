package io.postrider.script.js;

import com.oracle.truffle.api.strings.TruffleString;
import com.oracle.truffle.js.runtime.JSRealm;
import com.oracle.truffle.js.runtime.JSRuntime;
import com.oracle.truffle.js.runtime.objects.JSObject;
import com.oracle.truffle.js.runtime.objects.Null;
import com.oracle.truffle.js.runtime.objects.Undefined;
import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.script.worker.EffectBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The methods of {@code ctx}. Each converts its arguments to an {@link Effect}. */
final class EffectMethods {
    private final JSRealm realm;
    private final Limits limits;
    private final ContextObject context;
    private final JsEncoder encoder;
    private final GroupValues groupValues;

    EffectMethods(JSRealm realm, Limits limits, ContextObject context) {
        this.realm = realm;
        this.limits = limits;
        this.context = context;
        encoder = new JsEncoder(realm, limits, JsEncoder.Mode.MESSAGE);
        groupValues = new GroupValues(realm, encoder);
    }

    void defineMethods(HostFunctions functions, EffectBuffer effects) {
        BiConsumer<String, Function<HostFunctions.Arguments, Effect>> definer =
                (name, reader) -> functions.defineMethod(realm, context, name, arguments -> {
                    effects.addEffect(reader.apply(arguments));
                    return Undefined.instance;
                });
        definer.accept(
                "send", arguments -> new Effect.Send(readMailbox(arguments), encoder.encode("body", arguments.get(1))));
        definer.accept("setTimer", EffectMethods::readSetTimer);
        definer.accept(
                "cancelTimer", arguments -> new Effect.CancelTimer(Options.requireString("name", arguments.get(0))));
        definer.accept("log", EffectMethods::readLog);
        definer.accept("moveMailbox", this::readMove);
        definer.accept("createMailbox", this::readCreate);
        definer.accept("deleteMailbox", this::readDelete);
        definer.accept("attachGroup", this::readAttach);
        definer.accept("detachGroup", EffectMethods::readDetach);
    }

    private static Effect readSetTimer(HostFunctions.Arguments arguments) {
        return new Effect.SetTimer(
                Options.requireString("name", arguments.get(0)),
                Options.requireDuration("delayMs", arguments.get(1)),
                new Options("options", arguments.get(2), "repeat").getFlag("repeat"));
    }

    private static Effect readLog(HostFunctions.Arguments arguments) {
        return new Effect.Log(IntStream.range(0, arguments.getCount())
                .mapToObj(index ->
                        JSRuntime.toDisplayString(arguments.get(index), true).toString())
                .collect(Collectors.joining(" ")));
    }

    private Effect readMove(HostFunctions.Arguments arguments) {
        boolean movesItself = arguments.get(0) instanceof JSObject;
        Target target =
                new Options("target", arguments.get(movesItself ? 0 : 1), "site", "machine", "node").getTarget();
        return new Effect.MoveMailbox(
                movesItself ? context.getGroup().getMailboxValue().toString() : readMailbox(arguments), target);
    }

    private Effect readDelete(HostFunctions.Arguments arguments) {
        // An undefined name is an error, so that a missing property cannot delete this mailbox.
        String mailbox =
                arguments.getCount() == 0 ? context.getGroup().getMailboxValue().toString() : readMailbox(arguments);
        return new Effect.DeleteMailbox(mailbox, readForce(arguments.get(1)));
    }

    private Effect readCreate(HostFunctions.Arguments arguments) {
        Options options = new Options(
                "options", arguments.get(1), "site", "machine", "node", "groups", "controller", "params", "onError");
        Object groups = options.find("groups");
        Object controller = options.find("controller");
        return new Effect.CreateMailbox(new MailboxSpec(
                readMailbox(arguments),
                options.getTarget(),
                groups == null ? List.of() : groupValues.readGroups(groups, options),
                controller == null || controller == Null.instance ? null : readController(controller)));
    }

    private String readController(Object controller) {
        String text = controller instanceof TruffleString source
                ? source.toString()
                : new DefinitionPrinter(realm, limits, "controller", controller).getText();
        DefinitionSource.checkText(text, new SourceMap("controller", ""));
        return text;
    }

    private Effect readAttach(HostFunctions.Arguments arguments) {
        Options options = new Options("options", arguments.get(2), "params", "onError", "timeoutMs");
        return new Effect.AttachGroups(readMailbox(arguments), groupValues.readGroups(arguments.get(1), options));
    }

    private static Effect readDetach(HostFunctions.Arguments arguments) {
        Object group = arguments.get(1);
        return new Effect.DetachGroup(
                readMailbox(arguments),
                group instanceof JSObject
                        ? new Options("group", group).getString("name")
                        : Options.requireString("group", group),
                readForce(arguments.get(2)));
    }

    private static String readMailbox(HostFunctions.Arguments arguments) {
        return Options.requireString("mailbox", arguments.get(0));
    }

    private static boolean readForce(Object options) {
        return new Options("options", options, "force").getFlag("force");
    }
}
