package io.postrider.script.worker;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.value.ObjectShape;
import io.postrider.protocol.value.ValueReader;
import io.postrider.protocol.value.ValueTag;
import io.postrider.protocol.value.Values;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An attached group in a slot. It decodes its briefcase when a run first needs it. Any exception empties the slot. */
public abstract class LiveGroup {
    /** A plain object above this size is stored and committed per top-level key. */
    public static final int LARGE_BRIEFCASE_BYTES = 4096;

    private static final byte[] EMPTY_OBJECT = Values.encode(Map.of());

    private final GroupDefinition definition;
    private @Nullable BriefcaseChange committed;

    /** Whether no other thread refers to the bytes of {@link #committed}, so that they may be overwritten. */
    private boolean ownsCommitted;

    protected LiveGroup(GroupDefinition definition) {
        this.definition = definition;
    }

    /** Returns the encoded params of {@code definition}. */
    public static byte[] getParams(GroupDefinition definition) {
        return Objects.requireNonNullElse(definition.params(), EMPTY_OBJECT);
    }

    /** Loads the code again if it was discarded. Returns false if the live briefcase belongs to the discarded code. */
    protected abstract boolean tryRefreshCode();

    /** Returns whether the group is loading its code or briefcase, or has failed to. On another thread the result may be stale. */
    protected abstract boolean isLoading();

    protected abstract void runMessage(MessageRecord message);

    /** Runs any handler except {@code MESSAGE}. */
    protected abstract void runEvent(Handler handler, String timerName);

    /** Returns false if the last run has left a briefcase that a commit will probably refuse. It may skip the check. */
    protected abstract boolean checkAfterRun();

    /** Throws if a run of the task has changed state that other groups share. A commit includes this check. */
    protected abstract void checkAfterTask();

    /** Returns the change since the previous commit, or null if there is none. */
    protected abstract @Nullable BriefcaseChange commitBriefcase();

    /** Returns a stack frame for the start of {@code handler}, for failures that have no frames. Thread-safe. */
    protected abstract String formatEntryFrame(Handler handler);

    /** Reads what the next run needs up to {@code depth} references away, and returns an arbitrary number. */
    protected abstract int touchBriefcase(int depth);

    /** Like {@link #touchBriefcase}, for the next commit. */
    final int touchCommitted(int depth) {
        return depth > 0 && committed instanceof BriefcaseChange.Whole whole && depth > 1 ? whole.value().length : 0;
    }

    /** Drops the live briefcase, with any uncommitted changes. */
    protected abstract void discardBriefcase();

    /** Drops the live briefcase, which must be committed, if decoding it again is cheap. */
    final void releaseBriefcase() {
        if (committed instanceof BriefcaseChange.Whole whole && whole.value().length <= LARGE_BRIEFCASE_BYTES) {
            discardBriefcase();
        }
    }

    public final GroupDefinition getDefinition() {
        return definition;
    }

    /** Returns the latest complete briefcase that was loaded or passed to {@link #commitComplete}. */
    protected final BriefcaseChange getCommitted() {
        return committed != null ? committed : new BriefcaseChange.Whole(EMPTY_OBJECT);
    }

    protected final void setCommitted(@Nullable BriefcaseChange briefcase) {
        committed = briefcase;
        ownsCommitted = false;
    }

    /** Returns the encoded briefcase {@code value} as a complete change, or null if it equals the committed one. */
    protected final @Nullable BriefcaseChange commitComplete(byte[] value) {
        if (committed instanceof BriefcaseChange.Whole whole && Arrays.equals(whole.value(), value)) {
            return null;
        }
        HeapGuard.checkBriefcaseGrowth(committed == null ? 0 : Briefcase.measureChange(committed), value.length);
        if (value.length > LARGE_BRIEFCASE_BYTES) {
            setCommitted(splitFields(value));
            return committed;
        }
        // Retaining each new value would make every young collection copy the briefcases of all active groups.
        if (ownsCommitted && committed instanceof BriefcaseChange.Whole whole && whole.value().length == value.length) {
            System.arraycopy(value, 0, whole.value(), 0, value.length);
        } else {
            committed = new BriefcaseChange.Whole(value.clone());
            ownsCommitted = true;
        }
        return new BriefcaseChange.Whole(value);
    }

    /** Returns a large briefcase as one value per top-level key, if it can be stored that way. */
    protected BriefcaseChange splitFields(byte[] value) {
        if (value[0] != ValueTag.OBJECT) {
            return new BriefcaseChange.Whole(value);
        }
        ValueReader reader = new ValueReader().reset(value);
        ObjectShape shape = reader.beginObject();
        List<BriefcaseChange.KeyChange> fields = new ArrayList<>(shape.getKeyCount());
        for (int index = 0; index < shape.getKeyCount(); index++) {
            int start = reader.getPosition();
            if (!isPatchKey(shape.getKey(index)) || !skipSelfContainedValue(reader)) {
                return new BriefcaseChange.Whole(value);
            }
            fields.add(new BriefcaseChange.KeyChange(
                    shape.getKey(index), Arrays.copyOfRange(value, start, reader.getPosition())));
        }
        return new BriefcaseChange.Patch(true, fields);
    }

    /** The keys of a patch are stored as UTF-8, which cannot hold an unpaired surrogate. */
    public static boolean isPatchKey(String key) {
        for (int index = 0; index < key.length(); index++) {
            if (Character.isSurrogate(key.charAt(index))) {
                return StandardCharsets.UTF_8.newEncoder().canEncode(key);
            }
        }
        return true;
    }

    /** Returns false if the value refers to an object under another key. */
    private static boolean skipSelfContainedValue(ValueReader reader) {
        try {
            reader.skipValue();
            return true;
        } catch (MalformedDataException exception) {
            return false;
        }
    }
}
