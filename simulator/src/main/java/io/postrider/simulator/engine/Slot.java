package io.postrider.simulator.engine;

import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.environment.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The live briefcase of one group on a worker: a plain object whose values start with the id of their run. */
final class Slot {
    private static final String RUN_KEY = "run";
    private static final List<String> FIELD_KEYS = List.of("a", "b", "c", "d");

    final WorkBatch.Load load;

    /** The run that produced the live briefcase, or null before {@code createBriefcase}. */
    @Nullable
    Run head;

    private final HandlerRuntime runtime;
    private final List<BriefcaseChange.KeyChange> uncommittedChanges = new ArrayList<>();
    private List<BriefcaseChange.KeyChange> committedFields = List.of();
    private boolean storedByKey;

    Slot(WorkBatch.Load load, HandlerRuntime runtime) {
        this.load = load;
        this.runtime = runtime;
        BriefcaseChange briefcase = load.briefcase();
        if (briefcase != null) {
            head = runtime.findProducer(briefcase);
            committedFields = head.fields;
            storedByKey = briefcase instanceof BriefcaseChange.Patch;
        }
    }

    /** Applies the briefcase changes of a run that has completed. */
    void applyRun(Run run) {
        Scheduler scheduler = runtime.scheduler;
        uncommittedChanges.add(new BriefcaseChange.KeyChange(RUN_KEY, encodeValue(run, 0)));
        if (run.fieldBytes > 0) {
            if (scheduler.drawChance(0.3)) {
                uncommittedChanges.add(new BriefcaseChange.KeyChange(scheduler.drawElement(FIELD_KEYS), null));
            }
            uncommittedChanges.add(
                    new BriefcaseChange.KeyChange(scheduler.drawElement(FIELD_KEYS), encodeValue(run, run.fieldBytes)));
        }
        head = run;
    }

    private static byte[] encodeValue(Run run, int paddingBytes) {
        byte[] value = new byte[Integer.BYTES + paddingBytes];
        Arrays.fill(value, (byte) run.getId());
        LittleEndian.putInt(value, 0, run.getId());
        return Values.encode(value);
    }

    /** Returns the change since the previous commit in a random valid form, or null if there is none. */
    @Nullable
    BriefcaseChange commitChanges() {
        Run run = head;
        if (run == null || uncommittedChanges.isEmpty()) {
            return null;
        }
        List<BriefcaseChange.KeyChange> changes = List.copyOf(uncommittedChanges);
        uncommittedChanges.addAll(0, committedFields);
        List<BriefcaseChange.KeyChange> fields = new ArrayList<>();
        Values.collectFields(new BriefcaseChange.Patch(true, uncommittedChanges))
                .forEach((key, value) -> fields.add(new BriefcaseChange.KeyChange(key, value)));
        uncommittedChanges.clear();
        committedFields = fields;
        run.fields = fields;
        BriefcaseChange.Patch complete = new BriefcaseChange.Patch(true, List.copyOf(fields));
        byte[] encoded = Values.encodeBriefcase(complete);
        runtime.registerProducer(encoded, run);
        boolean wasStoredByKey = storedByKey;
        storedByKey ^= runtime.scheduler.drawChance(runtime.formChangeProbability);
        if (!storedByKey) {
            return new BriefcaseChange.Whole(encoded);
        }
        return wasStoredByKey ? new BriefcaseChange.Patch(false, changes) : complete;
    }
}
