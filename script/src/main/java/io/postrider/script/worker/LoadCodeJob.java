package io.postrider.script.worker;

import io.postrider.core.handler.GroupDefinition;
import java.util.List;

/** Starts a worker's language runtimes and evaluates definitions in them, without filling a slot. */
record LoadCodeJob(List<GroupDefinition> definitions, Runnable onComplete) implements Job {
    @Override
    public void run(Workspace workspace) {
        try {
            definitions.forEach(definition -> workspace.createGroup("warm-up", definition));
        } catch (Throwable thrown) {
            // The first task that needs the definition reports the failure.
            workspace.abortRun(thrown);
        }
    }

    @Override
    public void recordAbort(Throwable cause) {}

    @Override
    public void complete() {
        onComplete.run();
    }
}
