package io.postrider.script;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.HandlerWorker;
import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.model.GroupCode;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** Passes a batch to the JavaScript worker and then to the Java worker. Each runs the tasks of its own slots. */
final class MixedWorker implements HandlerWorker {
    private final BitSet javaSlots = new BitSet();
    private final HandlerWorker javaScript;
    private final HandlerWorker java;

    /** Each factory gets the predicate that selects the slots of its worker. */
    MixedWorker(
            Function<IntPredicate, HandlerWorker> javaScriptFactory,
            Function<IntPredicate, HandlerWorker> javaFactory) {
        javaScript = javaScriptFactory.apply(slot -> !javaSlots.get(slot));
        java = javaFactory.apply(javaSlots::get);
    }

    static boolean isJava(GroupDefinition definition) {
        return definition.code().language() != GroupCode.Language.JAVASCRIPT;
    }

    @Override
    public void submit(WorkBatch batch, Runnable onComplete) {
        int javaCount = 0;
        for (int index = 0; index < batch.unloads.size(); index++) {
            javaCount += javaSlots.get(batch.unloads.getInt(index)) ? 1 : 0;
        }
        batch.loads.forEach(load -> javaSlots.set(load.slot(), isJava(load.definition())));
        for (int index = 0; index < batch.getTaskCount() && !javaSlots.isEmpty(); index++) {
            javaCount += javaSlots.get(batch.getTask(index).slot) ? 1 : 0;
        }
        if (javaCount == batch.unloads.size() + batch.getTaskCount()) {
            java.submit(batch, onComplete);
        } else if (javaCount == 0) {
            javaScript.submit(batch, onComplete);
        } else {
            javaScript.submit(batch, () -> {
                long javaScriptMs = batch.runTimeMs;
                java.submit(batch, () -> {
                    batch.runTimeMs += javaScriptMs;
                    onComplete.run();
                });
            });
        }
    }

    @Override
    public void loadCode(List<GroupDefinition> definitions, Runnable onComplete) {
        List<GroupDefinition> javaDefinitions =
                definitions.stream().filter(MixedWorker::isJava).toList();
        javaScript.loadCode(
                definitions.stream().filter(definition -> !isJava(definition)).toList(),
                javaDefinitions.isEmpty() ? onComplete : () -> java.loadCode(javaDefinitions, onComplete));
    }

    @Override
    public void close() {
        javaScript.close();
        java.close();
    }
}
