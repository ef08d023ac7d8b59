package io.postrider.core.code;

import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.rpc.CodeMapper;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The large handler code that a shard's requests and log entries may reference. Mailboxes do not depend on it. */
public final class CodeTable {
    private final Map<String, GroupCode> codesByKey = new TreeMap<>();

    public record Change(List<GroupCode> addedCodes, List<String> removedKeys) {}

    public List<GroupCode> listCodes() {
        return List.copyOf(codesByKey.values());
    }

    public long measureCodes() {
        return codesByKey.values().stream().mapToLong(GroupCode::getByteCount).sum();
    }

    boolean hasKey(String key) {
        return codesByKey.containsKey(key);
    }

    public void addCode(GroupCode code) {
        codesByKey.put(code.computeKey(), code);
    }

    public void applyChange(Change change) {
        change.removedKeys().forEach(codesByKey::remove);
        change.addedCodes().forEach(this::addCode);
    }

    /** Returns the mapper that restores the code of one logged command. */
    public CodeMapper createResolver() {
        return createResolver(key -> {
            throw new IllegalStateException("the log references the unknown code " + key);
        });
    }

    /** Returns the inverse of {@link CodeMapper#createReferencer} for one message. */
    CodeMapper createResolver(Consumer<String> onMissingKey) {
        Map<String, GroupCode> includedCodes = new HashMap<>();
        return code -> {
            String key = code.reference();
            if (key.isEmpty()) {
                if (code.isLarge()) {
                    includedCodes.put(code.computeKey(), code);
                }
                return code;
            }
            GroupCode resolved = includedCodes.getOrDefault(key, codesByKey.get(key));
            if (resolved == null) {
                onMissingKey.accept(key);
                return code;
            }
            return resolved;
        };
    }
}
