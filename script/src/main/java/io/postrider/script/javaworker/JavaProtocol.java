package io.postrider.script.javaworker;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.script.v8.WorkerProtocol;
import io.postrider.script.v8.WorkerProtocol.BriefcaseForm;
import io.postrider.script.v8.WorkerProtocol.Item;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a node and its worker for Java handlers exchange. The worker's frames are those of {@link WorkerProtocol}.
 *
 * <p>A request is an int32 length, the int32 length of the message records, and then:
 *
 * <ol>
 *   <li>in the first request of a connection, whether runs are preempted, and the location
 *   <li>whether each task must be announced, the minimum time slice, whether the batch is a probe, and whether to forget all definitions
 *   <li>the counted unloads, loads and tasks. A load has a slot, a mailbox, a definition number and a briefcase. A new number is
 *       followed by its definition, whose code is empty if the connection knows its hash.
 *   <li>the records
 * </ol>
 *
 * <p>The results are whether the worker's heap refused a value, the jars of newly compiled sources, the slow and the destructive code hashes, the sampled times, and each task's result.
 * A changed briefcase is followed by its total size.
 */
public final class JavaProtocol {
    /** A load into this slot checks the code. */
    public static final int SCRATCH_SLOT = 0;

    public static final Codec<GroupDefinition> DEFINITION_CODEC = Codec.of(GroupDefinition.class);
    public static final Codec<NodeInfo> LOCATION_CODEC = Codec.of(NodeInfo.class);
    private static final Codec<Effect> EFFECT_CODEC = Codec.of(Effect.class);
    private static final Handler[] HANDLERS = Handler.values();
    private static final BriefcaseForm[] FORMS = BriefcaseForm.values();

    private JavaProtocol() {}

    /** A negative {@code slot} marks a task of another worker. */
    public static void writeTask(ByteWriter output, int slot, WorkBatch.Task task) {
        output.writeInt(slot);
        if (slot < 0) {
            return;
        }
        output.writeByte(task.handler.ordinal());
        output.writeBoolean(task.mustCommit);
        output.writeInt(task.maxEffectBytes);
        output.writeInt(task.runCount);
        output.writeInt(task.recordPosition);
        output.writeLong(task.handler == Handler.MESSAGE ? task.firstOffset : task.nowMs);
        output.writeBoolean(task.location != null);
        if (task.location != null) {
            LOCATION_CODEC.write(output, task.location);
        }
        if (task.handler == Handler.TIMER) {
            writeStrings(output, task.timerNames);
            output.writeByte(task.uncertainty.ordinal());
            output.writeLong(task.firstOffset);
            output.writeLong(task.firstDueMs);
            for (int index = 0; index < task.timerNames.size(); index++) {
                output.writeVarLong(task.getTimerOffsetMs(index));
                output.writeVarInt(task.getMessageCount(index));
            }
        }
    }

    static void readTask(ByteReader input, WorkBatch.Task task) {
        task.slot = input.readInt();
        if (task.slot < 0) {
            return;
        }
        task.handler = HANDLERS[input.readByte()];
        task.mustCommit = input.readBoolean();
        task.maxEffectBytes = input.readInt();
        task.runCount = input.readInt();
        task.recordPosition = input.readInt();
        task.firstOffset = input.readLong();
        task.nowMs = task.firstOffset;
        task.location = input.readBoolean() ? LOCATION_CODEC.read(input) : null;
        if (task.handler == Handler.TIMER) {
            task.timerNames = readStrings(input);
            task.uncertainty = Uncertainty.values()[input.readByte()];
            task.firstOffset = input.readLong();
            task.firstDueMs = input.readLong();
            task.timerOffsetsMs = new long[task.timerNames.size()];
            task.messageCounts = new int[task.timerNames.size()];
            for (int index = 0; index < task.timerNames.size(); index++) {
                task.timerOffsetsMs[index] = input.readVarLong();
                task.messageCounts[index] = input.readVarInt();
            }
        }
    }

