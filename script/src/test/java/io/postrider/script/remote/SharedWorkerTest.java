package io.postrider.script.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.WorkBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class SharedWorkerTest implements HandlerWorker {
    private final List<WorkBatch> batches = new ArrayList<>();
    private final List<Runnable> completions = new ArrayList<>();
    private final List<WorkBatch> completedBatches = new ArrayList<>();
    private IntPredicate isOwnSlot;
    private final SharedWorker shared = new SharedWorker(predicate -> {
        isOwnSlot = predicate;
        return this;
    });

    @Test
    void equalSlotsOfTwoShardsStayApart() {
        HandlerWorker view = shared.openView(_ -> true);
        WorkBatch first = submitTask(view, 7);
        WorkBatch other = submitTask(shared.openView(_ -> true), 7);
        WorkBatch second = submitTask(view, 7);
        assertThat(first.getTask(0).slot).isEqualTo(second.getTask(0).slot).isNotEqualTo(other.getTask(0).slot);

        completions.forEach(Runnable::run);
        assertThat(completedBatches).hasSize(3).allMatch(batch -> batch.getTask(0).slot == 7);
    }

    @Test
    void slotOfAnotherLanguageIsIgnored() {
        HandlerWorker view = shared.openView(slot -> slot != 1);
        assertThat(isOwnSlot.test(submitTask(view, 0).getTask(0).slot)).isTrue();
        assertThat(isOwnSlot.test(submitTask(view, 1).getTask(0).slot)).isFalse();
    }

    @Test
    void slotOfAnotherLanguageHasNoEntry() {
        WorkBatch batch = submitTask(shared.openView(_ -> false), 1);
        batch.getTask(0).mustCommit = true;
        SlotTable slots = new SlotTable();
        slots.prefetchValues(batch);
        assertThat(slots.hasEntry(batch.getTask(0).slot)).isFalse();
    }

    @Test
    void closingUnloadsOnlyTheSlotsOfThatShard() {
        WorkBatch remaining = submitTask(shared.openView(_ -> true), 0);
        HandlerWorker view = shared.openView(_ -> true);
        int sharedSlot = submitTask(view, 0).getTask(0).slot;
        view.close();
        assertThat(batches.getLast().unloads.toIntArray()).containsExactly(sharedSlot);

        completions.forEach(Runnable::run);
        assertThat(completedBatches).containsExactly(remaining);
    }

    private WorkBatch submitTask(HandlerWorker view, int slot) {
        WorkBatch batch = new WorkBatch();
        batch.addTask().slot = slot;
        view.submit(batch, () -> completedBatches.add(batch));
        return batch;
    }

    @Override
    public void submit(WorkBatch batch, Runnable onComplete) {
        batches.add(batch);
        completions.add(onComplete);
    }

    @Override
    public void loadCode(List<GroupDefinition> definitions, Runnable onComplete) {
        completions.add(onComplete);
    }

    @Override
    public void close() {
        throw new AssertionError("a view closed the shared worker");
    }
}
