package io.postrider.core.directory;

import io.postrider.protocol.model.RequestId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** For each outbox, its last control effect on a mailbox whose tombstone has been evicted. The target's name is not kept. */
final class EvictedEffects {
    static final int MAX_SESSION_COUNT = 4096;

    private final SequencedMap<Long, Long> sequencesBySession = new LinkedHashMap<>();

    void addEffect(RequestId effectId) {
        long previousSequence = sequencesBySession.getOrDefault(effectId.sessionId(), 0L);
        sequencesBySession.putLast(effectId.sessionId(), Math.max(previousSequence, effectId.sequence()));
        if (sequencesBySession.size() > MAX_SESSION_COUNT) {
            sequencesBySession.pollFirstEntry();
        }
    }

    /** Returns whether it has {@code effectId} or a later effect of that session. */
    boolean hasEffectFrom(RequestId effectId) {
        Long sequence = sequencesBySession.get(effectId.sessionId());
        return sequence != null && sequence >= effectId.sequence();
    }

    /** Returns the effects, oldest first. */
    List<RequestId> listEffectIds() {
        return sequencesBySession.entrySet().stream()
                .map(entry -> new RequestId(entry.getKey(), entry.getValue()))
                .toList();
    }
}
