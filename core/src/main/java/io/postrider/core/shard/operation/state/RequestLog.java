package io.postrider.core.shard.operation.state;

import io.postrider.core.heap.ProcessHeap;
import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.OperationResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The last control operation of each session, with its result, so that a retry has no second effect. */
public final class RequestLog {
    public static final int ENTRY_HEAP_BYTES = 128;

    private static final int CLIENT_RETENTION_MINUTES = 15;
    private static final int FAILURE_HEAP_BYTES = 48;

    /** The result of {@link #measureBriefcases}, or -1 if an entry with a briefcase has changed. */
    private long cachedBriefcaseBytes;

    private long failureBytes;

    /** Null while empty, which it is for most mailboxes. */
    private @Nullable Map<Long, Entry> entries;

    /** The result is null while the operation is in progress. */
    public record Entry(RequestId requestId, @Nullable OperationResult result, int ageMinutes) {
        public Entry withDetachedKeys(OperationResult.Detached detached, List<BriefcaseChange.KeyChange> keys) {
            return new Entry(
                    requestId,
                    new OperationResult.Detached(new BriefcaseChange.Patch(true, keys), detached.unhandledCount()),
                    ageMinutes);
        }
    }

    /** Returns the entry of this request, or of a later one of its session. */
    public @Nullable Entry find(RequestId requestId) {
        Entry entry = entries == null ? null : entries.get(requestId.sessionId());
        return entry != null && entry.requestId().sequence() >= requestId.sequence() ? entry : null;
    }

    /** Returns null if the request is unknown or in progress. */
    public @Nullable OperationResult findResult(RequestId requestId) {
        Entry entry = find(requestId);
        if (entry == null) {
            return null;
        }
        return entry.requestId().equals(requestId)
                ? entry.result()
                : new Failure(ErrorCode.CANCELLED, "a later request of the session superseded " + requestId);
    }

    /** Records a result, unless the session has moved on to a later request. */
    public void put(RequestId requestId, @Nullable OperationResult result) {
        Entry entry = find(requestId);
        if (entry == null || entry.requestId().equals(requestId)) {
            restore(new Entry(requestId, result, 0));
        }
    }

    /** Returns whether a handler's effect has addressed the mailbox within the retention period. */
    public boolean hasEffectEntry() {
        return getEntries().stream().anyMatch(entry -> entry.requestId().sessionId() < 0);
    }

    /** Returns the last effect of each of the {@code maxCount} outboxes that have addressed the mailbox last. */
    public List<RequestId> listEffectIds(int maxCount) {
        return getEntries().stream()
                .filter(entry -> entry.requestId().sessionId() < 0)
                .sorted(Comparator.comparingInt(Entry::ageMinutes))
                .limit(maxCount)
                .map(Entry::requestId)
                .toList();
    }

    public void restore(Entry entry) {
        if (entries == null) {
            entries = new TreeMap<>();
        }
        failureBytes += measureFailure(entry)
                - measureFailure(entries.put(entry.requestId().sessionId(), entry));
        if (cachedBriefcaseBytes != 0 || entry.result() instanceof OperationResult.Detached) {
            cachedBriefcaseBytes = -1;
        }
    }

    public Entry getEntry(long sessionId) {
        return Objects.requireNonNull(Objects.requireNonNull(entries).get(sessionId));
    }

    /** The first call gives the briefcase a list of its own, so that the others need not copy it. */
    public void restoreDetachedKeys(long sessionId, List<BriefcaseChange.KeyChange> keys) {
        Entry entry = getEntry(sessionId);
        var result = (OperationResult.Detached) Objects.requireNonNull(entry.result());
        var briefcase = (BriefcaseChange.Patch) Objects.requireNonNull(result.briefcase());
        if (briefcase.keys().isEmpty()) {
            restore(entry.withDetachedKeys(result, new ArrayList<>(keys)));
        } else {
            briefcase.keys().addAll(keys);
            cachedBriefcaseBytes = -1;
        }
    }

    public long getHeapBytes() {
        if (cachedBriefcaseBytes < 0) {
            cachedBriefcaseBytes = measureBriefcases();
        }
        return getEntryBytes() + cachedBriefcaseBytes;
    }

    /** Returns {@link #getHeapBytes} without the briefcases. */
    public long getEntryBytes() {
        return (long) ENTRY_HEAP_BYTES * getEntryCount() + failureBytes;
    }

    private static long measureFailure(@Nullable Entry entry) {
        return entry != null && entry.result() instanceof Failure failure
                ? ProcessHeap.measureArray(ProcessHeap.measureText(failure.message())) + FAILURE_HEAP_BYTES
                : 0;
    }

    /** Returns whether a further request of the session would replace an entry. */
    public boolean hasSession(long sessionId) {
        return entries != null && entries.containsKey(sessionId);
    }

    /** Returns the size of the briefcases in the results. */
    public long measureBriefcases() {
        if (entries == null) {
            return 0;
        }
        Set<BriefcaseChange> briefcases = Collections.newSetFromMap(new IdentityHashMap<>(0));
        long byteCount = 0;
        for (Entry entry : entries.values()) {
            BriefcaseChange briefcase =
                    entry.result() instanceof OperationResult.Detached result ? result.briefcase() : null;
            if (briefcase != null && briefcases.add(briefcase)) {
                byteCount += Briefcase.measureChange(briefcase);
            }
        }
        return byteCount;
    }

    public Collection<Entry> getEntries() {
        return entries == null ? List.of() : entries.values();
    }

    public int getEntryCount() {
        return entries == null ? 0 : entries.size();
    }

    /** An outbox retries without a deadline, so its entries are kept for {@code outboxRetentionMinutes}. */
    public void sweep(int outboxRetentionMinutes) {
        if (entries == null) {
            return;
        }
        entries.replaceAll((_, entry) ->
                entry.result() == null ? entry : new Entry(entry.requestId(), entry.result(), entry.ageMinutes() + 1));
        entries.values()
                .removeIf(entry -> entry.ageMinutes() > CLIENT_RETENTION_MINUTES
                        && (entry.requestId().sessionId() > 0 || entry.ageMinutes() > outboxRetentionMinutes));
        failureBytes = failureBytes == 0
                ? 0
                : entries.values().stream()
                        .mapToLong(RequestLog::measureFailure)
                        .sum();
        entries = entries.isEmpty() ? null : entries;
        cachedBriefcaseBytes = cachedBriefcaseBytes == 0 ? 0 : -1;
    }
}
