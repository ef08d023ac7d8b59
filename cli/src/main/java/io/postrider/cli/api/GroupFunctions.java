package io.postrider.cli.api;

import io.postrider.cli.io.Output;
import io.postrider.cli.runtime.Call;
import io.postrider.cli.runtime.Namespace;
import io.postrider.cli.runtime.Options;
import io.postrider.cli.runtime.ScriptValues;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.DetachedGroup;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.history.ReplayOptions;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.server.view.Views;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.graalvm.polyglot.Value;

/** The script functions that manage handler groups and read their results. */
final class GroupFunctions {
    private GroupFunctions() {}

    static void defineFunctions(Namespace globals) {
        globals.defineFunction("defineGroup", 2, call -> {
            String name = call.getString(0, "name");
            return call.getBridge().createGroupValue(name, call.getBridge().defineGroup(name, call.getValue(1)));
        });
        globals.defineFunction("attachGroup", 3, GroupFunctions::attachGroup);
        globals.defineFunction("replaceGroup", 3, GroupFunctions::replaceGroup);
        globals.defineFunction("detachGroup", 3, GroupFunctions::detachGroup);
        globals.defineProcedure("resumeGroup", 3, call -> {
            Options options = call.getOptions(2, "skip");
            String group = call.getName(1, "group");
            call.runOperation(
                    options, client -> client.resumeGroup(call.getSelector(), group, options.getFlag("skip")));
        });
        globals.defineFunction("waitUntilHandled", 2, GroupFunctions::waitUntilHandled);
        globals.defineFunction("getBriefcase", 3, call -> {
            String mailbox = call.getName(0, "mailbox");
            return call.runOperation(
                    call.getOptions(2), client -> client.getBriefcase(mailbox, call.getName(1, "group")));
        });
        globals.defineFunction("getBriefcases", 3, call -> {
            String group = call.getName(1, "group");
            Map<String, EncodedValue> briefcases =
                    call.runOperation(call.getOptions(2), client -> client.getBriefcases(call.getSelector(), group));
            return call.getRuntime().getValues().convertBriefcases(briefcases);
        });
        RepairFunctions.defineFunctions(globals);
        ReplayFunctions.defineFunctions(globals);
    }

    private static Object attachGroup(Call call) {
        Options options = call.getOptions(
                2, "params", "onError", "maxLagMs", "callTimeoutMs", "force", "from", "replayEffects", "shadow");
        ReplayOptions replay = ReplayFunctions.readOptions(options, false);
        if (replay != null) {
            return ReplayFunctions.reportSkippedEvents(
                    call,
                    "attachGroup",
                    installGroups(
                            call, options, (client, groups) -> client.attachGroup(call.getSelector(), groups, replay)));
        }
        Map<String, Long> missedCounts = installGroups(
                call,
                options,
                (client, groups) -> client.attachGroup(call.getSelector(), groups, options.getFlag("force")));
        if (missedCounts.isEmpty()) {
            return call.getRuntime().getValues().getUndefined();
        }
        String warning = "attachGroup: the first group missed "
                + missedCounts.values().stream().mapToLong(Long::longValue).sum()
                + " messages that subscribers had acknowledged in '"
                + missedCounts.keySet().iterator().next() + "'"
                + (missedCounts.size() > 1 ? " and " + (missedCounts.size() - 1) + " more mailboxes" : "");
        call.getRuntime().getOutput().err().println(Output.escapeControlCharacters(warning));
        return missedCounts;
    }

    private static Object replaceGroup(Call call) {
        Options options = call.getOptions(
                2, "params", "onError", "maxLagMs", "callTimeoutMs", "immediate", "force", "from", "replayEffects");
        ReplayOptions replay = ReplayFunctions.readOptions(options, true);
        return ReplayFunctions.reportSkippedEvents(
                call, "replaceGroup", installGroups(call, options, (client, groups) -> {
                    if (groups.size() != 1) {
                        throw new IllegalArgumentException("expected one group, got " + groups.size());
                    }
                    return replay != null
                            ? client.replaceGroup(call.getSelector(), groups.getFirst(), replay)
                            : client.replaceGroup(call.getSelector(), groups.getFirst(), options.getFlag("immediate"))
                                    .thenApply(_ -> Map.<String, Long>of());
                }));
    }

    private static <T> T installGroups(
            Call call, Options options, BiFunction<ClusterClient, List<GroupSpec>, CompletableFuture<T>> operation) {
        Value groupOptions =
                call.getRuntime().getValues().selectMembers(options, "params", "onError", "timeoutMs", "maxLagMs");
        List<GroupSpec> groups = call.getBridge().readGroups(call.getValue(1), groupOptions);
        // Here timeoutMs limits handler runs, and the call may have to wait for one.
        CallOptions callOptions = options.getCallOptions();
        int defaultTimeoutMs = (int) Math.max(CallOptions.DEFAULT.timeoutMs(), callOptions.timeoutMs());
        int callTimeoutMs = options.getNonNegativeInt("callTimeoutMs", defaultTimeoutMs);
        return call.runOperation(callOptions.withTimeoutMs(callTimeoutMs), client -> operation.apply(client, groups));
    }

    private static Value detachGroup(Call call) {
        Options options = call.getOptions(2, "force");
        String group = call.getName(1, "group");
        Map<String, DetachedGroup> results = call.runOperation(
                options, client -> client.detachGroup(call.getSelector(), group, options.getFlag("force")));
        Map<String, Long> unhandledCounts = new LinkedHashMap<>();
        results.forEach((mailbox, result) -> {
            if (result.unhandledCount() > 0) {
                unhandledCounts.put(mailbox, result.unhandledCount());
            }
        });
        long unhandledCount =
                unhandledCounts.values().stream().mapToLong(Long::longValue).sum();
        if (unhandledCount > 0) {
            String warning = "detachGroup: group '" + group + "' left " + unhandledCount + " messages unhandled";
            call.getRuntime().getOutput().err().println(Output.escapeControlCharacters(warning));
        }
        ScriptValues values = call.getRuntime().getValues();
        Value briefcases = values.convertBriefcases(results);
        values.defineHiddenMember(briefcases, "unhandledCount", unhandledCount);
        values.defineHiddenMember(briefcases, "unhandledCounts", unhandledCounts);
        return briefcases;
    }

    private static boolean isReported(Options options, String key) {
        String action = Objects.requireNonNullElse(options.findString(key), "throw");
        if (!List.of("throw", "report").contains(action)) {
            throw new IllegalArgumentException(key + " must be 'throw' or 'report', got '" + action + "'");
        }
        return action.equals("report");
    }

    private static Object waitUntilHandled(Call call) {
        Options options = call.getOptions(1, "transitive", "onSuspended", "onUndelivered");
        WaitOptions waitOptions = new WaitOptions(
                options.getFlag("transitive"),
                isReported(options, "onSuspended"),
                isReported(options, "onUndelivered"));
        return call.runOperation(options, client -> client.waitUntilHandled(call.getSelector(), waitOptions)).stream()
                .map(Views::describeSuspendedGroup)
                .toList();
    }
}
