package io.postrider.cli.runtime;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.graalvm.polyglot.Value;

/** Implements {@code setTimeout} and {@code clearTimeout}. */
final class TimerQueue {
    private record Timer(int id, long deadlineNs, Value callback, Object[] arguments) {}

    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::deadlineNs).thenComparingInt(Timer::id));
    private int lastId;

    void defineFunctions(Namespace globals) {
        globals.defineFunction("setTimeout", Namespace.VARIADIC, this::addTimer);
        globals.defineProcedure("clearTimeout", 1, call -> {
            Value id = call.getValue(0);
            timers.removeIf(timer -> id.fitsInInt() && timer.id() == id.asInt());
        });
    }

    /** Runs timers until none remains. If one throws, or on an interrupt, the others are discarded. */
    void runTimers() throws InterruptedException {
        try {
            for (Timer timer = timers.poll(); timer != null; timer = timers.poll()) {
                TimeUnit.NANOSECONDS.sleep(timer.deadlineNs() - System.nanoTime());
                timer.callback().executeVoid(timer.arguments());
            }
        } finally {
            timers.clear();
        }
    }

    private int addTimer(Call call) {
        Value callback = call.getValue(0);
        if (!callback.canExecute()) {
            throw Arguments.createTypeError(callback, "callback", "a function");
        }
        int delayMs = call.getValue(1).isNull() ? 0 : Arguments.readNonNegativeInt(call.getValue(1), "delayMs");
        long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMs);
        timers.add(new Timer(
                ++lastId,
                deadlineNs,
                callback,
                call.getArguments().stream().skip(2).toArray()));
        return lastId;
    }
}
