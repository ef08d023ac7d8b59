package io.postrider.protocol.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An effect of a replayed run or of a shadow group, which was not delivered.
 *
 * @param mailbox its target, or empty for a log line
 * @param body the body of a send
 * @param text the text of a log line
 * @param groups the names of the groups that it creates, attaches or detaches
 * @param target the target of a move
 * @param offset for a send, the offset of the event whose run made it, or before which its timer expired
 * @param nowMs for a send, the {@code ctx.nowMs} of that run
 */
public record RecordedEffect(
        Type type,
        String mailbox,
        byte @Nullable [] body,
        String text,
        List<String> groups,
        @Nullable Target target,
        long offset,
        long nowMs) {
    private static final int OBJECT_BYTES = 160;

    /** The method of the handler's context. */
    public enum Type {
        SEND,
        LOG,
        MOVE_MAILBOX,
        CREATE_MAILBOX,
        DELETE_MAILBOX,
        ATTACH_GROUP,
        DETACH_GROUP
    }

    /** Returns the approximate size in the heap. */
    public long getByteCount() {
        return OBJECT_BYTES * (1L + groups.size())
                + mailbox.length()
                + text.length()
                + (body == null ? 0 : body.length);
    }
}
