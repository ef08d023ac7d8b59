package io.postrider.bench.load;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** An activity on its own thread that runs until it ends or is asked to stop. Its failure is a gate violation. */
public final class BackgroundTask implements AutoCloseable {
    private final CountDownLatch stopRequest = new CountDownLatch(1);
    private final Thread thread;

    private BackgroundTask(String name, Gate gate, Consumer<BackgroundTask> body) {
        thread = Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((_, error) -> gate.addViolation(name + " failed: " + error))
                .unstarted(() -> body.accept(this));
    }

    public static BackgroundTask start(String name, Gate gate, Consumer<BackgroundTask> body) {
        BackgroundTask task = new BackgroundTask(name, gate, body);
        task.thread.start();
        return task;
    }

    public boolean isStopRequested() {
        return stopRequest.getCount() == 0;
    }

    /** Returns true at {@code deadlineMicros}, or false as soon as the task is asked to stop. */
    public boolean sleepUntil(long deadlineMicros) {
        return sleepFor(deadlineMicros - RunClock.getMicros());
    }

    /** Returns true after {@code durationMicros}, or false as soon as the task is asked to stop. */
    public boolean sleepFor(long durationMicros) {
        try {
            return !stopRequest.await(durationMicros, TimeUnit.MICROSECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    public void requestStop() {
        stopRequest.countDown();
    }

    /** Asks the task to stop and waits until it has. */
    @Override
    public void close() {
        requestStop();
        try {
            thread.join();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for " + thread.getName(), exception);
        }
    }
}
