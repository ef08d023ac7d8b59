package io.postrider.core.shard.warmup;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.mailbox.Group;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells a follower which code the leader has run successfully. The uncommitted messages of other code may be those that end the
 * leader's worker process, and as samples they would end the follower's too.
 */
final class CodeProgress {
    private Map<GroupKey, Long> cursorsByGroup = Map.of();
    private Set<String> committedCodeHashes = Set.of();

    private record GroupKey(long mailboxId, int groupId, String codeHash) {}

    /** Compares the cursors of {@code groups} with those of the previous call, and forgets all other groups and their code. */
    void recordCursors(List<Group> groups) {
        Map<GroupKey, Long> cursors = new HashMap<>();
        Set<String> codeHashes = new HashSet<>();
        for (Group group : groups) {
            String codeHash = group.definition.codeHash();
            GroupKey key = new GroupKey(group.mailbox.id, group.id, codeHash);
            if (committedCodeHashes.contains(codeHash)
                    || cursorsByGroup.getOrDefault(key, Long.MAX_VALUE) < group.cursor) {
                codeHashes.add(codeHash);
            }
            cursors.put(key, group.cursor);
        }
        cursorsByGroup = cursors;
        committedCodeHashes = codeHashes;
    }

    boolean hasCommitted(GroupDefinition definition) {
        return committedCodeHashes.contains(definition.codeHash());
    }
}
