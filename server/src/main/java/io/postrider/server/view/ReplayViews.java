package io.postrider.server.view;

import static io.postrider.server.view.Trees.createObject;

import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.RecordedEffect;
import io.postrider.protocol.model.RecordedEffects;
import io.postrider.protocol.model.ReplayDescription;
import io.postrider.protocol.model.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Replays and recorded effects, in the shapes that {@code postrider.d.ts} declares. */
public final class ReplayViews {
    private ReplayViews() {}

    static @Nullable Object describeReplay(@Nullable ReplayDescription replay) {
        return replay == null
                ? null
                : createObject(
                        "fromOffset", replay.fromOffset(),
                        "nextOffset", replay.nextOffset(),
                        "liveOffset", replay.liveOffset(),
                        "finished", replay.isFinished(),
                        "gaps",
                                replay.gaps().stream()
                                        .map(HistoryViews::describeGap)
                                        .toList(),
                        "error", Views.describeError(replay.error()));
    }

    public static Object describeEffects(RecordedEffects recorded) {
        List<Object> effects = new ArrayList<>();
        for (RecordedEffect effect : recorded.effects()) {
            Map<String, @Nullable Object> view = describeEffect(effect);
            if (effect.type() == RecordedEffect.Type.SEND) {
                view.put("offset", effect.offset());
                view.put("nowMs", effect.nowMs());
            }
            effects.add(view);
        }
        return createObject("effects", effects, "droppedCount", recorded.droppedCount());
    }

    /** Omits the run of {@code effect}. */
    public static Map<String, @Nullable Object> describeEffect(RecordedEffect effect) {
        String mailbox = effect.mailbox();
        Map<String, @Nullable Object> view = switch (effect.type()) {
            case SEND ->
                createObject(
                        "type",
                        "send",
                        "mailbox",
                        mailbox,
                        "body",
                        new EncodedValue(Slice.of(Objects.requireNonNull(effect.body()))));
            case LOG -> createObject("type", "log", "text", effect.text());
            case MOVE_MAILBOX -> {
                Target target = Objects.requireNonNull(effect.target());
                yield createObject(
                        "type",
                        "moveMailbox",
                        "mailbox",
                        mailbox,
                        "site",
                        target.site(),
                        "machine",
                        target.machine(),
                        "node",
                        target.node());
            }
            case CREATE_MAILBOX -> createObject("type", "createMailbox", "mailbox", mailbox, "groups", effect.groups());
            case DELETE_MAILBOX -> createObject("type", "deleteMailbox", "mailbox", mailbox);
            case ATTACH_GROUP -> createObject("type", "attachGroup", "mailbox", mailbox, "groups", effect.groups());
            case DETACH_GROUP ->
                createObject(
                        "type",
                        "detachGroup",
                        "mailbox",
                        mailbox,
                        "group",
                        effect.groups().getFirst());
        };
        view.values().removeIf(Objects::isNull);
        return view;
    }
}
