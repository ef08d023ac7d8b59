package io.postrider.core.mailbox;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.heap.HeapBudget;
import io.postrider.core.heap.HeapCharge;
import io.postrider.core.heap.ProcessHeap;
import io.postrider.protocol.model.GroupCode;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Charges the state of one replica to its node's {@link HeapBudget}. It is not replicated, so appliers only write to it.
 *
 * <p>A mailbox is measured again only after a change of its size, so an ordinary message costs nothing. Each sweep measures its
 * mailboxes too, which bounds the life of any error to a minute.
 */
public final class HeapAccount {
    /** A shared value, with its entries here and in the interner. */
    private static final int SHARED_VALUE_BYTES = 96;

    /** A hint, deletion or closure. */
    private static final int RECORD_BYTES = 128;

    private final HeapCharge charge;
    private final HeapCharge snapshotCharge;
    private final HeapCharge reservationCharge;

    /** Definitions, and through them code and params, and controllers. Each is charged once. */
    private final IdentityHashMap<Object, Integer> referenceCounts = new IdentityHashMap<>();

    private final Long2LongOpenHashMap stagedBytesByMailboxId = new Long2LongOpenHashMap();

    /** The mailboxes of a bulk call share this array. */
    private Object @Nullable [] lastValues;

    private IdentityHashMap<Mailbox, Long> bytesByCopy = new IdentityHashMap<>(0);
    private long unservedBytes;
    private long stagedBytes;

    public HeapAccount(HeapBudget budget) {
        charge = new HeapCharge(budget);
        snapshotCharge = new HeapCharge(budget);
        reservationCharge = new HeapCharge(budget);
    }

    public long getBytes() {
        return charge.getBytes() + getReservedBytes();
    }

    /** Returns the part of {@link #getBytes} that is kept free for mailboxes that are moving here. */
    public long getReservedBytes() {
        return reservationCharge.getBytes();
    }

    public void setReservedBytes(long byteCount) {
        reservationCharge.setBytes(Math.max(0, byteCount));
    }

    public void addReservedBytes(long byteCount) {
        setReservedBytes(getReservedBytes() + byteCount);
    }

    /** Returns the part of {@link #getBytes} that the stages of the served mailboxes have. */
    public long getStagedBytes() {
        return stagedBytes;
    }

    public int getStageCount() {
        return stagedBytesByMailboxId.size();
    }

    private void setStagedBytes(Mailbox mailbox, long byteCount) {
        if (byteCount > 0) {
            stagedBytes += byteCount - stagedBytesByMailboxId.put(mailbox.id, byteCount);
        } else if (stagedBytes > 0) {
            stagedBytes -= stagedBytesByMailboxId.remove(mailbox.id);
        }
    }

    /** Charges growth that a leader has admitted, until the next measurement of {@code mailbox}. */
    public void chargeInAdvance(Mailbox mailbox, long byteCount) {
        // Only the mailboxes that the shard serves have a charge.
        if (mailbox.chargedHeapBytes > 0) {
            mailbox.isResized = true;
            setCharge(mailbox, mailbox.chargedHeapBytes + byteCount);
        }
    }

    private void setCharge(Mailbox mailbox, long byteCount) {
        charge.addBytes(byteCount - mailbox.chargedHeapBytes);
        mailbox.chargedHeapBytes = byteCount;
    }

    /** The shard must serve {@code mailbox}. */
    public void measureMailbox(Mailbox mailbox) {
        setCharge(mailbox, MailboxSizes.measureMailbox(mailbox));
        setStagedBytes(mailbox, mailbox.getStagedBytes());
        mailbox.isResized = false;
        List<Object> values = listSharedValues(mailbox);
        if (!areSame(mailbox.chargedValues, values)) {
            lastValues = areSame(lastValues, values) ? lastValues : values.toArray();
            values.forEach(value -> countReference(value, 1));
            releaseValues(mailbox);
            mailbox.chargedValues = lastValues;
        }
    }

    /** Does nothing for a mailbox that the shard no longer serves. */
    public void measureIfResized(Mailbox mailbox) {
        if (mailbox.isResized && mailbox.chargedHeapBytes > 0) {
            measureMailbox(mailbox);
        }
    }

