package io.postrider.simulator.engine;

import io.postrider.core.handler.WorkBatch;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.simulator.environment.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The live briefcase of one group on a worker. */
final class Slot {
    private static final List<String> FIELD_KEYS = List.of("a", "b", "c", "d");

    final WorkBatch.Load load;

    /** The run that produced the live briefcase, or null before {@code createBriefcase}. */
    @Nullable
    Run head;

    private final List<BriefcaseChange.KeyChange> uncommittedChanges = new ArrayList<>();
    private boolean storedByKey;

    Slot(WorkBatch.Load load, HandlerRuntime runtime) {
        this.load = load;
        BriefcaseChange briefcase = load.briefcase();
        head = briefcase == null ? null : runtime.findProducer(briefcase);
        storedByKey = briefcase instanceof BriefcaseChange.Patch;
    }

    /** Applies the briefcase changes of a run that has completed. */
    void applyRun(Run run, Scheduler scheduler) {
        List<BriefcaseChange.KeyChange> changes = new ArrayList<>(2);
        changes.add(new BriefcaseChange.KeyChange(Briefcase.RUN_KEY, createValue(run, 0)));
        if (run.fieldBytes > 0) {
            if (scheduler.drawChance(0.3)) {
                changes.add(new BriefcaseChange.KeyChange(scheduler.drawElement(FIELD_KEYS), null));
            }
            changes.add(
                    new BriefcaseChange.KeyChange(scheduler.drawElement(FIELD_KEYS), createValue(run, run.fieldBytes)));
        }
        run.briefcase = (head == null ? Briefcase.EMPTY : head.briefcase).applyChanges(changes);
        uncommittedChanges.addAll(changes);
        head = run;
    }

    private static byte[] createValue(Run run, int paddingBytes) {
        byte[] value = new byte[Integer.BYTES + paddingBytes];
        Arrays.fill(value, (byte) run.getId());
        LittleEndian.putInt(value, 0, run.getId());
        return value;
    }

    /** Returns the change since the previous commit in a random valid form, or null if there is none. */
    @Nullable
    BriefcaseChange commitChanges(Scheduler scheduler) {
        if (head == null || uncommittedChanges.isEmpty()) {
            return null;
        }
        List<BriefcaseChange.KeyChange> changes = List.copyOf(uncommittedChanges);
        uncommittedChanges.clear();
        boolean wasStoredByKey = storedByKey;
        storedByKey ^= scheduler.drawChance(0.2);
        if (!storedByKey) {
            return head.briefcase.encodeWhole();
        }
        return wasStoredByKey ? new BriefcaseChange.Patch(false, changes) : head.briefcase.encodeByKey();
    }
}
