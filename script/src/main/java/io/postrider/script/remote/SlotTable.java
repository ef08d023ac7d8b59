package io.postrider.script.remote;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.heap.ProcessHeap;
import io.postrider.protocol.value.PageGraph;
import io.postrider.script.worker.LimitExceededException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the node knows about the slots of a {@link RemoteWorker}. */
final class SlotTable {
    /** A slot that no lane uses. */
    static final int SCRATCH_SLOT = -1;

    private @Nullable Entry[] entries = new Entry[0];

    /** Keeps the compiler from removing the prefetching loads. */
    int checksum;

    static final class Entry {
        final String mailbox;
        final GroupDefinition definition;
        /** A private copy of the committed briefcase, if that is one small value. */
        byte @Nullable [] value;
        /** The size of the committed briefcase. */
        long byteCount;
        /** The pages of the committed briefcase, if it has any. */
        @Nullable
        PageGraph pageGraph;

        Entry(String mailbox, GroupDefinition definition) {
            this.mailbox = mailbox;
            this.definition = definition;
        }

        /** Throws {@link LimitExceededException} if the briefcase becomes too large for the node's heap. */
        void resizeBriefcase(long newByteCount) {
            String reason = ProcessHeap.BUDGET.checkBriefcaseSize(byteCount, newByteCount);
            if (reason != null) {
                throw new LimitExceededException(reason);
            }
            byteCount = newByteCount;
        }
    }

    /** Returns the number of {@code slot} in the worker, which is not negative. */
    static int toWorkerSlot(int slot) {
        return slot - SCRATCH_SLOT;
    }

    Entry addEntry(WorkBatch.Load load) {
        int index = toWorkerSlot(load.slot());
        if (index >= entries.length) {
            entries = Arrays.copyOf(entries, Math.max(index + 1, 2 * entries.length));
        }
        Entry entry = new Entry(load.mailbox(), load.definition());
        entries[index] = entry;
        return entry;
    }

    /** Returns false if {@code slot} had no entry. */
    boolean removeEntry(int slot) {
        boolean hadEntry = hasEntry(slot);
        if (hadEntry) {
            entries[toWorkerSlot(slot)] = null;
        }
        return hadEntry;
    }

    /** Loads the briefcases that the results of {@code batch} will be compared with, so that their cache misses overlap. */
    void prefetchValues(WorkBatch batch) {
        List<Entry> committing = new ArrayList<>();
        for (int index = 0; index < batch.getTaskCount(); index++) {
            WorkBatch.Task task = batch.getTask(index);
            if (task.mustCommit && hasEntry(task.slot)) {
                committing.add(getEntry(task.slot));
            }
        }
        int sum = 0;
        for (Entry entry : committing) {
            byte[] value = entry.value;
            sum += value == null || value.length == 0 ? 0 : value[value.length >> 1] + value[value.length - 1];
        }
        checksum = sum;
    }

    /** {@code slot} may be that of another language's task, which {@link SharedWorker} makes negative. */
    boolean hasEntry(int slot) {
        int index = toWorkerSlot(slot);
        return index >= 0 && index < entries.length && entries[index] != null;
    }

    Entry getEntry(int slot) {
        return Objects.requireNonNull(entries[toWorkerSlot(slot)]);
    }
}
