package io.postrider.core.directory;

import io.postrider.core.directory.DirectoryCommand.Omission;
import io.postrider.protocol.rpc.Failure;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The outcomes of the latest creation requests and effects by token, so that every copy gets the result of the first. */
final class CreationLog {
    private static final int MAX_TOKEN_COUNT = 16_384;
    private static final int MAX_OUTCOME_BYTES = 2 << 20;
    private static final int OMISSION_BYTES = 96;

    /** Precedes the first outcome, so that a ticket always has a token to refer to. */
    private static final long INITIAL_TOKEN = Long.MIN_VALUE;

    private final Long2ObjectLinkedOpenHashMap<List<Omission>> outcomes = new Long2ObjectLinkedOpenHashMap<>();
    private long outcomeBytes;

    /** Collects the items of a request that create nothing. */
    static final class OutcomeBuilder {
        private final Map<@Nullable Failure, Omission> omissions = new LinkedHashMap<>();

        void addOmission(int index, @Nullable Failure failure) {
            omissions
                    .computeIfAbsent(failure, _ -> new Omission(failure, new IntArrayList(1)))
                    .indexes()
                    .add(index);
        }

        List<Omission> buildOutcome() {
            return List.copyOf(omissions.values());
        }
    }

    /** Returns the outcomes, oldest first. */
    Map<Long, List<Omission>> getOutcomes() {
        return outcomes;
    }

    /** Returns null unless {@code token} is among the latest. */
    @Nullable
    List<Omission> findOutcome(long token) {
        return outcomes.get(token);
    }

    void addInitialToken() {
        if (outcomes.isEmpty()) {
            putOutcome(INITIAL_TOKEN, List.of());
        }
    }

    long getLastToken() {
        return outcomes.isEmpty() ? INITIAL_TOKEN : outcomes.lastLongKey();
    }

    /** Returns whether no outcome has been evicted that was added after {@link #getLastToken} returned {@code token}. */
    boolean hasOutcomesAfter(long token) {
        return outcomes.isEmpty() ? token == INITIAL_TOKEN : outcomes.containsKey(token);
    }

    /** Returns whether the effect with {@code token}, or a later one of its session, is among the latest. */
    boolean hasTokenFrom(long token) {
        return outcomes.keySet().longStream().anyMatch(other -> (other - token) >>> Integer.SIZE == 0);
    }

    /** A known {@code token} keeps its age. */
    void putOutcome(long token, List<Omission> outcome) {
        List<Omission> previous = outcomes.put(token, outcome);
        outcomeBytes += measureOutcome(outcome) - (previous == null ? 0 : measureOutcome(previous));
        while (outcomes.firstLongKey() != token
                && (outcomes.size() > MAX_TOKEN_COUNT || outcomeBytes > MAX_OUTCOME_BYTES)) {
            outcomeBytes -= measureOutcome(outcomes.removeFirst());
        }
    }

    /** Adds an outcome of a snapshot, and evicts nothing. */
    void restoreOutcome(long token, List<Omission> outcome) {
        outcomes.put(token, outcome);
        outcomeBytes += measureOutcome(outcome);
    }

    private static long measureOutcome(List<Omission> outcome) {
        long byteCount = 0;
        for (Omission omission : outcome) {
            Failure failure = omission.failure();
            byteCount += OMISSION_BYTES
                    + (long) Integer.BYTES * omission.indexes().size()
                    + (failure == null ? 0 : failure.message().length());
        }
        return byteCount;
    }
}
