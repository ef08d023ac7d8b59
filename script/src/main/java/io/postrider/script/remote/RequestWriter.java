package io.postrider.script.remote;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.PageGraph;
import io.postrider.protocol.value.PagedBriefcase;
import io.postrider.protocol.value.ValueWriter;
import io.postrider.protocol.value.Values;
import io.postrider.script.definition.DefinitionChecker;
import io.postrider.script.v8.RequestMemory;
import io.postrider.script.v8.WorkerProtocol;
import io.postrider.script.v8.WorkerProtocol.BriefcaseForm;
import io.postrider.script.v8.WorkerProtocol.Command;
import io.postrider.script.worker.LiveGroup;
import io.postrider.transport.LocalSocket;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Writes the requests of one connection, in the form that {@link WorkerProtocol} describes. */
final class RequestWriter {
    private static final int MAX_CODE_COUNT = 256;
    private static final long MAX_DEFINITION_BYTES = 32 << 20;
    private static final int DEFINITION_OVERHEAD_BYTES = 4096;
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    private final SlotTable slots;
    private final boolean tracesLines;
    private final Map<String, Integer> codeNumbers = new HashMap<>();
    private final IdentityHashMap<GroupDefinition, Integer> definitionNumbers = new IdentityHashMap<>();
    private final ByteWriter tasks = new ByteWriter();
    private final ValueWriter timerNames = new ValueWriter();
    /** The commands before those in {@link #commands}. Pages are in it by reference, so a large briefcase is not copied on the heap. */
    private final List<Slice> commandParts = new ArrayList<>();

    private ByteWriter commands = new ByteWriter();
    private long definitionBytes;
    private @Nullable RequestMemory memory;

    RequestWriter(SlotTable slots, NodeInfo location, boolean tracesLines) {
        this.tracesLines = tracesLines;
        this.slots = slots;
        writeLocation(Command.LOCATION, location);
    }

    void replaceMemory(@Nullable RequestMemory successor) {
        if (memory != null) {
            memory.close();
        }
        memory = successor;
    }

    /** Empties {@code slot} with the next request. */
    void unloadSlot(int slot) {
        if (slots.removeEntry(slot)) {
            commands.writeByte(Command.UNLOAD.ordinal());
            commands.writeVarInt(SlotTable.toWorkerSlot(slot));
        }
    }

    /** Sends the loads and tasks of {@code batch} whose slots satisfy {@code isOwnSlot}. */
    void sendBatch(
            LocalSocket socket, WorkBatch batch, IntPredicate isOwnSlot, boolean isPreemptive, boolean announcesTasks) {
        batch.unloads.forEach((int slot) -> unloadSlot(slot));
        for (WorkBatch.Load load : batch.loads) {
            if (isOwnSlot.test(load.slot())) {
                writeLoad(load);
            }
        }
        tasks.truncate(0);
        tasks.reserve(WorkerProtocol.REQUEST_HEADER_BYTES);
        int firstTaskIndex = writeTasks(batch, isOwnSlot);
        int recordsPosition = tasks.getSize();
        int commandsPosition = recordsPosition + batch.records.getSize();
        commandParts.add(commands.toSlice());
        int byteCount = commandsPosition;
        for (Slice part : commandParts) {
            byteCount = Math.addExact(byteCount, part.length());
        }
        int taskTicks = Math.max(2, batch.minTimeSliceMs / WorkerProtocol.TICK_MS);
        int[] header = {
            batch.getTaskCount(), firstTaskIndex, taskTicks, announcesTasks ? 1 : 0, recordsPosition, commandsPosition
        };
        for (int index = 0; index < header.length; index++) {
            LittleEndian.putInt(tasks.getArray(), Integer.BYTES * index, header[index]);
        }
        commandParts.addAll(0, List.of(tasks.toSlice(), batch.records.toSlice()));
        int flags =
                (isPreemptive ? WorkerProtocol.PREEMPTIVE_FLAG : 0) | (batch.isProbe ? WorkerProtocol.PROBE_FLAG : 0);
        if (memory != null && memory.canHold(byteCount)) {
            memory.writeRequest(commandParts);
            commandParts.clear();
            flags |= WorkerProtocol.SHARED_MEMORY_FLAG;
        }
        ByteWriter frameHeader = new ByteWriter(2 * Integer.BYTES);
        frameHeader.writeInt(byteCount);
        frameHeader.writeInt(flags);
        commandParts.addFirst(frameHeader.toSlice());
        socket.send(commandParts);
        commandParts.clear();
        commands.truncate(0);
        if (commands.getArray().length > MAX_RETAINED_BYTES) {
            commands = new ByteWriter();
        }
    }

