package io.postrider.script.remote;

import io.postrider.core.handler.Effect;
import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.TaskResult;
import io.postrider.core.handler.WorkBatch;
import io.postrider.core.heap.ProcessHeap;
import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.Handler;
import io.postrider.script.javaworker.JavaProtocol;
import io.postrider.script.worker.LimitExceededException;
import io.postrider.script.worker.LiveGroup;
import io.postrider.script.worker.RecentCache;
import io.postrider.transport.LocalSocket;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The node's end of a connection to a worker for Java handlers. {@link JavaProtocol} describes the form. */
final class JavaCodec implements BatchCodec {
    private static final GroupCode KNOWN_CODE = new GroupCode(GroupCode.Language.JAVA_JAR, new byte[0], "", 0);
    private static final long MAX_DEFINITION_BYTES = 32 << 20;
    private static final int DEFINITION_OVERHEAD_BYTES = 512;
    private static final int MAX_COPIED_VALUE_BYTES = 256;
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    /** The sources that workers have compiled, which takes a new process over a second. */
    private static final RecentCache<String, byte[]> JARS_BY_CODE_HASH = new RecentCache<>(64);

    private final SlotTable slots;
    private final IntArrayList unloads = new IntArrayList();
    private final Set<String> codeHashes = new HashSet<>();
    private final IdentityHashMap<GroupDefinition, Integer> definitionNumbers = new IdentityHashMap<>();

    /** The request up to {@link #output}. Large values are in it by reference, so a briefcase is not copied on the heap. */
    private final List<Slice> parts = new ArrayList<>();

    private ByteWriter output = new ByteWriter();
    private @Nullable NodeInfo unsentLocation;
    private long definitionBytes;

    /** Watchdogs set the same timer in every task, and their groups retain the list until they commit. */
    private List<Effect> lastTimerEffects = List.of();

    JavaCodec(SlotTable slots, NodeInfo location) {
        this.slots = slots;
        unsentLocation = location;
    }

    @Override
    public void sendBatch(
            LocalSocket socket, WorkBatch batch, IntPredicate isOwnSlot, boolean isPreemptive, boolean announcesTasks) {
        if (unsentLocation != null) {
            output.writeBoolean(isPreemptive);
            JavaProtocol.LOCATION_CODEC.write(output, unsentLocation);
            unsentLocation = null;
        }
        output.writeBoolean(announcesTasks);
        output.writeVarInt(batch.minTimeSliceMs);
        output.writeBoolean(batch.isProbe);
        output.writeBoolean(tryForgetDefinitions());
        batch.unloads.forEach((int slot) -> unloadSlot(slot));
        output.writeVarInt(unloads.size());
        unloads.forEach((int slot) -> output.writeVarInt(slot));
        unloads.clear();
        List<WorkBatch.Load> loads =
                batch.loads.stream().filter(load -> isOwnSlot.test(load.slot())).toList();
        output.writeVarInt(loads.size());
        loads.forEach(this::writeLoad);
        output.writeVarInt(batch.getTaskCount());
        for (int index = 0; index < batch.getTaskCount(); index++) {
            WorkBatch.Task task = batch.getTask(index);
            JavaProtocol.writeTask(output, isOwnSlot.test(task.slot) ? SlotTable.toWorkerSlot(task.slot) : -1, task);
        }
        parts.add(output.toSlice());
        ByteWriter header = new ByteWriter(2 * Integer.BYTES);
        header.writeInt(Math.toIntExact(parts.stream().mapToLong(Slice::length).sum()));
        header.writeInt(batch.records.getSize());
        parts.addFirst(header.toSlice());
        parts.add(batch.records.toSlice());
        socket.send(parts);
        parts.clear();
        output.truncate(0);
        output = output.getArray().length > MAX_RETAINED_BYTES ? new ByteWriter() : output;
    }

