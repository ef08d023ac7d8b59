package io.postrider.script.v8;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.ValueTag;
import io.postrider.script.effect.ControlEffects;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * What a node and its worker process exchange. Each connection has one isolate, and runs one request at a time. Fixed-width
 * numbers are little-endian, other numbers are variable-length integers, and strings are encoded values.
 *
 * <p>A request is an int32 length, an int32 of flags, and that many bytes for {@code binding/main.js}:
 *
 * <ol>
 *   <li>six int32: the task count, the first task to run, a task's time slice in ticks, 1 if each task must be announced
 *       by a {@link Frame#PROGRESS}, the position of the records, and the position of the commands
 *   <li>for each task: int32 slot or -1 to skip it, int8 handler, int8 mustCommit, uint16 maxEffectBytes in units,
 *       int32 run count, int32 position of its first record or timer name, and float64 first offset or time
 *   <li>for each task with expirations: the uncertainty, the position of its first record, float64 first offset and due time, and
 *       the timer names, each with its float64 offset and the number of messages after it
 *   <li>message records and {@link Command}s
 * </ol>
 */
public final class WorkerProtocol {
    /** The completed count of a task while its code or briefcase is being loaded. */
    public static final int LOADING_COUNT = -1;

    public static final int REQUEST_HEADER_BYTES = 24;
    public static final int TASK_BYTES = 24;
    public static final int EFFECT_UNIT_BYTES = 32;
    public static final int TICK_MS = 8;
    public static final int PREEMPTIVE_FLAG = 1;
    public static final int PROBE_FLAG = 2;

    /** The bytes after the flags are in the {@link RequestMemory} instead of the socket. */
    public static final int SHARED_MEMORY_FLAG = 4;

    /** The line on standard output with which a process reports that it accepts connections. */
    public static final String READY_LINE = "ready";

    /** Starts the line with which a process announces that it may need a successor. Its number of isolates follows. */
    public static final String WARNING_PREFIX = "warning ";

    /** Starts the line with which a process reports a thread whose work nobody awaits. The kernel's id of the thread follows. */
    public static final String ABANDONED_PREFIX = "abandoned ";

    /** The line with which a process asks to be replaced, because one of its threads cannot be stopped. */
    public static final String STUCK_LINE = "stuck";

    private static final Item[] ITEMS = Item.values();
    private static final TimerOrigin[] ORIGINS = TimerOrigin.values();

    /** Applies before the tasks run. Code and definitions are numbered in their order since they were last forgotten. */
    public enum Command {
        /** The node, machine and site. */
        LOCATION,
        /** Source text, whether it is a controller, and whether {@link LineTracer} applies. */
        CODE,
        /** A code number, params, a timeout, and the float64 time that constants read. */
        DEFINITION,
        FORGET_CODE,
        FORGET_DEFINITIONS,
        /** A slot. */
        UNLOAD,
        /** A slot, a definition number, a mailbox name, a flag and if set the previous definition's number, and a {@link BriefcaseForm}. */
        LOAD,
        /** A node, machine and site, and the counted slots whose tasks in this request see them. */
        REPLAYED_LOCATION
    }

    /** Follows the int32 length of a frame from the worker. */
    public enum Frame {
        /** Ends the request: its int32 duration in ms, and for each task with a result, its effects and then that result, as {@link Item}s. */
        RESULTS,
        /** The index, completed count and traced frame of the running task, which is blamed if the process exits. */
        PROGRESS,
        /** Like {@link #PROGRESS}, for a task whose code is slow. */
        SLOW_CODE,
        /**
         * Like {@link #PROGRESS}, followed by the size of the task's large result in decimal. The worker waits for an int32 length
         * and that many bytes of UTF-8: the reason for a refusal, or none.
         */
        LARGE_RESULT,
        /** Like {@link #PROGRESS}, and a reason. The task has cost the isolate, and the connection ends. */
        ABORTED,
        /** The int64 id of a {@link RequestMemory} for later requests, which replaces the previous one. */
        SHARED_MEMORY
    }

    /** An effect, which starts with a string, or a result, which starts with a task index and a completed count. */
    public enum Item {
        SEND,
        SET_TIMER,
        CANCEL_TIMER,
        LOG,
        /** The input of {@link ControlEffects#parseCall}. */
        CONTROL,
        /** Has a {@link BriefcaseForm}. Pages are followed by the briefcase's byte count. */
        COMMITTED,
        UNCOMMITTED,
        DEFERRED,
        PREEMPTED,
        EVICTED,
        /** Has a message, a stack, and the flags {@code wasStopped} and {@code isLoadFailure}. */
        FAILED,
        /** Not a result: the index of a task, and the number of ticks that fell into it. */
        TICKS
    }

    /** Pages are a count, and an id and bytes for each. A deleted page has no bytes. */
    public enum BriefcaseForm {
        NONE,
        WHOLE,
        ALL_PAGES,
        CHANGED_PAGES
    }

    private WorkerProtocol() {}

    public static Item readItem(ByteReader input) {
        return ITEMS[input.readByte()];
    }

    public static Effect readEffect(Item item, ByteReader input) {
        String name = readString(input);
        return switch (item) {
            case SEND -> new Effect.Send(name, readSizedValue(input), input.readVarInt(), null);
            case SET_TIMER ->
                new Effect.SetTimer(
                        name, input.readVarLong(), input.readBoolean(), ORIGINS[input.readByte()], input.readInt());
            case CANCEL_TIMER -> new Effect.CancelTimer(name);
            case LOG -> new Effect.Log(name);
            default -> ControlEffects.parseCall(name, Slice.of(readSizedValue(input)));
        };
    }

    public static String readString(ByteReader input) {
        int start = input.getPosition();
        boolean isLatin1 = input.readByte() == ValueTag.LATIN1;
        int length = input.readVarInt();
        int contentStart = input.skip(length);
        return isLatin1
                ? new String(input.getArray(), contentStart, length, StandardCharsets.ISO_8859_1)
                : new ValueReader()
                        .reset(input.getArray(), start, input.getPosition() - start)
                        .readString();
    }

    /** Reads an int32 length and that many bytes. */
    public static byte[] readSizedValue(ByteReader input) {
        int start = input.skip(input.readInt());
        return Arrays.copyOfRange(input.getArray(), start, input.getPosition());
    }
}
