package io.postrider.bench.campaign;

import io.postrider.bench.mailbox.Groups;
import io.postrider.protocol.model.GroupSpec;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** An additional group that makes its mailbox expensive to move. */
public sealed interface HeavyGroup {
    GroupSpec defineGroup();

    /** Returns how long the group needs at {@code rate} to reach its full size. */
    int getFillSeconds(int rate);

    /** Returns the briefcase that the group must have after {@code messageCount} messages. */
    Map<String, ?> computeBriefcase(long messageCount);

    /** Stays {@code lagSeconds} behind the senders. */
    record Lagging(int lagSeconds) implements HeavyGroup {
        @Override
        public GroupSpec defineGroup() {
            return Groups.defineGroup("lagging", Map.of("lagMs", lagSeconds * 1000L));
        }

        @Override
        public int getFillSeconds(int rate) {
            return lagSeconds + 1;
        }

        @Override
        public Map<String, ?> computeBriefcase(long messageCount) {
            return Map.of("messageCount", messageCount);
        }
    }

    /** Keeps changing a briefcase of {@code entryCount} entries of 4 KiB. */
    record Archive(int entryCount) implements HeavyGroup {
        @Override
        public GroupSpec defineGroup() {
            return Groups.defineGroup("archive", Map.of("entryCount", entryCount));
        }

        @Override
        public int getFillSeconds(int rate) {
            return Math.ceilDiv(entryCount, rate);
        }

        @Override
        public Map<String, ?> computeBriefcase(long messageCount) {
            long writeCount =
                    messageCount <= entryCount ? messageCount : entryCount + messageCount / 100 - entryCount / 100;
            Map<String, Object> briefcase =
                    new HashMap<>(Map.of("messageCount", messageCount, "writeCount", writeCount));
            for (long version = Math.max(0, writeCount - entryCount); version < writeCount; version++) {
                briefcase.put(
                        "entry" + version % entryCount,
                        String.format(Locale.ROOT, "%016d", version).repeat(256));
            }
            return briefcase;
        }
    }
}
