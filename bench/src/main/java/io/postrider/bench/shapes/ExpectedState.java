package io.postrider.bench.shapes;

import io.postrider.protocol.value.ValueMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** The briefcase entries that the messages sent so far must produce in all stages. Thread-safe. */
final class ExpectedState {
    private final Shape shape;
    /** Per stage, each mailbox's entries, with the sum in the high half and the count in the low half. */
    private final List<AtomicLongArray> stages;

    ExpectedState(Shape shape) {
        this.shape = shape;
        stages = IntStream.rangeClosed(0, shape.chainLength())
                .mapToObj(stage -> new AtomicLongArray(shape.countMailboxes(stage) * shape.countEntries(stage)))
                .toList();
    }

    void addMessage(int mailboxIndex, int word, boolean forwarded) {
        int index = mailboxIndex;
        for (int stage = 0; stage <= (forwarded ? shape.chainLength() : 0); stage++) {
            int entryCount = shape.countEntries(stage);
            stages.get(stage)
                    .addAndGet(
                            index * entryCount + Integer.remainderUnsigned(word, entryCount), ((long) word << 32) + 1);
            index /= shape.fanIn();
        }
    }

    /** Returns the briefcase of {@code shape.js} after its last timer has expired. */
    Map<String, ?> computeBriefcase(int stage, int mailboxIndex, List<Integer> digests) {
        int entryCount = shape.countEntries(stage);
        Map<Object, Object> entries = new LinkedHashMap<>();
        for (int index = 0; index < entryCount; index++) {
            long entry = stages.get(stage).get(mailboxIndex * entryCount + index);
            entries.put("key" + index, Map.of("count", (int) entry, "sum", (int) (entry >> 32)));
        }
        Object state = switch (shape.container()) {
            case OBJECT -> entries;
            case ARRAY -> List.copyOf(entries.values());
            case MAP -> new ValueMap(entries);
        };
        for (int depth = 0; depth < shape.nesting(); depth++) {
            state = Map.of("child", state);
        }
        return new TreeMap<>(Map.of(
                "pendingExpirationCount", 0, "unexpectedExpirationCount", 0, "digests", digests, "state", state));
    }
}
