package io.postrider.protocol.client;

import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.rpc.OperationResult;
import org.jspecify.annotations.Nullable;

/**
 * The result of a detach.
 *
 * @param briefcase null if {@code createBriefcase} never succeeded
 * @param unhandledCount the messages that a forced detach left unhandled, with the other events that a replay had yet to read
 */
public record DetachedGroup(@Nullable EncodedValue briefcase, long unhandledCount) {
    public static DetachedGroup of(OperationResult.Detached detached) {
        BriefcaseChange briefcase = detached.briefcase();
        return new DetachedGroup(
                briefcase == null ? null : EncodedValue.ofBriefcase(briefcase), detached.unhandledCount());
    }
}