    @Override
    public void readResults(ByteReader input, WorkBatch batch) {
        List<TaskResult> results = new ArrayList<>();
        try {
            if (input.readBoolean()) {
                ProcessHeap.BUDGET.recordRefusal(0);
            }
            while (input.readBoolean()) {
                JARS_BY_CODE_HASH.put(input.readString(), input.readBytes());
            }
            batch.slowCodeHashes.addAll(JavaProtocol.readStrings(input));
            batch.destructiveCodeHashes.addAll(JavaProtocol.readStrings(input));
            for (int timeMs = input.readVarInt(); timeMs != 0; timeMs = input.readVarInt()) {
                batch.getTask(input.readVarInt()).sampledTimeMs = timeMs;
            }
            while (input.hasRemaining()) {
                results.add(readResult(input, batch));
            }
        } catch (RuntimeException exception) {
            throw new MalformedDataException("invalid results: " + exception.getMessage(), exception);
        }
        batch.results.addAll(results);
    }

    @Override
    public String formatStack(String frame, GroupDefinition definition, Handler handler) {
        return "    at " + definition.code().className();
    }

    private TaskResult readResult(ByteReader input, WorkBatch batch) {
        TaskResult result = JavaProtocol.readResult(input);
        int slot = batch.getTask(result.taskIndex()).slot;
        if (result instanceof TaskResult.Uncommitted uncommitted) {
            lastTimerEffects =
                    uncommitted.effects().equals(lastTimerEffects) ? lastTimerEffects : uncommitted.effects();
            return new TaskResult.Uncommitted(result.taskIndex(), result.completedCount(), lastTimerEffects);
        }
        if (result instanceof TaskResult.Committed committed && committed.briefcase() != null) {
            try {
                slots.getEntry(slot).resizeBriefcase(input.readVarLong());
            } catch (LimitExceededException refusal) {
                unloadSlot(slot);
                return new TaskResult.Failed(
                        result.taskIndex(), result.completedCount(), String.valueOf(refusal.getMessage()), "");
            }
        }
        return result;
    }

    private void unloadSlot(int slot) {
        if (slots.removeEntry(slot)) {
            unloads.add(SlotTable.toWorkerSlot(slot));
        }
    }

    /** The worker keeps what its slots use, so forgetting the numbers frees only what is unused. */
    private boolean tryForgetDefinitions() {
        if (definitionBytes <= MAX_DEFINITION_BYTES) {
            return false;
        }
        codeHashes.clear();
        definitionNumbers.clear();
        definitionBytes = 0;
        return true;
    }

    private void writeLoad(WorkBatch.Load load) {
        GroupDefinition definition = load.definition();
        output.writeVarInt(SlotTable.toWorkerSlot(load.slot()));
        output.writeString(load.mailbox());
        Integer number = definitionNumbers.putIfAbsent(definition, definitionNumbers.size());
        output.writeVarInt(number != null ? number : definitionNumbers.size() - 1);
        if (number == null) {
            GroupCode code = codeHashes.add(definition.codeHash()) ? selectCode(definition) : KNOWN_CODE;
            JavaProtocol.DEFINITION_CODEC.write(output, definition.withCode(code));
            definitionBytes += DEFINITION_OVERHEAD_BYTES + code.getByteCount() + LiveGroup.getParams(definition).length;
        }
        BriefcaseChange briefcase = load.briefcase();
        JavaProtocol.writeBriefcase(output, briefcase, this::writeValue);
        slots.addEntry(load).byteCount = briefcase == null ? 0 : Briefcase.measureChange(briefcase);
    }

    private static GroupCode selectCode(GroupDefinition definition) {
        GroupCode code = definition.code();
        byte[] jar = JARS_BY_CODE_HASH.find(definition.codeHash());
        return jar == null
                ? code
                : new GroupCode(GroupCode.Language.JAVA_JAR, jar, code.className(), code.handlerMask());
    }

    private void writeValue(byte[] value) {
        if (value.length <= MAX_COPIED_VALUE_BYTES) {
            output.writeRaw(value, 0, value.length);
        } else {
            parts.add(Slice.of(output.toByteArray()));
            parts.add(Slice.of(value));
            output.truncate(0);
        }
    }
}