    /** Returns the index of the first task that the worker must run. */
    private int writeTasks(WorkBatch batch, IntPredicate isOwnSlot) {
        int namesPosition = WorkerProtocol.REQUEST_HEADER_BYTES + WorkerProtocol.TASK_BYTES * batch.getTaskCount();
        int firstTaskIndex = batch.getTaskCount();
        ByteWriter names = timerNames.reset().getOutput();
        Map<NodeInfo, IntArrayList> slotsByLocation = null;
        for (int index = 0; index < batch.getTaskCount(); index++) {
            WorkBatch.Task task = batch.getTask(index);
            boolean isOwn = isOwnSlot.test(task.slot);
            boolean hasMessages = task.handler == Handler.MESSAGE;
            firstTaskIndex = isOwn ? Math.min(firstTaskIndex, index) : firstTaskIndex;
            tasks.writeInt(isOwn ? SlotTable.toWorkerSlot(task.slot) : -1);
            tasks.writeInt(task.handler.ordinal()
                    | (task.mustCommit ? 1 << Byte.SIZE : 0)
                    | Math.ceilDiv(task.maxEffectBytes, WorkerProtocol.EFFECT_UNIT_BYTES) << Short.SIZE);
            tasks.writeInt(task.runCount);
            tasks.writeInt(hasMessages ? task.recordPosition : namesPosition + names.getSize());
            tasks.writeDouble((double) (hasMessages ? task.firstOffset : task.nowMs));
            if (isOwn && task.location != null) {
                slotsByLocation = slotsByLocation == null ? new HashMap<>() : slotsByLocation;
                slotsByLocation
                        .computeIfAbsent(task.location, _ -> new IntArrayList())
                        .add(SlotTable.toWorkerSlot(task.slot));
            }
            if (task.handler == Handler.TIMER) {
                timerNames.writeString(Objects.requireNonNullElse(task.uncertainty.getScriptName(), ""));
                names.writeVarInt(task.recordPosition);
                names.writeDouble((double) task.firstOffset);
                names.writeDouble((double) task.firstDueMs);
                for (int nameIndex = 0; nameIndex < task.timerNames.size(); nameIndex++) {
                    timerNames.writeString(task.timerNames.get(nameIndex));
                    names.writeDouble((double) task.getTimerOffsetMs(nameIndex));
                    names.writeVarInt(task.getMessageCount(nameIndex));
                }
            }
        }
        tasks.writeRaw(names.getArray(), 0, names.getSize());
        if (slotsByLocation != null) {
            slotsByLocation.forEach(this::writeReplayedLocation);
        }
        return firstTaskIndex;
    }

    private void writeReplayedLocation(NodeInfo location, IntArrayList workerSlots) {
        writeLocation(Command.REPLAYED_LOCATION, location);
        commands.writeVarInt(workerSlots.size());
        workerSlots.forEach((int slot) -> commands.writeVarInt(slot));
    }

    private void writeLocation(Command command, NodeInfo location) {
        commands.writeByte(command.ordinal());
        new ValueWriter(commands)
                .writeString(location.getName())
                .writeString(location.machine())
                .writeString(location.site());
    }

