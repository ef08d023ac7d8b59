package io.postrider.script;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.WarmUpTask;
import io.postrider.script.worker.RecentCache;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Counts the sample messages that each code has had on this node. Thread-safe. */
final class SampleCounts {
    /** Nearly always covers a branch that one message in a thousand takes. */
    private static final int MAX_MESSAGE_COUNT = 8192;
    /** The least that a call counts, so that code with little traffic also finishes. */
    private static final int MIN_MESSAGE_COUNT = 256;

    private final RecentCache<String, Integer> countsByCodeHash = new RecentCache<>(256);

    boolean hasSamples(GroupDefinition definition) {
        return getCount(definition.codeHash()) > 0;
    }

    boolean needsSamples(GroupDefinition definition) {
        return getCount(definition.codeHash()) < MAX_MESSAGE_COUNT;
    }

    synchronized void addSamples(List<WarmUpTask> tasks) {
        tasks.stream()
                .collect(Collectors.toMap(
                        task -> task.definition().codeHash(),
                        task -> task.sample().runCount(),
                        Integer::sum))
                .forEach((codeHash, count) ->
                        countsByCodeHash.put(codeHash, getCount(codeHash) + Math.max(count, MIN_MESSAGE_COUNT)));
    }

    /** Ends the samples of the code of {@code definition}. */
    synchronized void recordFault(GroupDefinition definition) {
        countsByCodeHash.put(definition.codeHash(), MAX_MESSAGE_COUNT);
    }

    private int getCount(String codeHash) {
        return Objects.requireNonNullElse(countsByCodeHash.find(codeHash), 0);
    }
}
