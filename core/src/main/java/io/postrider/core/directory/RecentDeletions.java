package io.postrider.core.directory;

import io.postrider.protocol.model.MailboxLocation;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The last locations of recently deleted mailboxes. A recovered directory lacks the names of both deleted mailboxes and lost
 * creations, and tells them apart by these. A copy at another location may have messages that the deleted one lacked.
 */
final class RecentDeletions {
    private static final int MAX_COUNT = 4096;

    private final SequencedMap<Long, MailboxLocation> locationsById = new LinkedHashMap<>();

    void addLocation(MailboxLocation location) {
        locationsById.put(location.mailboxId(), location);
        if (locationsById.size() > MAX_COUNT) {
            locationsById.pollFirstEntry();
        }
    }

    void removeMailbox(long mailboxId) {
        locationsById.remove(mailboxId);
    }

    boolean containsLocation(MailboxLocation location) {
        return location.equals(locationsById.get(location.mailboxId()));
    }

    Collection<MailboxLocation> getLocations() {
        return locationsById.values();
    }
}
