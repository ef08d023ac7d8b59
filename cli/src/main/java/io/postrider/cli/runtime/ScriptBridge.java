package io.postrider.cli.runtime;

import io.postrider.cli.definition.DefinitionCompiler;
import io.postrider.cli.value.ScriptCodec;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.script.effect.Argument;
import io.postrider.script.effect.GroupArguments;
import io.postrider.script.worker.LimitExceededException;
import io.postrider.script.worker.RecentCache;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.graalvm.polyglot.Value;
import org.jspecify.annotations.Nullable;

/**
 * Converts a script's bodies, groups and controllers for the client. Invalid input causes an
 * {@link IllegalArgumentException}.
 */
public final class ScriptBridge {
    /** The containers around the params in {@code [[group, {params}]]}. */
    private static final int MAX_WRAPPER_DEPTH = 3;

    private final Value support;
    private final Function<Limits, DefinitionCompiler> createCompiler;
    private final Supplier<Limits> fetchLimits;
    /** Equal code stays one object, so that a call with params for each mailbox holds it once. */
    private final RecentCache<CodeKey, GroupCode> codes = new RecentCache<>(64);

    private final RecentCache<List<Object>, GroupCode> codesByIdentity = new RecentCache<>(64);
    private ScriptCodec codec;
    private @Nullable DefinitionCompiler compiler;

    private record CodeKey(String source, String origin, String className, int handlerMask) {}

    ScriptBridge(
            ScriptCodec codec,
            Value support,
            Function<Limits, DefinitionCompiler> createCompiler,
            Supplier<Limits> fetchLimits) {
        this.fetchLimits = fetchLimits;
        this.codec = codec;
        this.support = support;
        this.createCompiler = createCompiler;
    }

    public byte[] encodeParams(Value params) {
        support.invokeMember("checkParams", params);
        return encode(params);
    }

    /** Encodes a message body. */
    public byte[] encode(Value value) {
        return runWithinLimits(() -> codec.encode("value", value));
    }

    /** Checks a group definition, which is an object or its source text, and returns its code. */
    public GroupCode defineGroup(String name, Value definition) {
        return runWithinLimits(() -> getCompiler().compileGroup(name, definition));
    }

    /** Returns what {@code defineGroup} returns to a script. */
    public Value createGroupValue(String name, GroupCode code) {
        return support.invokeMember(
                "createGroup",
                name,
                new String(code.content(), StandardCharsets.UTF_8),
                code.handlerMask(),
                code.origin());
    }

    /** Checks a controller definition, which is an object or its source text, and returns its source text. */
    public String defineController(Value definition) {
        return runWithinLimits(() -> getCompiler().compileController(definition));
    }

    /** Reads a group value or an array of them, with the group options in {@code options}. */
    public List<GroupSpec> readGroups(Value groups, Value options) {
        Value parts = support.invokeMember("extractSources", groups, options);
        return runWithinLimits(() -> readEntries(parts.getMember("entries"), options)).stream()
                .map(spec -> spec.withCode(restoreSource(spec.code(), parts.getMember("sources"))))
                .toList();
    }

    /** The content of {@code stub} is an index into {@code sources}. */
    private GroupCode restoreSource(GroupCode stub, Value sources) {
        if (stub.language() == GroupCode.Language.JAVA_JAR) {
            return stub;
        }
        Value texts = sources.getArrayElement(Long.parseLong(new String(stub.content(), StandardCharsets.UTF_8)));
        return codesByIdentity.get(
                List.of(texts, stub.className(), stub.handlerMask()), () -> internCode(stub, texts.as(String[].class)));
    }

    private GroupCode internCode(GroupCode stub, String[] texts) {
        CodeKey key = new CodeKey(texts[0], texts[1], stub.className(), stub.handlerMask());
        return codes.get(
                key,
                () -> new GroupCode(
                        stub.language(),
                        key.source.getBytes(StandardCharsets.UTF_8),
                        key.className,
                        key.handlerMask,
                        key.origin));
    }

    private List<GroupSpec> readEntries(Value entries, Value options) {
        try {
            return readEntries(codec, entries, options);
        } catch (LimitExceededException refusal) {
            try {
                List<GroupSpec> specs = readEntries(codec.createWrapperCodec(MAX_WRAPPER_DEPTH), entries, options);
                for (GroupSpec spec : specs) {
                    if (spec.params() != null) {
                        codec.encode("params", codec.decode(Slice.of(spec.params())));
                    }
                }
                return specs;
            } catch (LimitExceededException _) {
                // Only the first refusal names the cluster's own limit.
                throw refusal;
            }
        }
    }

    private static List<GroupSpec> readEntries(ScriptCodec entryCodec, Value entries, Value options) {
        Argument groups = new Argument("groups", Slice.of(entryCodec.encode("groups", entries)));
        GroupArguments.checkGroupKeys(groups);
        return GroupArguments.readGroups(
                groups, new Argument("options", Slice.of(entryCodec.encode("options", options))));
    }

    /** A script starts with the limits of the cluster file, so that it need not wait for the connection. They may have risen. */
    private <T> T runWithinLimits(Supplier<T> conversion) {
        try {
            return conversion.get();
        } catch (LimitExceededException refusal) {
            Limits current = fetchLimits.get();
            if (current.equals(codec.getLimits())) {
                throw refusal;
            }
            codec = codec.withLimits(current);
            compiler = null;
            return conversion.get();
        }
    }

    private DefinitionCompiler getCompiler() {
        if (compiler == null) {
            compiler = createCompiler.apply(codec.getLimits());
        }
        return compiler;
    }
}
