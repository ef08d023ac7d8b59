package io.postrider.core.shard.report;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.Outbox;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the outboxes whose oldest effect is late. Effects carry no time, so it samples the end of each busy outbox. */
final class OutboxLagTracker {
    private static final long SAMPLE_INTERVAL_MS = 2500;
    private static final int SAMPLE_COUNT = 5;
    static final long MAX_LAG_MS = (SAMPLE_COUNT - 1) * SAMPLE_INTERVAL_MS;

    private final DeferredTask sampling;
    private final Map<Mailbox, ArrayDeque<Outbox.Position>> samplesByMailbox = new LinkedHashMap<>();

    OutboxLagTracker(Leadership leadership) {
        sampling = new DeferredTask(leadership, SAMPLE_INTERVAL_MS, this::takeSamples);
    }

    void onMailboxChanged(Mailbox mailbox) {
        if (hasEffects(mailbox)) {
            samplesByMailbox.computeIfAbsent(mailbox, _ -> new ArrayDeque<>(0));
            sampling.request();
        }
    }

    void onMailboxRemoved(Mailbox mailbox) {
        samplesByMailbox.remove(mailbox);
    }

    List<Mailbox> listLagging() {
        return samplesByMailbox.keySet().stream().filter(this::isLagging).toList();
    }

    boolean isLagging(Mailbox mailbox) {
        ArrayDeque<Outbox.Position> samples = samplesByMailbox.get(mailbox);
        return samples != null
                && samples.size() == SAMPLE_COUNT
                && hasEffects(mailbox)
                && mailbox.getOrCreateOutbox().hasEffectBefore(samples.getFirst());
    }

    private static boolean hasEffects(Mailbox mailbox) {
        return mailbox.getOutboxBytes() > 0;
    }

    private void takeSamples() {
        samplesByMailbox.keySet().removeIf(mailbox -> !hasEffects(mailbox));
        samplesByMailbox.forEach((mailbox, samples) -> {
            if (samples.size() == SAMPLE_COUNT) {
                samples.removeFirst();
            }
            samples.add(mailbox.getOrCreateOutbox().getEndPosition());
            sampling.request();
        });
    }
}
