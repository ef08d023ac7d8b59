package io.postrider.script.remote;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.protocol.value.PageGraph;
import io.postrider.protocol.value.PagedBriefcase;
import io.postrider.protocol.value.ValueReader;
import io.postrider.script.v8.WorkerProtocol;
import io.postrider.script.v8.WorkerProtocol.BriefcaseForm;
import io.postrider.script.v8.WorkerProtocol.Item;
import io.postrider.script.worker.FailureText;
import io.postrider.script.worker.LimitExceededException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the results of one connection, and admits the growth of their briefcases. */
final class ResultReader {
    private static final BriefcaseForm[] FORMS = BriefcaseForm.values();

    private final SlotTable slots;
    private final IntConsumer slotUnloader;
    private final List<Effect> effects = new ArrayList<>();
    /** Watchdogs set the same timer in every task, and their groups retain the list until they commit. */
    private List<Effect> lastTimerEffects = List.of();

    /** The encoding of {@link #lastTimer}, after its item. No encoding is a prefix of another. */
    private byte[] lastTimerBytes = {};

    private @Nullable Effect lastTimer;

    /** Retains the keys of the briefcases. */
    private final ValueReader valueReader = new ValueReader();

    ResultReader(SlotTable slots, IntConsumer slotUnloader) {
        this.slots = slots;
        this.slotUnloader = slotUnloader;
    }

    /** Adds all results to {@code batch}, or none if it throws {@link MalformedDataException}. */
    void readResults(ByteReader input, WorkBatch batch) {
        int resultCount = batch.results.size();
        try {
            slots.prefetchValues(batch);
            readItems(input, batch);
        } catch (RuntimeException exception) {
            batch.results.subList(resultCount, batch.results.size()).clear();
            throw new MalformedDataException("invalid results: " + exception.getMessage(), exception);
        }
    }

    private void readItems(ByteReader input, WorkBatch batch) {
        int previousTaskIndex = -1;
        while (input.hasRemaining()) {
            Item item = WorkerProtocol.readItem(input);
            if (item.compareTo(Item.COMMITTED) < 0) {
                effects.add(item == Item.SET_TIMER ? readTimer(input) : WorkerProtocol.readEffect(item, input));
            } else if (item == Item.TICKS) {
                WorkBatch.Task task = batch.getTask(input.readVarInt());
                task.sampledTimeMs = input.readVarInt() * WorkerProtocol.TICK_MS;
            } else {
                int taskIndex = input.readVarInt();
                WorkBatch.Task task = batch.getTask(taskIndex);
                TaskResult result = readResult(item, input, taskIndex, task);
                if (taskIndex <= previousTaskIndex
                        || result.completedCount() < 0
                        || result.completedCount() > task.runCount) {
                    throw new MalformedDataException("task " + taskIndex + " follows task " + previousTaskIndex
                            + " and completes " + result.completedCount() + " of " + task.runCount + " runs");
                }
                previousTaskIndex = taskIndex;
                batch.results.add(result);
                effects.clear();
            }
        }
    }

    private Effect readTimer(ByteReader input) {
        int start = input.getPosition();
        int length = Math.min(lastTimerBytes.length, input.getRemaining());
        if (lastTimer != null
                && Arrays.equals(lastTimerBytes, 0, lastTimerBytes.length, input.getArray(), start, start + length)) {
            input.skip(length);
            return lastTimer;
        }
        Effect timer = WorkerProtocol.readEffect(Item.SET_TIMER, input);
        // Groups compare a watchdog's effect with their previous one, which is fast only for the same object.
        if (timer instanceof Effect.SetTimer set
                && set.origin() == TimerOrigin.EVENT
                && set.laterRunCount() == 0
                && !set.repeat()) {
            lastTimer = timer;
            lastTimerBytes = Arrays.copyOfRange(input.getArray(), start, input.getPosition());
        }
        return timer;
    }

    private TaskResult readResult(Item item, ByteReader input, int taskIndex, WorkBatch.Task task) {
        int slot = task.slot;
        int completedCount = input.readVarInt();
        return switch (item) {
            case COMMITTED -> {
                try {
                    yield new TaskResult.Committed(
                            taskIndex, completedCount, readChange(input, slots.getEntry(slot)), List.copyOf(effects));
                } catch (LimitExceededException refusal) {
                    slotUnloader.accept(slot);
                    yield new TaskResult.Failed(taskIndex, completedCount, String.valueOf(refusal.getMessage()), "");
                }
            }
            case UNCOMMITTED -> {
                lastTimerEffects = effects.equals(lastTimerEffects) ? lastTimerEffects : List.copyOf(effects);
                yield new TaskResult.Uncommitted(taskIndex, completedCount, lastTimerEffects);
            }
            case DEFERRED -> new TaskResult.Deferred(taskIndex);
            case PREEMPTED -> new TaskResult.Preempted(taskIndex, completedCount);
            case EVICTED -> new TaskResult.Evicted(taskIndex);
            default ->
                new TaskResult.Failed(
                        taskIndex,
                        completedCount,
                        FailureText.truncate(WorkerProtocol.readString(input)),
                        StackTraces.formatStack(
                                WorkerProtocol.readString(input), slots.getEntry(slot).definition, task.handler),
                        input.readBoolean(),
                        input.readBoolean());
        };
    }

    /** Consumes the whole change before it throws {@link LimitExceededException}. */
    private @Nullable BriefcaseChange readChange(ByteReader input, SlotTable.Entry entry) {
        BriefcaseForm form = FORMS[input.readByte()];
        if (form == BriefcaseForm.NONE) {
            return null;
        }
        if (form == BriefcaseForm.WHOLE) {
            return replaceValue(entry, WorkerProtocol.readSizedValue(input));
        }
        List<BriefcaseChange.KeyChange> pages = new ArrayList<>();
        for (int count = input.readCount(); count > 0; count--) {
            String key = Integer.toString(input.readVarInt());
            byte[] page = input.readBytes();
            pages.add(new BriefcaseChange.KeyChange(key, page.length == 0 ? null : page));
        }
        BriefcaseChange.Patch change = new BriefcaseChange.Patch(form == BriefcaseForm.ALL_PAGES, pages);
        if (change.reset() || entry.pageGraph == null) {
            entry.pageGraph = new PageGraph();
        }
        entry.pageGraph.applyChange(pages);
        entry.resizeBriefcase(input.readVarLong());
        entry.value = null;
        return pages.isEmpty() ? null : change;
    }

    private @Nullable BriefcaseChange replaceValue(SlotTable.Entry entry, byte[] value) {
        if (Arrays.equals(entry.value, value)) {
            return null;
        }
        PagedBriefcase.checkValue(value, valueReader);
        entry.resizeBriefcase(value.length);
        entry.pageGraph = null;
        // Retaining each new value would make every young collection copy the briefcases of all active groups.
        if (entry.value != null && entry.value.length == value.length) {
            System.arraycopy(value, 0, entry.value, 0, value.length);
        } else {
            entry.value = value.clone();
        }
        return new BriefcaseChange.Whole(value);
    }
}