    private void writeLoad(WorkBatch.Load load) {
        GroupDefinition previous = load.previousDefinition();
        if (previous != null || !definitionNumbers.containsKey(load.definition())) {
            limitDefinitions();
        }
        int definitionNumber = ensureDefinition(load.definition());
        int previousNumber = previous != null && previous.code().language() == GroupCode.Language.JAVASCRIPT
                ? ensureDefinition(previous)
                : -1;
        commands.writeByte(Command.LOAD.ordinal());
        commands.writeVarInt(SlotTable.toWorkerSlot(load.slot()));
        commands.writeVarInt(definitionNumber);
        new ValueWriter(commands).writeString(load.mailbox());
        commands.writeBoolean(previousNumber >= 0);
        if (previousNumber >= 0) {
            commands.writeVarInt(previousNumber);
        }
        SlotTable.Entry entry = slots.addEntry(load);
        BriefcaseChange briefcase = load.briefcase();
        if (briefcase == null) {
            commands.writeByte(BriefcaseForm.NONE.ordinal());
        } else if (briefcase instanceof BriefcaseChange.Patch patch && PagedBriefcase.isPaged(patch)) {
            entry.pageGraph = new PageGraph();
            entry.byteCount = writePages(patch.keys(), entry.pageGraph);
        } else {
            byte[] value = Values.encodeBriefcase(briefcase);
            entry.byteCount = value.length;
            entry.value = value.length <= LiveGroup.LARGE_BRIEFCASE_BYTES ? value.clone() : null;
            commands.writeByte(BriefcaseForm.WHOLE.ordinal());
            commands.writeBytes(value);
        }
    }

    private long writePages(List<BriefcaseChange.KeyChange> pages, PageGraph graph) {
        long byteCount = 0;
        commands.writeByte(BriefcaseForm.ALL_PAGES.ordinal());
        commands.writeVarInt(pages.size());
        for (BriefcaseChange.KeyChange page : pages) {
            byte[] bytes = Objects.requireNonNull(page.value());
            int id = Integer.parseInt(page.key());
            graph.addCommittedPage(id, bytes);
            commands.writeVarInt(id);
            commands.writeVarInt(bytes.length);
            commandParts.add(Slice.of(commands.toByteArray()));
            commandParts.add(Slice.of(bytes));
            commands.truncate(0);
            byteCount += bytes.length;
        }
        return byteCount;
    }

    /** The worker keeps what its slots use, so forgetting the numbers frees only what is unused. */
    private void limitDefinitions() {
        if (codeNumbers.size() >= MAX_CODE_COUNT || definitionBytes > MAX_DEFINITION_BYTES) {
            if (codeNumbers.size() > MAX_CODE_COUNT / 16) {
                commands.writeByte(Command.FORGET_CODE.ordinal());
                codeNumbers.clear();
            }
            commands.writeByte(Command.FORGET_DEFINITIONS.ordinal());
            definitionNumbers.clear();
            definitionBytes = 0;
        }
    }

    /** Returns the number of {@code definition}, after writing it if the worker lacks it. */
    private int ensureDefinition(GroupDefinition definition) {
        Integer knownNumber = definitionNumbers.get(definition);
        if (knownNumber != null) {
            return knownNumber;
        }
        int codeNumber = codeNumbers.computeIfAbsent(definition.codeHash(), _ -> writeCode(definition.code()));
        byte[] params = LiveGroup.getParams(definition);
        commands.writeByte(Command.DEFINITION.ordinal());
        commands.writeVarInt(codeNumber);
        commands.writeBytes(params);
        commands.writeVarInt(definition.timeoutMs());
        commands.writeDouble((double) definition.constantsTimeMs());
        definitionBytes += DEFINITION_OVERHEAD_BYTES + params.length;
        definitionNumbers.put(definition, definitionNumbers.size());
        return definitionNumbers.size() - 1;
    }

    private int writeCode(GroupCode code) {
        commands.writeByte(Command.CODE.ordinal());
        new ValueWriter(commands)
                .writeString(DefinitionChecker.normalizeText(new String(code.content(), StandardCharsets.UTF_8)));
        commands.writeBoolean(code.className().equals(RemoteControllers.CLASS_NAME));
        commands.writeBoolean(tracesLines);
        definitionBytes += code.content().length;
        return codeNumbers.size();
    }
}
