package io.postrider.simulator.engine;

import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The immutable content of a simulated briefcase. Its first field names the run that produced it, so that any stored
 * or returned briefcase identifies the exact chain of runs behind it.
 */
public record Briefcase(List<Field> fields) {
    static final Briefcase EMPTY = new Briefcase(List.of());
    static final String RUN_KEY = "run";

    private static final Codec<Briefcase> CODEC = Codec.of(Briefcase.class);

    /** A top-level key, whose value starts with the id of the run that wrote it. */
    public record Field(String key, byte[] value) {}

    /** Decodes a complete briefcase. */
    public static Briefcase decode(BriefcaseChange stored) {
        return switch (stored) {
            case BriefcaseChange.Whole whole -> CODEC.decode(Slice.of(whole.value()));
            case BriefcaseChange.Patch patch -> {
                if (!patch.reset()) {
                    throw new AssertionError("a patch without reset is not a complete briefcase");
                }
                yield EMPTY.applyChanges(patch.keys());
            }
        };
    }

    int getRunId() {
        return LittleEndian.getInt(fields.getFirst().value(), 0);
    }

    Briefcase applyChanges(List<BriefcaseChange.KeyChange> changes) {
        List<Field> changed = new ArrayList<>(fields);
        for (BriefcaseChange.KeyChange change : changes) {
            int index = 0;
            while (index < changed.size() && !changed.get(index).key().equals(change.key())) {
                index++;
            }
            if (index < changed.size()) {
                changed.remove(index);
            }
            byte[] value = change.value();
            if (value != null) {
                changed.add(index, new Field(change.key(), value));
            }
        }
        return new Briefcase(changed);
    }

    BriefcaseChange encodeWhole() {
        return new BriefcaseChange.Whole(CODEC.encode(this).copyBytes());
    }

    BriefcaseChange encodeByKey() {
        List<BriefcaseChange.KeyChange> changes = new ArrayList<>();
        fields.forEach(field -> changes.add(new BriefcaseChange.KeyChange(field.key(), field.value())));
        return new BriefcaseChange.Patch(true, changes);
    }

    boolean hasSameContent(Briefcase other) {
        if (fields.size() != other.fields.size()) {
            return false;
        }
        for (int index = 0; index < fields.size(); index++) {
            Field field = fields.get(index);
            Field otherField = other.fields.get(index);
            if (!field.key().equals(otherField.key()) || !Arrays.equals(field.value(), otherField.value())) {
                return false;
            }
        }
        return true;
    }
}