    static void writeResult(ByteWriter output, TaskResult result) {
        Item item = switch (result) {
            case TaskResult.Committed _ -> Item.COMMITTED;
            case TaskResult.Uncommitted _ -> Item.UNCOMMITTED;
            case TaskResult.Deferred _ -> Item.DEFERRED;
            case TaskResult.Preempted _ -> Item.PREEMPTED;
            case TaskResult.Evicted _ -> Item.EVICTED;
            case TaskResult.Failed _ -> Item.FAILED;
        };
        output.writeByte(item.ordinal());
        output.writeVarInt(result.taskIndex());
        output.writeVarInt(result.completedCount());
        switch (result) {
            case TaskResult.Committed committed -> {
                writeBriefcase(output, committed.briefcase(), bytes -> output.writeRaw(bytes, 0, bytes.length));
                writeEffects(output, committed.effects());
            }
            case TaskResult.Uncommitted uncommitted -> writeEffects(output, uncommitted.effects());
            case TaskResult.Failed failed -> {
                output.writeString(failed.message());
                output.writeString(failed.stack());
                output.writeBoolean(failed.wasStopped());
                output.writeBoolean(failed.isLoadFailure());
            }
            default -> {}
        }
    }

    public static TaskResult readResult(ByteReader input) {
        Item item = WorkerProtocol.readItem(input);
        int taskIndex = input.readVarInt();
        int completedCount = input.readVarInt();
        return switch (item) {
            case COMMITTED ->
                new TaskResult.Committed(taskIndex, completedCount, readBriefcase(input), readEffects(input));
            case UNCOMMITTED -> new TaskResult.Uncommitted(taskIndex, completedCount, readEffects(input));
            case DEFERRED -> new TaskResult.Deferred(taskIndex);
            case PREEMPTED -> new TaskResult.Preempted(taskIndex, completedCount);
            case EVICTED -> new TaskResult.Evicted(taskIndex);
            case FAILED ->
                new TaskResult.Failed(
                        taskIndex,
                        completedCount,
                        input.readString(),
                        input.readString(),
                        input.readBoolean(),
                        input.readBoolean());
            default -> throw new MalformedDataException("item " + item + " is no result");
        };
    }

    /** {@code valueWriter} appends each value to {@code output}, or sends it after {@code output} without a copy. */
    public static void writeBriefcase(
            ByteWriter output, @Nullable BriefcaseChange briefcase, Consumer<byte[]> valueWriter) {
        switch (briefcase) {
            case null -> output.writeByte(BriefcaseForm.NONE.ordinal());
            case BriefcaseChange.Whole whole -> {
                output.writeByte(BriefcaseForm.WHOLE.ordinal());
                output.writeVarInt(whole.value().length);
                valueWriter.accept(whole.value());
            }
            case BriefcaseChange.Patch patch -> {
                output.writeByte((patch.reset() ? BriefcaseForm.ALL_PAGES : BriefcaseForm.CHANGED_PAGES).ordinal());
                output.writeVarInt(patch.keys().size());
                for (BriefcaseChange.KeyChange key : patch.keys()) {
                    byte[] value = key.value();
                    output.writeString(key.key());
                    output.writeBoolean(value != null);
                    if (value != null) {
                        output.writeVarInt(value.length);
                        valueWriter.accept(value);
                    }
                }
            }
        }
    }

    static @Nullable BriefcaseChange readBriefcase(ByteReader input) {
        BriefcaseForm form = FORMS[input.readByte()];
        if (form == BriefcaseForm.NONE || form == BriefcaseForm.WHOLE) {
            return form == BriefcaseForm.NONE ? null : new BriefcaseChange.Whole(input.readBytes());
        }
        List<BriefcaseChange.KeyChange> keys = new ArrayList<>();
        for (int count = input.readCount(); count > 0; count--) {
            keys.add(new BriefcaseChange.KeyChange(input.readString(), input.readBoolean() ? input.readBytes() : null));
        }
        return new BriefcaseChange.Patch(form == BriefcaseForm.ALL_PAGES, keys);
    }

    static void writeStrings(ByteWriter output, List<String> strings) {
        output.writeVarInt(strings.size());
        strings.forEach(output::writeString);
    }

    public static List<String> readStrings(ByteReader input) {
        String[] strings = new String[input.readCount()];
        Arrays.setAll(strings, _ -> input.readString());
        return Arrays.asList(strings);
    }

    private static void writeEffects(ByteWriter output, List<Effect> effects) {
        output.writeVarInt(effects.size());
        for (int index = 0; index < effects.size(); index++) {
            EFFECT_CODEC.write(output, effects.get(index));
        }
    }

    private static List<Effect> readEffects(ByteReader input) {
        Effect[] effects = new Effect[input.readCount()];
        for (int index = 0; index < effects.length; index++) {
            effects[index] = EFFECT_CODEC.read(input);
        }
        return List.of(effects);
    }
}
