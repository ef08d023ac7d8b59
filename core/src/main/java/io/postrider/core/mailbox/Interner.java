package io.postrider.core.mailbox;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.ClientId;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shares equal group definitions and sender identities among the mailboxes of a shard. It is only a cache. */
public final class Interner {
    private static final int MAX_GENERATION_SIZE = 4096;

    private Map<Object, Object> current = new HashMap<>();
    private Map<Object, Object> previous = new HashMap<>();
    private List<GroupSpec> lastSpecs = List.of();
    private @Nullable Limits lastLimits;
    private List<GroupDefinition> lastDefinitions = List.of();

    private record DefinitionKey(
            String name,
            String codeHash,
            @Nullable ByteBuffer params,
            GroupSpec.ErrorPolicy onError,
            int timeoutMs,
            long constantsTimeMs) {}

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
        String codeHash = spec.code().computeHash();
        int defaultTimeoutMs = replaced == null ? limits.handlerTimeoutMs() : replaced.timeoutMs();
        return internDefinition(new GroupDefinition(
                spec.name(),
                codeHash,
                spec.code(),
                spec.params() != null || replaced == null ? spec.params() : replaced.params(),
                Objects.requireNonNullElse(
                        spec.onError(), replaced == null ? GroupSpec.ErrorPolicy.SUSPEND : replaced.onError()),
                spec.timeoutMs() == 0 ? defaultTimeoutMs : spec.timeoutMs(),
                replaced != null && replaced.codeHash().equals(codeHash) ? replaced.constantsTimeMs() : 0));
    }

    public GroupDefinition internDefinition(GroupDefinition definition) {
        byte[] params = definition.params();
        GroupCode code = internValue(definition.codeHash(), definition::code);
        return internValue(
                new DefinitionKey(
                        definition.name(),
                        definition.codeHash(),
                        params == null ? null : ByteBuffer.wrap(params),
                        definition.onError(),
                        definition.timeoutMs(),
                        definition.constantsTimeMs()),
                () -> definition.withCode(code));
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

    @SuppressWarnings("unchecked")
    private <T> T internValue(Object key, Supplier<T> factory) {
        if (current.size() >= MAX_GENERATION_SIZE) {
            evictUnused();
        }
        return (T) current.computeIfAbsent(key, _ -> Objects.requireNonNullElseGet(previous.get(key), factory));
    }
}
