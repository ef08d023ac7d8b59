package io.postrider.script.v8;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;

/** The int32 words that the binding and the watchdog share while a request runs. See {@code binding/control.js}. */
final class ControlBlock {
    /** A counter, and in the low bits the {@link Phase}. It changes with each step of a task. */
    static final int STEP = 0;

    /** Negative while the commands apply. */
    static final int TASK_INDEX = 1;

    static final int COMPLETED_COUNT = 2;
    static final int TIMEOUT_MS = 3;
    static final int CODE_ID = 4;
    /** The runs of that code before the current task, modulo 2^30. */
    static final int CODE_RUN_COUNT = 5;
    /** Changes when the binding replaces its output buffer. */
    static final int OUTPUT_VERSION = 6;

    /** See {@link LineTracer}. */
    static final int STATEMENT = 7;

    /** The size of a request, and then that of its results. Javet would allocate and release an object for each. */
    static final int BYTE_COUNT = 8;

    // The watchdog writes these, in a cache line of their own.
    static final int TICK_COUNT = 16;
    static final int SLOW_CODE_ID = 17;
    /** Like {@link #TICK_COUNT}, with the ticks that the watchdog has omitted. */
    static final int SAMPLED_TICKS = 18;

    private static final int PHASE_MASK = 7;
    private static final int UNLIMITED = Integer.MAX_VALUE;

    private final IntBuffer words;

    /** What a step does, with the CPU time after which a preemptive worker stops it. */
    enum Phase {
        /** Work that a preemption would only cause to be repeated, such as indexing a large briefcase. */
        RUNTIME(UNLIMITED, false),
        DECODE(15, false),
        HANDLER(15, true),
        /** One commit may encode the changes of thousands of runs. */
        COMMIT(200, false),
        EVALUATE(UNLIMITED, true);

        final int preemptionMs;
        final boolean runsUserCode;

        Phase(int preemptionMs, boolean runsUserCode) {
            this.preemptionMs = preemptionMs;
            this.runsUserCode = runsUserCode;
        }

        static Phase ofStep(int step) {
            return values()[step & PHASE_MASK];
        }
    }

    ControlBlock(ByteBuffer buffer) {
        words = buffer.order(ByteOrder.nativeOrder()).asIntBuffer();
    }

    long getAddress() {
        return MemorySegment.ofBuffer(words).address();
    }

    int getWord(int index) {
        return words.get(index);
    }

    void setWord(int index, int value) {
        words.put(index, value);
    }
}
