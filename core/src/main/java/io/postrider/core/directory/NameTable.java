package io.postrider.core.directory;

import io.postrider.core.log.StateSampler;
import io.postrider.protocol.model.Glob;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DirectoryRequest.NamedLocation;
import io.postrider.protocol.rpc.DirectoryResponse;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sorted map from names to locations. A snapshot copies only the entries that change before it has read them. */
final class NameTable {
    static final int MAX_SCANNED_NAMES = 8192;

    private static final int ENTRY_HEAP_BYTES = 112;

    private final TreeMap<String, MailboxLocation> locations = new TreeMap<>();
    private @Nullable SnapshotCursor cursor;
    private long heapBytes;

    long getHeapBytes() {
        return heapBytes;
    }

    @Nullable
    MailboxLocation getLocation(String name) {
        return locations.get(name);
    }

    /** Returns false if the name exists. */
    boolean addName(String name, MailboxLocation location) {
        boolean isAdded = locations.putIfAbsent(name, location) == null;
        if (isAdded) {
            heapBytes += ENTRY_HEAP_BYTES + name.length();
            preserveEntry(name, null);
        }
        return isAdded;
    }

    /** Returns whether {@code name} maps to an earlier epoch of the mailbox at {@code location}. */
    boolean isOlderThan(String name, MailboxLocation location) {
        MailboxLocation current = locations.get(name);
        return current != null && current.mailboxId() == location.mailboxId() && current.epoch() < location.epoch();
    }

    void raiseEpoch(String name, MailboxLocation location) {
        if (isOlderThan(name, location)) {
            preserveEntry(name, locations.put(name, location));
        }
    }

    void removeName(String name, long mailboxId) {
        MailboxLocation current = locations.get(name);
        if (current != null && current.mailboxId() == mailboxId) {
            heapBytes -= ENTRY_HEAP_BYTES + name.length();
            preserveEntry(name, locations.remove(name));
        }
    }

    DirectoryResponse.Names listNames(Glob glob, String afterName) {
        String prefix = glob.getPrefix();
        Map<String, MailboxLocation> tail =
                afterName.compareTo(prefix) < 0 ? locations.tailMap(prefix, true) : locations.tailMap(afterName, false);
        List<NamedLocation> matches = new ArrayList<>();
        int scannedCount = 0;
        for (Map.Entry<String, MailboxLocation> entry : tail.entrySet()) {
            String name = entry.getKey();
            if (!name.startsWith(prefix)) {
                break;
            }
            if (glob.matchesName(name)) {
                matches.add(new NamedLocation(name, entry.getValue()));
            }
            if (++scannedCount == MAX_SCANNED_NAMES) {
                return new DirectoryResponse.Names(matches, name);
            }
        }
        return new DirectoryResponse.Names(matches, null);
    }

    /** Returns the last name that it has hashed, or an empty one at the end. */
    String sampleEntries(String afterName, StateSampler sampler) {
        sampler.addNumber(locations.size());
        int scannedCount = 0;
        for (Map.Entry<String, MailboxLocation> entry :
                locations.tailMap(afterName, false).entrySet()) {
            sampler.addText(entry.getKey());
            sampler.addNumber(entry.getValue().mailboxId());
            sampler.addNumber(entry.getValue().shardId());
            sampler.addNumber(entry.getValue().epoch());
            if (++scannedCount == MAX_SCANNED_NAMES) {
                return entry.getKey();
            }
        }
        return "";
    }

    /** Returns the entries as of this call, whatever changes until {@link #closeSnapshot}. */
    Iterator<NamedLocation> openSnapshot() {
        cursor = new SnapshotCursor();
        return cursor;
    }

    void closeSnapshot() {
        cursor = null;
    }

    private void preserveEntry(String name, @Nullable MailboxLocation previous) {
        if (cursor != null && name.compareTo(cursor.lastName) > 0 && !cursor.preserved.containsKey(name)) {
            cursor.preserved.put(name, previous);
        }
    }

    private final class SnapshotCursor implements Iterator<NamedLocation> {
        /** The earlier values of the changed names after {@code lastName}; null for a name that did not exist. */
        private final TreeMap<String, @Nullable MailboxLocation> preserved = new TreeMap<>();

        private String lastName = "";
        private @Nullable MailboxLocation nextLocation;

        @Override
        public boolean hasNext() {
            while (nextLocation == null) {
                Map.Entry<String, @Nullable MailboxLocation> entry = locations.higherEntry(lastName);
                if (!preserved.isEmpty()
                        && (entry == null || preserved.firstKey().compareTo(entry.getKey()) <= 0)) {
                    entry = preserved.pollFirstEntry();
                }
                if (entry == null) {
                    return false;
                }
                lastName = entry.getKey();
                nextLocation = entry.getValue();
            }
            return true;
        }

        @Override
        public NamedLocation next() {
            NamedLocation entry = new NamedLocation(lastName, Objects.requireNonNull(nextLocation));
            nextLocation = null;
            return entry;
        }
    }
}
