package io.postrider.cli.api;

import io.postrider.cli.runtime.Arguments;
import io.postrider.cli.runtime.Call;
import io.postrider.cli.runtime.Namespace;
import io.postrider.cli.runtime.Options;
import io.postrider.cli.runtime.ScriptBridge;
import io.postrider.cli.runtime.ScriptValues;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.MailboxMove;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.model.MoveGain;
import io.postrider.protocol.model.RebalancingPolicy;
import io.postrider.protocol.model.Target;
import io.postrider.server.view.Views;
import java.util.List;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/** The script functions that create, describe, move and delete mailboxes. */
final class MailboxFunctions {
    private static final List<String> MAILBOX_KEYS = List.of(
            "name",
            "site",
            "machine",
            "node",
            "failureDomain",
            "groups",
            "params",
            "onError",
            "controller",
            "retention");
    private static final List<String> GROUP_KEYS = List.of("groups", "params", "onError");
    private static final List<String> MOVE_KEYS = List.of("name", "site", "machine", "node");

    private MailboxFunctions() {}

    static void defineFunctions(Namespace globals) {
        globals.defineFunction(
                "listNodes",
                1,
                call -> call.runOperation(call.getOptions(0), ClusterClient::listNodes).stream()
                        .map(Views::describeNode)
                        .toList());
        globals.defineProcedure("createMailbox", 2, MailboxFunctions::createMailbox);
        globals.defineProcedure("createMailboxes", 2, MailboxFunctions::createMailboxes);
        globals.defineProcedure("setMailboxTemplate", 2, MailboxFunctions::setMailboxTemplate);
        globals.defineProcedure(
                "removeMailboxTemplate",
                2,
                call -> call.runOperation(
                        call.getOptions(1), client -> client.removeMailboxTemplate(call.getString(0, "glob"))));
        globals.defineFunction(
                "listMailboxTemplates",
                1,
                call -> call.runOperation(call.getOptions(0), ClusterClient::listMailboxTemplates).stream()
                        .map(Views::describeTemplate)
                        .toList());
        globals.defineFunction(
                "listGlobSubscriptions",
                1,
                call -> call.runOperation(call.getOptions(0), ClusterClient::listGlobSubscriptions).stream()
                        .map(Views::describeGlobSubscription)
                        .toList());
        globals.defineProcedure("deleteMailbox", 2, call -> {
            Options options = call.getOptions(1, "force");
            call.runOperation(options, client -> client.deleteMailbox(call.getSelector(), options.getFlag("force")));
        });
        globals.defineFunction("listMailboxes", 2, call -> {
            Selector selector = call.getArguments().isEmpty() ? Selector.of("*") : call.getSelector();
            return call.runOperation(call.getOptions(1), client -> client.listMailboxes(selector)).stream()
                    .map(Views::describeMailbox)
                    .toList();
        });
        globals.defineFunction(
                "describeMailbox",
                2,
                call -> call.runOperation(call.getOptions(1), client -> client.describeMailbox(call.getName(0, "name")))
                        .map(Views::describeMailbox)
                        .orElse(null));
        globals.defineFunction("moveMailbox", 3, MailboxFunctions::moveMailbox);
        globals.defineFunction("moveMailboxes", 2, MailboxFunctions::moveMailboxes);
        globals.defineFunction("planMoves", 2, call -> {
            Options options = call.getOptions(1, "maxMoves", "minGain");
            double minGain = options.getNumber("minGain", MoveGain.DEFAULT_MIN_GAIN);
            int maxMoves = options.getNonNegativeInt("maxMoves", Integer.MAX_VALUE);
            return call
                    .runOperation(options, client -> client.planMoves(call.getSelector(), maxMoves, minGain))
                    .stream()
                    .map(Views::describeMove)
                    .toList();
        });
        globals.defineProcedure("setRebalancing", 2, MailboxFunctions::setRebalancing);
        globals.defineFunction(
                "getRebalancing",
                1,
                call -> Views.describeRebalancing(
                        call.runOperation(call.getOptions(0), ClusterClient::getRebalancing)));
        globals.defineProcedure("setController", 3, MailboxFunctions::setController);
    }

    private static void createMailbox(Call call) {
        Options options = readCreateOptions(call);
        checkGroupOptions(options);
        MailboxSpec mailbox = readMailbox(call.getRuntime().getValues(), call.getString(0, "name"), options);
        call.runOperation(options, client -> client.createMailbox(mailbox));
    }

    private static void setMailboxTemplate(Call call) {
        Options options = readCreateOptions(call);
        checkGroupOptions(options);
        MailboxSpec spec = readMailbox(call.getRuntime().getValues(), call.getString(0, "glob"), options);
        boolean isAtSenderSite = Views.SENDER_SITE.equals(spec.target().site());
        if (isAtSenderSite && spec.target().namesMachine()) {
            throw new IllegalArgumentException("the site 'sender' excludes the options 'machine' and 'node'");
        }
        Target target =
                isAtSenderSite ? Target.ANY.withSurvivesSite(spec.target().survivesSite()) : spec.target();
        MailboxTemplate template = new MailboxTemplate(
                new MailboxSpec(spec.name(), target, spec.groups(), spec.controller(), spec.retention()),
                isAtSenderSite);
        call.runOperation(options, client -> client.setMailboxTemplate(template));
    }

