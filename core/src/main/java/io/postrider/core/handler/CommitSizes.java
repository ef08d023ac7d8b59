package io.postrider.core.handler;

import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates the encoded parts of a commit. An estimate that is too low doubles the buffer of its log entry. */
public final class CommitSizes {
    private static final long KEY_OVERHEAD_BYTES = 8;
    private static final int SEND_OVERHEAD_BYTES = 16;
    private static final long EFFECT_BYTES = 64;

    private CommitSizes() {}

    public static long measureBriefcase(@Nullable BriefcaseChange change) {
        if (change instanceof BriefcaseChange.Patch patch) {
            return patch.keys().stream().mapToLong(CommitSizes::measureKey).sum();
        }
        return change instanceof BriefcaseChange.Whole whole ? whole.value().length : 0;
    }

    public static long measureEffects(List<Effect> effects) {
        long byteCount = 0;
        for (int index = 0; index < effects.size(); index++) {
            Effect effect = effects.get(index);
            byteCount += effect instanceof Effect.Send send
                    ? SEND_OVERHEAD_BYTES + send.mailbox().length() + send.body().length
                    : EFFECT_BYTES + measureContent(effect);
        }
        return byteCount;
    }

    public static long measureSpec(List<GroupSpec> groups, @Nullable String controller) {
        return groups.stream().mapToLong(GroupSpec::getByteCount).sum()
                + (controller == null ? 0 : controller.length());
    }

    private static long measureKey(BriefcaseChange.KeyChange key) {
        byte[] value = key.value();
        return KEY_OVERHEAD_BYTES + key.key().length() + (value == null ? 0L : value.length);
    }

    /** Returns the size of the text, code and params of an effect other than a send. */
    public static long measureContent(Effect effect) {
        return switch (effect) {
            case Effect.Log log -> log.text().length();
            case Effect.Recorded recorded -> recorded.effects().getByteCount();
            case Effect.AttachGroups attach -> measureSpec(attach.groups(), null);
            case Effect.CreateMailbox create ->
                measureSpec(create.spec().groups(), create.spec().controller());
            default -> 0;
        };
    }
}
