package io.postrider.core.shard.move;

import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.runtime.CoalescedTask;
import java.util.ArrayDeque;

/** Runs a few short steps at once, and further ones when the event loop has no other work. They keep their order. */
final class BackgroundQueue {
    private static final int STEPS_PER_TASK = 16;

    private final Leadership leadership;
    private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
    private final CoalescedTask task;
    private int remainingCount = STEPS_PER_TASK;
    private boolean isRunning;

    BackgroundQueue(Leadership leadership) {
        this.leadership = leadership;
        task = new CoalescedTask(leadership.context.loop()::executeInBackground, () -> {
            remainingCount = STEPS_PER_TASK;
            runSteps();
        });
    }

    void submitStep(Runnable step) {
        steps.add(step);
        if (!isRunning) {
            runSteps();
        }
    }

    private void runSteps() {
        isRunning = true;
        while (remainingCount > 0 && !steps.isEmpty() && !leadership.hasEnded()) {
            remainingCount--;
            task.request();
            steps.removeFirst().run();
        }
        isRunning = false;
    }
}