    private static void createMailboxes(Call call) {
        Options options = readCreateOptions(call);
        ScriptValues values = call.getRuntime().getValues();
        MailboxSpec defaults = readMailbox(values, "", options);
        List<MailboxSpec> mailboxes = Arguments.readList(call.getValue(0), "mailboxes", item -> {
            if (item.isString()) {
                checkGroupOptions(options);
                return new MailboxSpec(
                        item.asString(),
                        defaults.target(),
                        defaults.groups(),
                        defaults.controller(),
                        defaults.retention());
            }
            Options members = new Options(item, "an item of mailboxes", MAILBOX_KEYS);
            boolean hasOwnGroups = GROUP_KEYS.stream().anyMatch(key -> members.findValue(key) != null);
            if (hasOwnGroups || options.findValue("groups") == null) {
                members.addDefaults(options, GROUP_KEYS);
            }
            checkGroupOptions(members);
            MailboxSpec mailbox = readMailbox(values, members.getString("name"), members);
            return new MailboxSpec(
                    mailbox.name(),
                    (mailbox.target().hasLabels() ? mailbox : defaults)
                            .target()
                            .withSurvivesSite((members.findValue("failureDomain") == null ? defaults : mailbox)
                                    .target()
                                    .survivesSite()),
                    members.findValue("groups") == null ? defaults.groups() : mailbox.groups(),
                    mailbox.controller() == null ? defaults.controller() : mailbox.controller(),
                    mailbox.retention() == null ? defaults.retention() : mailbox.retention());
        });
        call.runOperation(options, client -> client.createMailboxes(mailboxes));
    }

    private static Options readCreateOptions(Call call) {
        return call.getOptions(1, MAILBOX_KEYS.stream().skip(1).toArray(String[]::new));
    }

    private static void checkGroupOptions(Options options) {
        if (options.findValue("groups") == null
                && GROUP_KEYS.stream().anyMatch(key -> options.findValue(key) != null)) {
            throw new IllegalArgumentException("the options 'params' and 'onError' need 'groups'");
        }
    }

    private static MailboxSpec readMailbox(ScriptValues values, String name, Options options) {
        ScriptBridge bridge = values.getBridge();
        Value groups = options.findValue("groups");
        Value controller = options.findValue("controller");
        return new MailboxSpec(
                name,
                options.getTarget(),
                groups == null
                        ? List.of()
                        : bridge.readGroups(groups, values.selectMembers(options, "params", "onError")),
                controller == null ? null : bridge.defineController(controller),
                HistoryFunctions.readRetention(options.findValue("retention")));
    }

    private static @Nullable Object moveMailbox(Call call) {
        Options members = call.getOptions(1, "site", "machine", "node");
        Target target = readMoveTarget(members);
        Options options = call.getValue(2).isNull() ? members : call.getOptions(2);
        List<Object> locations = Views.describeLocations(
                call.runOperation(options, client -> client.moveMailbox(call.getSelector(), target)));
        return call.hasBulkSelector()
                ? locations
                : locations.stream().findFirst().orElse(null);
    }

    private static Object moveMailboxes(Call call) {
        List<MailboxMove> moves = Arguments.readList(call.getValue(0), "moves", item -> {
            Options members = new Options(item, "an item of moves", MOVE_KEYS);
            return new MailboxMove(members.getString("name"), readMoveTarget(members));
        });
        return Views.describeLocations(call.runOperation(call.getOptions(1), client -> client.moveMailboxes(moves)));
    }

    private static Target readMoveTarget(Options members) {
        Target target = members.getTarget();
        if (target.equals(Target.ANY)) {
            throw new IllegalArgumentException("target must have a site, a machine or a node");
        }
        return target;
    }

    private static void setRebalancing(Call call) {
        if (call.getValue(0).equals(call.getRuntime().getValues().getUndefined())) {
            throw new IllegalArgumentException("selector is undefined; pass null to remove the policy");
        }
        Options options = call.getOptions(1, "maxMovesPerMinute", "minGain");
        RebalancingPolicy policy = call.getValue(0).isNull()
                ? null
                : new RebalancingPolicy(
                        call.getSelector().patterns(),
                        options.getNonNegativeInt("maxMovesPerMinute", RebalancingPolicy.DEFAULT_MAX_MOVES_PER_MINUTE),
                        options.getNumber("minGain", MoveGain.DEFAULT_MIN_GAIN));
        call.runOperation(options, client -> client.setRebalancing(policy));
    }

    private static void setController(Call call) {
        Value definition = call.getValue(1);
        if (call.getArguments().size() < 2) {
            throw new IllegalArgumentException("definition is missing; pass null to remove the controller");
        }
        ControllerScope scope = readScope(call.getValue(0));
        String source = definition.isNull() ? null : call.getBridge().defineController(definition);
        call.runOperation(call.getOptions(2), client -> client.setController(scope, source));
    }

    private static ControllerScope readScope(Value scope) {
        Options members = new Options(scope, "scope", List.of("site", "mailbox"));
        // An undefined site or mailbox must not widen the scope to the cluster.
        boolean hasSite = scope.hasMember("site");
        boolean hasMailbox = scope.hasMember("mailbox");
        if (scope.isNull() || (hasSite && hasMailbox)) {
            throw new IllegalArgumentException("scope must be {}, {site} or {mailbox}");
        }
        if (hasSite) {
            return ControllerScope.ofSite(members.getString("site"));
        }
        return hasMailbox ? ControllerScope.ofMailbox(members.getString("mailbox")) : ControllerScope.CLUSTER;
    }
}
