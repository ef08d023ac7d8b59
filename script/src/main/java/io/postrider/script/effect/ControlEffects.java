package io.postrider.script.effect;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.protocol.topology.FailureDomain;
import io.postrider.protocol.value.ValueType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the calls of the {@code ctx} methods that have options to effects. */
public final class ControlEffects {
    private ControlEffects() {}

    /** Throws {@link IllegalArgumentException} unless the encoded array {@code values} holds valid arguments. */
    public static Effect parseCall(String method, Slice values) {
        Argument arguments = new Argument("arguments", values);
        if (method.equals("setTimer")) {
            Argument options = arguments.getElement(2, "options").checkKeys("repeat", "from");
            return new Effect.SetTimer(
                    arguments.getElement(0, "name").requireString(),
                    arguments.getElement(1, "delayMs").requireDuration(),
                    options.getProperty("repeat").readFlag(),
                    readOrigin(options.getProperty("from").findString()),
                    (int) arguments.getElement(3, "laterRunCount").requireDuration());
        }
        String mailbox = arguments.getElement(0, "mailbox").requireString();
        return switch (method) {
            case "moveMailbox" ->
                new Effect.MoveMailbox(
                        mailbox, readTarget(arguments.getElement(1, "target").checkKeys("site", "machine", "node")));
            case "deleteMailbox" -> new Effect.DeleteMailbox(mailbox, readFlag(arguments, 1, "force"));
            case "createMailbox" -> readCreation(mailbox, arguments.getElement(1, "options"));
            case "attachGroup" ->
                new Effect.AttachGroups(
                        mailbox,
                        GroupArguments.readGroups(
                                arguments.getElement(1, "groups"),
                                arguments
                                        .getElement(2, "options")
                                        .checkKeys("params", "onError", "timeoutMs", "maxLagMs")));
            case "detachGroup" -> {
                Argument group = arguments.getElement(1, "group");
                Argument name = group.getType() == ValueType.OBJECT ? group.getProperty("name") : group;
                yield new Effect.DetachGroup(mailbox, name.requireString(), readFlag(arguments, 2, "force"));
            }
            default -> throw new IllegalArgumentException("ctx has no method '" + method + "'");
        };
    }

    private static TimerOrigin readOrigin(@Nullable String from) {
        return switch (from) {
            case null -> TimerOrigin.EVENT;
            case "event" -> TimerOrigin.EVENT;
            case "run" -> TimerOrigin.RUN;
            default -> throw new IllegalArgumentException("options.from is '" + from + "'; expected 'event' or 'run'");
        };
    }

    private static Effect readCreation(String mailbox, Argument options) {
        options.checkKeys(
                "site", "machine", "node", "failureDomain", "groups", "controller", "params", "onError", "retention");
        Argument groups = options.getProperty("groups");
        Argument controller = options.getProperty("controller");
        return new Effect.CreateMailbox(new MailboxSpec(
                mailbox,
                readTarget(options)
                        .withSurvivesSite(FailureDomain.isSiteOption(
                                options.getProperty("failureDomain").findString())),
                groups.isDefined() ? GroupArguments.readGroups(groups, options) : List.of(),
                controller.getType() == ValueType.NULL ? null : controller.requireString(),
                readRetention(options.getProperty("retention"))));
    }

    private static @Nullable Retention readRetention(Argument retention) {
        if (retention.checkKeys("maxAgeMs", "maxBytes").getType() == ValueType.NULL) {
            return null;
        }
        Argument maxAgeMs = retention.getProperty("maxAgeMs");
        Argument maxBytes = retention.getProperty("maxBytes");
        return Retention.ofLimits(
                maxAgeMs.isDefined() ? maxAgeMs.requireDuration() : null,
                maxBytes.isDefined() ? maxBytes.requireDuration() : null);
    }

    private static Target readTarget(Argument options) {
        return new Target(
                options.getProperty("site").findString(),
                options.getProperty("machine").findString(),
                options.getProperty("node").findString());
    }

    private static boolean readFlag(Argument arguments, int optionsIndex, String key) {
        return arguments
                .getElement(optionsIndex, "options")
                .checkKeys(key)
                .getProperty(key)
                .readFlag();
    }
}
