package io.postrider.script.remote;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.WorkBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Lets several shards use one worker, each with slot numbers of its own. A shard that fails over then runs on code that is
 * compiled already. See journal/design/failover-time.md.
 */
final class SharedWorker {
    private static final int FOREIGN_SLOT = Integer.MIN_VALUE;

    private final HandlerWorker worker;
    private final IntArrayList freeSlots = new IntArrayList();
    private int slotCount;

    /** The factory's worker must queue batches, and ignore the slots that do not satisfy the predicate. */
    SharedWorker(Function<IntPredicate, HandlerWorker> factory) {
        worker = factory.apply(slot -> slot != FOREIGN_SLOT);
    }

    HandlerWorker openView(IntPredicate isOwnSlot) {
        return new View(isOwnSlot);
    }

    private final class View implements HandlerWorker {
        private final IntPredicate isOwnSlot;
        /** By the slot of this view. A lane's slots are dense. */
        private int[] sharedSlots = {};

        private boolean isClosed;

        View(IntPredicate isOwnSlot) {
            this.isOwnSlot = isOwnSlot;
        }

        @Override
        public void submit(WorkBatch batch, Runnable onComplete) {
            int[] unloads = batch.unloads.toIntArray();
            batch.unloads.clear();
            for (int slot : unloads) {
                releaseSlot(slot, batch);
            }
            List<WorkBatch.Load> loads = List.copyOf(batch.loads);
            batch.loads.replaceAll(load -> new WorkBatch.Load(
                    mapSlot(load.slot()),
                    load.mailbox(),
                    load.definition(),
                    load.briefcase(),
                    load.previousDefinition()));
            int[] taskSlots = new int[batch.getTaskCount()];
            for (int index = 0; index < taskSlots.length; index++) {
                taskSlots[index] = batch.getTask(index).slot;
                batch.getTask(index).slot = mapSlot(taskSlots[index]);
            }
            worker.submit(batch, () -> {
                if (isClosed) {
                    return;
                }
                batch.unloads.clear();
                batch.unloads.addElements(0, unloads);
                batch.loads.clear();
                batch.loads.addAll(loads);
                for (int index = 0; index < taskSlots.length; index++) {
                    batch.getTask(index).slot = taskSlots[index];
                }
                onComplete.run();
            });
        }

        @Override
        public void loadCode(List<GroupDefinition> definitions, Runnable onComplete) {
            worker.loadCode(definitions, () -> {
                if (!isClosed) {
                    onComplete.run();
                }
            });
        }

        @Override
        public void close() {
            isClosed = true;
            WorkBatch batch = new WorkBatch();
            for (int slot = 0; slot < sharedSlots.length; slot++) {
                releaseSlot(slot, batch);
            }
            if (!batch.unloads.isEmpty()) {
                worker.submit(batch, () -> {});
            }
        }

        private int mapSlot(int slot) {
            if (!isOwnSlot.test(slot)) {
                return FOREIGN_SLOT;
            }
            if (slot >= sharedSlots.length) {
                int length = sharedSlots.length;
                sharedSlots = Arrays.copyOf(sharedSlots, 2 * slot + 1);
                Arrays.fill(sharedSlots, length, sharedSlots.length, FOREIGN_SLOT);
            }
            if (sharedSlots[slot] == FOREIGN_SLOT) {
                sharedSlots[slot] = freeSlots.isEmpty() ? slotCount++ : freeSlots.popInt();
            }
            return sharedSlots[slot];
        }

        /** Batches run in order, so a later one may reuse the slot. */
        private void releaseSlot(int slot, WorkBatch batch) {
            if (slot < sharedSlots.length && sharedSlots[slot] != FOREIGN_SLOT) {
                batch.unloads.add(sharedSlots[slot]);
                freeSlots.add(sharedSlots[slot]);
                sharedSlots[slot] = FOREIGN_SLOT;
            }
        }
    }
}
