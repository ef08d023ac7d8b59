package io.postrider.cli.runtime;

import io.postrider.cli.definition.DefinitionCompiler;
import io.postrider.cli.io.ClusterConnection;
import io.postrider.cli.module.ModuleLoader;
import io.postrider.cli.value.ScriptCodec;
import io.postrider.protocol.client.BulkException;
import io.postrider.protocol.client.DetachedGroup;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.PostriderException.Outcome;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.value.Values;
import io.postrider.script.worker.LimitExceededException;
import io.postrider.server.view.Trees;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BiConsumer;
import org.graalvm.polyglot.Context;
import org.graalvm.polyglot.Value;
import org.graalvm.polyglot.proxy.ProxyExecutable;
import org.jspecify.annotations.Nullable;

/** Creates native JavaScript values, so that scripts never see a host object. */
public final class ScriptValues {
    private final ScriptCodec codec;
    private final ScriptBridge bridge;
    private final Value support;
    private final Value undefined;

    ScriptValues(Context context, ModuleLoader modules, ClusterConnection connection) {
        codec = new ScriptCodec(context, connection.getLimits());
        support = ControlRuntime.evaluateResource(context, "support.js");
        ControlRuntime.evaluateResource(context, "hidden-references.js");
        bridge = new ScriptBridge(
                codec, support, limits -> new DefinitionCompiler(context, modules, limits), connection::fetchLimits);
        undefined = context.eval("js", "undefined");
    }

    public ScriptBridge getBridge() {
        return bridge;
    }

    public Value getUndefined() {
        return undefined;
    }

    /** Converts what {@link Trees} can encode. A {@link Value} is returned as it is. */
    public Value convertTree(@Nullable Object tree) {
        return tree instanceof Value value ? value : codec.decode(Trees.encodeTree(tree));
    }

    /** Converts briefcases one by one, so that each may have the full nesting depth. */
    public Value convertBriefcases(Map<String, ?> briefcasesByMailbox) {
        List<Slice> briefcases = new ArrayList<>(briefcasesByMailbox.size());
        for (Object result : briefcasesByMailbox.values()) {
            Object briefcase = result instanceof DetachedGroup group ? group.briefcase() : result;
            briefcases.add(briefcase instanceof EncodedValue encoded ? encoded.bytes() : Slice.of(Values.encode(null)));
        }
        return support.invokeMember(
                "createObject", convertTree(briefcasesByMailbox.keySet()), codec.decodeAll(briefcases));
    }

    /** Adds a non-enumerable member, unless the object has a member of that name. */
    public void defineHiddenMember(Value object, String name, Object tree) {
        support.invokeMember("defineHiddenMember", object, name, convertTree(tree));
    }

    /** Returns an object with only the given members of {@code options}, or undefined if it has none of them. */
    public Value selectMembers(Options options, String... keys) {
        Value selection = undefined;
        for (String key : keys) {
            Value member = options.findValue(key);
            if (member != null) {
                selection = selection == undefined ? createObject() : selection;
                selection.putMember(key, member);
            }
        }
        return selection;
    }

    /** Returns the own and inherited property names, including non-enumerable ones. */
    public List<String> listPropertyNames(Value value) {
        return Arguments.readList(support.invokeMember("listPropertyNames", value), "names", Value::asString);
    }

    Value createObject() {
        return support.invokeMember("createObject");
    }

    Value createFunction(String name, ProxyExecutable implementation) {
        return support.invokeMember("createFunction", name, implementation);
    }

    /** Returns an Error with {@code code}, {@code retryable} and {@code outcome}. */
    Value createError(String functionName, RuntimeException exception) {
        PostriderException failure = classifyFailure(exception);
        Map<String, Object> members = describeFailure(failure);
        if (failure instanceof BulkException bulk) {
            Map<String, Object> errors = new LinkedHashMap<>();
            BiConsumer<String, PostriderException> addError = (name, cause) -> {
                Map<String, Object> description = describeFailure(cause);
                description.put("message", String.valueOf(cause.getMessage()));
                errors.put(name, description);
            };
            bulk.getFailed().forEach(addError);
            bulk.getUnknown().forEach(addError);
            members.put("succeeded", bulk.getSucceeded());
            members.put("failed", bulk.getFailed().keySet());
            members.put("unknown", bulk.getUnknown().keySet());
            members.put("errors", errors);
        }
        String prefix = failure.getMessage().startsWith(functionName) ? "" : functionName + ": ";
        Value error = support.invokeMember("createError", prefix + failure.getMessage(), convertTree(members));
        if (failure instanceof BulkException bulk
                && List.of("detachGroup", "getBriefcases").contains(functionName)) {
            error.putMember("briefcases", convertBriefcases(bulk.getPartialResults()));
        }
        return error;
    }

    private static PostriderException classifyFailure(RuntimeException exception) {
        String message = String.valueOf(exception.getMessage());
        return switch (exception) {
            case PostriderException failure -> failure;
            case LimitExceededException _ -> new PostriderException(ErrorCode.LIMIT_EXCEEDED, message);
            case IllegalArgumentException _, UncheckedIOException _ ->
                new PostriderException(ErrorCode.INVALID_ARGUMENT, message);
            case CancellationException _ -> new PostriderException(ErrorCode.CANCELLED, message, Outcome.UNKNOWN);
            default -> new PostriderException(ErrorCode.INTERNAL, exception.toString(), Outcome.UNKNOWN);
        };
    }

    private static Map<String, Object> describeFailure(PostriderException failure) {
        Map<String, Object> members = new LinkedHashMap<>();
        members.put("code", failure.getCode().name());
        members.put("retryable", failure.isRetryable());
        members.put("outcome", failure.getOutcome() == Outcome.UNKNOWN ? "unknown" : "notApplied");
        return members;
    }
}
