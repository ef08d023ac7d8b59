package io.postrider.simulator.engine;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.BriefcaseChange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a handler. Every execution has its own id, also when an event runs again, and writes that id to the
 * briefcase. The runs of a group thus form a tree, of which exactly one path may ever become visible.
 */
public final class Run {
    private final int id;
    private final @Nullable Run parent;
    private final Invocation invocation;
    private final long startMs;
    private final List<Effect> effects = new ArrayList<>(0);

    /** The complete briefcase after this run, if a commit ended here. */
    List<BriefcaseChange.KeyChange> fields = List.of();

    long durationMs;
    long batchEndMs;
    int batchId;
    int fieldBytes;

    @Nullable
    String error;

    boolean isLoadFailure;
    boolean unencodable;
    private boolean isRepaired;
    private List<Effect> recordedEffects = List.of();

    Run(int id, @Nullable Run parent, Invocation invocation, long startMs) {
        this.id = id;
        this.parent = parent;
        this.invocation = invocation;
        this.startMs = startMs;
        unencodable = parent != null && parent.unencodable;
    }

    public int getId() {
        return id;
    }

    /** Returns the run that produced this run's briefcase, or null for {@code createBriefcase}. */
    public @Nullable Run getParent() {
        return parent;
    }

    public Invocation getInvocation() {
        return invocation;
    }

    /** Returns when its result leaves the worker. All runs of a batch have the same start. */
    public long getBatchEndMs() {
        return batchEndMs;
    }

    /** Returns the id of the first run in its batch. */
    public int getBatchId() {
        return batchId;
    }

    /** Returns the simulated time of the run. */
    public long getStartMs() {
        return startMs;
    }

    public List<Effect> getEffects() {
        return effects;
    }

    /** Returns whether this run threw, timed out or left a briefcase that cannot be encoded. */
    public boolean hasFailed() {
        return error != null || (unencodable && !isRepaired);
    }

    /** Returns whether this run threw or timed out. A run whose commit fails later has still completed. */
    public boolean hasError() {
        return error != null;
    }

    /** Returns the effects that its commit has recorded. {@link #getEffects} no longer has them. */
    public List<Effect> getRecordedEffects() {
        return recordedEffects;
    }

    /** Notes that its commit has delivered no effect. */
    public void recordEffects() {
        Predicate<Effect> isTimer = effect -> effect instanceof Effect.SetTimer || effect instanceof Effect.CancelTimer;
        recordedEffects = effects.stream().filter(isTimer.negate()).toList();
        effects.removeIf(isTimer.negate());
    }

    public void emitEffect(Effect effect) {
        effects.add(effect);
    }

    /** Makes the run throw after it has changed the briefcase and emitted its effects. */
    public void throwError(String message) {
        error = message;
    }

    /** Makes the task fail as if its code or briefcase could not be loaded. */
    public void failLoad(String message) {
        error = message;
        isLoadFailure = true;
    }

    /** Makes the run slow, so that it is preempted or, past the group's timeout, fails. */
    public void setDurationMs(long durationMs) {
        this.durationMs = durationMs;
    }

    /** Makes the run store a value of {@code byteCount} bytes under a random key of the briefcase. */
    public void writeField(int byteCount) {
        fieldBytes = byteCount;
    }

    /** Stores a value that fails the next commit. */
    public void writeUnencodableField() {
        unencodable = true;
    }

    /** Lets the earlier runs commit together with this one. */
    public void removeUnencodableField() {
        unencodable = false;
        for (Run run = parent; run != null && run.unencodable; run = run.parent) {
            run.isRepaired = true;
        }
    }

    @Override
    public String toString() {
        ReceivedMessage message = invocation.message();
        return "run " + id + " (" + invocation.mailbox() + "/"
                + invocation.definition().name() + " "
                + invocation.handler() + (message == null ? invocation.timerName() : " at offset " + message.offset())
                + (parent == null ? "" : ", after run " + parent.id) + ")";
    }
}
