package io.postrider.core.directory;

import io.postrider.protocol.model.Glob;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DirectoryRequest.Tombstone;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tombstones of the mailboxes that were deleted last, and a summary of all earlier ones. */
final class TombstoneTable {
    private static final int MAX_DESTINATION_COUNT = 8192;
    private static final int MAX_EMPTY_COUNT = 4096;

    final TombstoneSummary evicted = new TombstoneSummary();
    final EvictedEffects evictedEffects = new EvictedEffects();

    private final LinkedHashMap<String, Tombstone> tombstonesByName = new LinkedHashMap<>();
    /** Those without destinations are separate, so that they evict none that a transitive wait needs. */
    private final LinkedHashMap<String, Tombstone> emptyTombstonesByName = new LinkedHashMap<>();

    private int destinationCount;

    /** Returns the tombstones of each kind, oldest first. */
    Collection<Tombstone> getAll() {
        return Stream.concat(tombstonesByName.values().stream(), emptyTombstonesByName.values().stream())
                .toList();
    }

    /** Also keeps the destinations of earlier mailboxes of that name. */
    void addTombstone(Tombstone tombstone) {
        if (tombstone.destinations().isEmpty()) {
            emptyTombstonesByName.putLast(
                    tombstone.name(),
                    new Tombstone(
                            tombstone.name(),
                            List.of(),
                            mergeEffectIds(tombstone, emptyTombstonesByName.get(tombstone.name()))));
            if (emptyTombstonesByName.size() > MAX_EMPTY_COUNT) {
                emptyTombstonesByName.pollFirstEntry().getValue().effectIds().forEach(evictedEffects::addEffect);
            }
            return;
        }
        Set<String> destinations = new LinkedHashSet<>(tombstone.destinations());
        Tombstone previous = tombstonesByName.remove(tombstone.name());
        if (previous != null) {
            destinationCount -= previous.destinations().size();
            if (previous.destinations().size() > MAX_DESTINATION_COUNT / 2) {
                evicted.addTombstone(previous);
            } else {
                destinations.addAll(previous.destinations());
            }
        }
        destinationCount += destinations.size();
        while (destinationCount > MAX_DESTINATION_COUNT && !tombstonesByName.isEmpty()) {
            Tombstone oldest = tombstonesByName.pollFirstEntry().getValue();
            destinationCount -= oldest.destinations().size();
            evicted.addTombstone(oldest);
            oldest.effectIds().forEach(evictedEffects::addEffect);
        }
        tombstonesByName.put(
                tombstone.name(),
                new Tombstone(tombstone.name(), List.copyOf(destinations), mergeEffectIds(tombstone, previous)));
    }

    private static List<RequestId> mergeEffectIds(Tombstone tombstone, @Nullable Tombstone previous) {
        Set<Long> sessionIds = new HashSet<>();
        return previous == null
                ? List.copyOf(tombstone.effectIds())
                : Stream.concat(tombstone.effectIds().stream(), previous.effectIds().stream())
                        .filter(id -> sessionIds.add(id.sessionId()))
                        .limit(Tombstone.MAX_EFFECT_COUNT)
                        .toList();
    }

    List<RequestId> listEffectIds(String name) {
        return Stream.of(tombstonesByName, emptyTombstonesByName)
                .flatMap(table -> Stream.ofNullable(table.get(name)))
                .flatMap(tombstone -> tombstone.effectIds().stream())
                .toList();
    }

    List<Tombstone> listMatches(List<String> patterns) {
        Set<String> names = new LinkedHashSet<>();
        for (String pattern : patterns) {
            if (pattern.contains("*")) {
                tombstonesByName.keySet().stream()
                        .filter(new Glob(pattern)::matchesName)
                        .forEach(names::add);
            } else {
                names.add(pattern);
            }
        }
        return names.stream()
                .map(name -> tombstonesByName.getOrDefault(name, emptyTombstonesByName.get(name)))
                .filter(Objects::nonNull)
                .toList();
    }
}
