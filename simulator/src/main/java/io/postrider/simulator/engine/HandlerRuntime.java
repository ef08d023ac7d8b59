package io.postrider.simulator.engine;

import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.environment.Violation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the engines of all nodes share: the user code, and the record of every run. */
public final class HandlerRuntime {
    final Scheduler scheduler;

    HandlerBehavior behavior = HandlerBehavior.NO_EFFECTS;
    EngineFaults faults = EngineFaults.NONE;
    double formChangeProbability = 0.2;
    int backgroundBatchCount;
    int controllerDelayMs;
    boolean areChecksUnavailable;
    boolean vetoed;
    int longestTimeSliceMs;
    long largestBatchParamsBytes;

    private final Map<ByteBuffer, Run> producers = new HashMap<>();
    private final List<Run> runs = new ArrayList<>();
    private final List<Consumer<Run>> runListeners = new ArrayList<>();

    public HandlerRuntime(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns a group that defines every handler. Its source text only distinguishes versions. */
    public static GroupSpec defineGroup(String name, String source) {
        return defineGroup(name, source, Handler.ALL_MASK, null);
    }

    public static GroupSpec defineGroup(
            String name, String source, int handlerMask, GroupSpec.@Nullable ErrorPolicy onError) {
        // Code that declares every handler has timers only if it names them.
        byte[] content =
                (handlerMask == Handler.ALL_MASK ? source + " onTimer" : source).getBytes(StandardCharsets.UTF_8);
        return new GroupSpec(
                name, new GroupCode(GroupCode.Language.JAVASCRIPT, content, "", handlerMask), null, onError, 0);
    }

    public void setBehavior(HandlerBehavior behavior) {
        this.behavior = behavior;
    }

    /** Keeps each new briefcase as one value. A change of its form halves or doubles its charge. */
    public void disableFormChanges() {
        formChangeProbability = 0;
    }

    public int getBackgroundBatchCount() {
        return backgroundBatchCount;
    }

    public void setFaults(EngineFaults faults) {
        this.faults = faults;
    }

    /** Makes code checks and hooks end as if their worker process could not start. */
    public void setChecksUnavailable(boolean value) {
        areChecksUnavailable = value;
    }

    public void setControllerDelayMs(int controllerDelayMs) {
        this.controllerDelayMs = controllerDelayMs;
    }

    /** Reports each run after it has ended, whether or not it commits. */
    public void addRunListener(Consumer<Run> listener) {
        runListeners.add(listener);
    }

    /** Returns whether any controller has refused a request. */
    public boolean hasVetoed() {
        return vetoed;
    }

    public long getLargestBatchParamsBytes() {
        return largestBatchParamsBytes;
    }

    public int getLongestTimeSliceMs() {
        return longestTimeSliceMs;
    }

    public List<Run> getRuns() {
        return runs;
    }

    /** Returns the run that produced a complete briefcase. */
    public Run findProducer(BriefcaseChange briefcase) {
        return findProducer(Values.encodeBriefcase(briefcase));
    }

    public Run findProducer(byte[] encodedBriefcase) {
        Run run = producers.get(ByteBuffer.wrap(encodedBriefcase));
        if (run == null) {
            throw new Violation(
                    Property.P3,
                    "no run produced the briefcase " + HexFormat.of().formatHex(encodedBriefcase));
        }
        return run;
    }

    void registerProducer(byte[] encodedBriefcase, Run run) {
        producers.put(ByteBuffer.wrap(encodedBriefcase), run);
    }

    Run createRun(@Nullable Run parent, Invocation invocation) {
        Run run = new Run(runs.size(), parent, invocation, scheduler.getNowMs());
        runs.add(run);
        return run;
    }

    void reportRun(Run run) {
        scheduler.trace(() -> run + " " + run.getEffects() + (run.hasFailed() ? " failed: " + run.error : ""));
        runListeners.forEach(listener -> listener.accept(run));
    }
}
