package io.postrider.bench.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A set of messages, each identified by its channel and sequence number. */
final class MessageSet {
    private final Map<Event.Channel, BitSet> sequencesByChannel = new LinkedHashMap<>();

    /** Returns false if the event's message was already in the set. */
    boolean addMessage(Event event) {
        boolean added = !containsMessage(event);
        sequencesByChannel
                .computeIfAbsent(event.getChannel(), _ -> new BitSet())
                .set(Math.toIntExact(event.sequence()));
        return added;
    }

    boolean containsMessage(Event event) {
        BitSet sequences = sequencesByChannel.get(event.getChannel());
        return sequences != null && sequences.get(Math.toIntExact(event.sequence()));
    }

    /** Describes, for each channel, the messages that are in this set and not in {@code other}. */
    List<String> describeDifference(MessageSet other) {
        List<String> descriptions = new ArrayList<>();
        sequencesByChannel.forEach((channel, sequences) -> {
            BitSet missing = (BitSet) sequences.clone();
            missing.andNot(other.sequencesByChannel.getOrDefault(channel, new BitSet()));
            if (!missing.isEmpty()) {
                descriptions.add(
                        "%d messages of %s, first %d".formatted(missing.cardinality(), channel, missing.nextSetBit(0)));
            }
        });
        return descriptions;
    }
}
