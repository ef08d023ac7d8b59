package io.postrider.core.shard.timer;

import io.postrider.core.mailbox.PreviousShard;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.MessageRun;
import io.postrider.protocol.rpc.OperationResult;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The channels that this leader has recently told to look for their mailboxes elsewhere. */
public final class RedirectTable {
    private static final int MAX_ENTRY_COUNT = 1 << 14;

    /** A sender whose messages were all saved may have no next one. */
    private static final int MAX_EXPECTATION_MS = 6000;

    private final TreeMap<Key, Entry> entries =
            new TreeMap<>(Comparator.comparingLong(Key::mailboxId).thenComparingInt(Key::channelId));
    private final ArrayDeque<Entry> entriesByAge = new ArrayDeque<>();

    private record Key(long mailboxId, int channelId) {}

    private record Entry(Key key, long sequence, long timeMs, long expiryMs) {}

    public void addRedirects(Slice runs, List<DataResponse.RunRefusal> refusals, long nowMs) {
        Map<Integer, Long> savedSequences = new HashMap<>();
        for (DataResponse.RunRefusal refusal : refusals) {
            if (refusal.reason() == DataResponse.Reason.NOT_HERE) {
                savedSequences.put(refusal.runIndex(), refusal.lastSequence());
            }
        }
        byte[] array = runs.array();
        for (int position = runs.offset(), runIndex = 0; !savedSequences.isEmpty(); runIndex++) {
            Long savedSequence = savedSequences.remove(runIndex);
            if (savedSequence != null) {
                addEntry(new Entry(
                        new Key(
                                LittleEndian.getLong(array, position + MessageRun.MAILBOX_ID),
                                LittleEndian.getInt(array, position + MessageRun.CHANNEL_ID)),
                        Math.max(savedSequence + 1, LittleEndian.getLong(array, position + MessageRun.FIRST_SEQUENCE)),
                        nowMs,
                        nowMs + (savedSequence > 0 ? MAX_EXPECTATION_MS : PreviousShard.RETENTION_MS)));
            }
            position = MessageRun.findEnd(array, position);
        }
    }

    List<OperationResult.Redirect> listRedirects(long mailboxId, long nowMs) {
        return entries.subMap(new Key(mailboxId, 0), new Key(mailboxId, Integer.MAX_VALUE)).values().stream()
                .filter(entry -> entry.expiryMs() > nowMs)
                .map(entry ->
                        new OperationResult.Redirect(entry.key().channelId(), entry.sequence(), nowMs - entry.timeMs()))
                .toList();
    }

    private void addEntry(Entry entry) {
        entries.put(entry.key(), entry);
        entriesByAge.add(entry);
        while (entriesByAge.size() > MAX_ENTRY_COUNT || entriesByAge.getFirst().expiryMs() <= entry.timeMs()) {
            Entry oldest = entriesByAge.removeFirst();
            entries.remove(oldest.key(), oldest);
        }
    }
}
