package io.postrider.core.mailbox;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.ClientId;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares equal group definitions and sender identities among the mailboxes of a shard. It is only a cache, and holds its values
 * weakly, because no budget counts those that have been replaced.
 */
public final class Interner {
    private static final int MAX_GENERATION_SIZE = 4096;
    /** Smaller params are their own key. */
    private static final int MIN_DIGESTED_BYTES = 256;

    /** One log entry passes the same array for thousands of mailboxes, and must read it only once. */
    @SuppressWarnings("ArrayAsKeyOfSetOrMap")
    private final Map<byte[], ByteBuffer> digestsByParams = new WeakHashMap<>();

    private Map<Object, WeakReference<Object>> current = new HashMap<>();
    private Map<Object, WeakReference<Object>> previous = new HashMap<>();
    private List<GroupSpec> lastSpecs = List.of();
    private @Nullable Limits lastLimits;
    private List<GroupDefinition> lastDefinitions = List.of();
    private WeakReference<String> lastControllerArgument = new WeakReference<>("");
    private WeakReference<String> lastController = lastControllerArgument;

    private record DefinitionKey(
            String name,
            String codeHash,
            @Nullable ParamsKey params,
            GroupSpec.ErrorPolicy onError,
            int timeoutMs,
            long constantsTimeMs,
            int maxLagMs) {}

    private record CodeKey(GroupCode.Language language, String className, int handlerMask, ByteBuffer content) {}

    private record ParamsKey(int byteCount, ByteBuffer contentOrDigest) {}

    private record ComparisonKey(DefinitionKey first, DefinitionKey second, boolean comparesOrder) {}

    /** Defines new groups. One log entry passes the same {@code specs} for thousands of mailboxes, so it must be immutable. */
    public List<GroupDefinition> defineAll(List<GroupSpec> specs, Limits limits) {
        if (specs != lastSpecs || limits != lastLimits) {
            lastDefinitions =
                    specs.stream().map(spec -> define(spec, null, limits)).toList();
            lastSpecs = specs;
            lastLimits = limits;
        }
        return lastDefinitions;
    }

    /** Resolves the omitted options of {@code spec} from {@code replaced}, or else from the defaults. */
    public GroupDefinition define(GroupSpec spec, @Nullable GroupDefinition replaced, Limits limits) {
        String codeHash = computeCodeHash(spec.code());
        int defaultTimeoutMs = replaced == null ? limits.handlerTimeoutMs() : replaced.timeoutMs();
        return internDefinition(new GroupDefinition(
                spec.name(),
                codeHash,
                spec.code(),
                spec.params() != null || replaced == null ? spec.params() : replaced.params(),
                Objects.requireNonNullElse(
                        spec.onError(), replaced == null ? GroupSpec.ErrorPolicy.SUSPEND : replaced.onError()),
                spec.timeoutMs() == 0 ? defaultTimeoutMs : spec.timeoutMs(),
                replaced != null && replaced.codeHash().equals(codeHash) ? replaced.constantsTimeMs() : 0,
                spec.maxLagMs() == 0 && replaced != null ? replaced.maxLagMs() : spec.maxLagMs()));
    }

    public GroupDefinition internDefinition(GroupDefinition definition) {
        byte[] params = internParams(definition.params());
        GroupCode code = internValue(definition.codeHash(), definition::code);
        return internValue(
                createKey(definition), () -> definition.withCode(code).withParams(params));
    }

    /** Caches {@link GroupDefinition#isEquivalentTo}. */
    public boolean areEquivalent(GroupDefinition first, GroupDefinition second, boolean comparesOrder) {
        return internValue(
                new ComparisonKey(createKey(first), createKey(second), comparesOrder),
                () -> first.isEquivalentTo(second, comparesOrder));
    }

    /** Caches {@link GroupDefinition#hasSameContent}. */
    public boolean haveSameContent(GroupDefinition first, GroupDefinition second) {
        return Objects.equals(createKey(first).params(), createKey(second).params())
                && areEquivalent(first, second, false);
    }

    /** Returns {@code specs} with shared params. */
    public List<GroupSpec> internSpecs(List<GroupSpec> specs) {
        return specs.stream()
                .map(spec -> spec.withParams(internParams(spec.params()), spec.hasOrderedParams()))
                .toList();
    }

    /** An outbox of format 2 may fit in the heap only if its effects share their params and controllers. */
    public Effect internEffect(Effect effect) {
        if (effect instanceof Effect.CreateMailbox(MailboxSpec spec)) {
            return new Effect.CreateMailbox(new MailboxSpec(
                    spec.name(),
                    spec.target(),
                    internSpecs(spec.groups()),
                    internController(spec.controller()),
                    spec.retention()));
        }
        return effect instanceof Effect.AttachGroups attach
                ? new Effect.AttachGroups(attach.mailbox(), internSpecs(attach.groups()))
                : effect;
    }

    /** All shards of a node share the result. */
    public @Nullable String internController(@Nullable String source) {
        if (source == null) {
            return null;
        }
        String shared = lastControllerArgument.refersTo(source) ? lastController.get() : null;
        if (shared == null) {
            shared = source.intern();
            lastControllerArgument = new WeakReference<>(source);
            lastController = new WeakReference<>(shared);
        }
        return shared;
    }

    public Channel.Sender internSender(SenderIdentity identity) {
        return internValue(
                identity,
                () -> new Channel.Sender(
                        identity,
                        identity.name().getBytes(StandardCharsets.UTF_8),
                        identity.owner().intern()));
    }

    public ClientId internClient(ClientId client) {
        return internValue(client, () -> client);
    }

    /** Drops the entries that were not used since the previous call. */
    public void evictUnused() {
        previous = current;
        current = new HashMap<>();
    }

    /** Each move brings its own copy of small code, and a lookup costs less than the digest. */
    private String computeCodeHash(GroupCode code) {
        return code.isLarge()
                ? code.computeHash()
                : internValue(
                        new CodeKey(
                                code.language(), code.className(), code.handlerMask(), ByteBuffer.wrap(code.content())),
                        code::computeHash);
    }

    private byte @Nullable [] internParams(byte @Nullable [] params) {
        return params == null || params.length < MIN_DIGESTED_BYTES
                ? params
                : internValue(createParamsKey(params), () -> params);
    }

    private DefinitionKey createKey(GroupDefinition definition) {
        byte[] params = definition.params();
        return new DefinitionKey(
                definition.name(),
                definition.codeHash(),
                params == null ? null : createParamsKey(params),
                definition.onError(),
                definition.timeoutMs(),
                definition.constantsTimeMs(),
                definition.maxLagMs());
    }

    private ParamsKey createParamsKey(byte[] params) {
        return new ParamsKey(
                params.length,
                params.length < MIN_DIGESTED_BYTES
                        ? ByteBuffer.wrap(params)
                        : digestsByParams.computeIfAbsent(params, SpecHash::computeDigest));
    }

    @SuppressWarnings("unchecked")
    private <T> T internValue(Object key, Supplier<T> factory) {
        if (current.size() >= MAX_GENERATION_SIZE) {
            evictUnused();
        }
        WeakReference<Object> reference = current.computeIfAbsent(key, previous::get);
        T value = reference == null ? null : (T) reference.get();
        if (value == null) {
            value = factory.get();
            current.put(key, new WeakReference<>(value));
        }
        return value;
    }
}
