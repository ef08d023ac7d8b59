package io.postrider.protocol.rpc;

import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import org.jspecify.annotations.Nullable;

/**
 * A group's committed briefcase and its next messages, on which another node can warm the group's code.
 *
 * @param groupIndex the index of the group in its mailbox
 * @param briefcase null if it is too large to copy
 * @param records {@code runCount} message records
 */
public record RunSample(
        int groupIndex, @Nullable BriefcaseChange briefcase, long firstOffset, int runCount, Slice records) {}