    public void removeMailbox(Mailbox mailbox) {
        setCharge(mailbox, 0);
        setStagedBytes(mailbox, 0);
        releaseValues(mailbox);
        lastValues = null;
    }

    /** Measures what the shard holds besides the mailboxes that it serves. */
    public void measureUnservedState(Stream<Mailbox> copies, long codeBytes, int recordCount) {
        bytesByCopy = bytesByCopy.isEmpty() ? bytesByCopy : new IdentityHashMap<>(0);
        copies.forEach(copy -> bytesByCopy.put(copy, measureCopy(copy)));
        long byteCount =
                bytesByCopy.values().stream().mapToLong(Long::longValue).sum()
                        + codeBytes
                        + (long) RECORD_BYTES * recordCount;
        charge.addBytes(byteCount - unservedBytes);
        unservedBytes = byteCount;
    }

    /** Charges a mailbox that the shard holds but does not serve, before the next {@link #measureUnservedState}. */
    public void addCopy(Mailbox mailbox) {
        long byteCount = measureCopy(mailbox);
        bytesByCopy.merge(mailbox, byteCount, Long::sum);
        charge.addBytes(byteCount);
        unservedBytes += byteCount;
    }

    /** Releases the charge of such a copy. */
    public void removeCopy(Mailbox mailbox) {
        long byteCount = Objects.requireNonNullElse(bytesByCopy.remove(mailbox), 0L);
        charge.addBytes(-byteCount);
        unservedBytes -= byteCount;
    }

    /** Returns the heap that each replica of another shard would need for {@code mailbox}, without its code. */
    public static long measureArrival(Mailbox mailbox) {
        return measureCopy(mailbox) + HeapBudget.EVENT_BYTES * mailbox.inbox.getEventCount();
    }

    /** Charges what only an unfinished snapshot retains. */
    public void setSnapshotBytes(long byteCount) {
        snapshotCharge.setBytes(byteCount);
    }

    /** Call it when the state is discarded. */
    public void releaseCharge() {
        snapshotCharge.setBytes(0);
        reservationCharge.setBytes(0);
        charge.setBytes(0);
    }

    private static long measureCopy(Mailbox mailbox) {
        return MailboxSizes.measureMailbox(mailbox)
                + MailboxWriter.sumDefinitions(
                        mailbox, definition -> definition.params() == null ? 0 : definition.params().length);
    }

    private static List<Object> listSharedValues(Mailbox mailbox) {
        List<Object> values = new ArrayList<>(mailbox.groups.length + 1);
        for (Group group : mailbox.groups) {
            values.add(group.definition);
            group.getReplacements().forEach(replacement -> values.add(replacement.definition()));
        }
        if (mailbox.controller != null) {
            values.add(mailbox.controller);
        }
        return values;
    }

    private static boolean areSame(Object @Nullable [] charged, List<Object> values) {
        if ((charged == null ? 0 : charged.length) != values.size()) {
            return false;
        }
        for (int index = 0; charged != null && index < charged.length; index++) {
            if (charged[index] != values.get(index)) {
                return false;
            }
        }
        return true;
    }

    private void releaseValues(Mailbox mailbox) {
        if (mailbox.chargedValues != null) {
            for (Object value : mailbox.chargedValues) {
                countReference(value, -1);
            }
            mailbox.chargedValues = null;
        }
    }

    /** {@code sign} is 1 for a new reference, and -1 for a removed one. */
    private void countReference(Object value, int sign) {
        int count = referenceCounts.merge(value, sign, Integer::sum);
        if (count == 0) {
            referenceCounts.remove(value);
        } else if (count != sign) {
            return;
        }
        long contentBytes = switch (value) {
            case byte[] params -> ProcessHeap.measureArray(params.length);
            case GroupCode code -> ProcessHeap.measureArray(code.getByteCount());
            case String controller -> ProcessHeap.measureArray(ProcessHeap.measureText(controller));
            default -> SHARED_VALUE_BYTES;
        };
        charge.addBytes(sign * (SHARED_VALUE_BYTES + contentBytes));
        if (value instanceof GroupDefinition definition) {
            countReference(definition.code(), sign);
            if (definition.params() != null) {
                countReference(definition.params(), sign);
            }
        }
    }
}
