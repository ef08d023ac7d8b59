package io.postrider.core.shard.timer.state;

import io.postrider.protocol.rpc.OperationResult;
import org.jspecify.annotations.Nullable;

/** What the leader has learned about a channel from queries. It is not replicated. Promises are on the sender's clock. */
public final class InputProgress {
    /** The channel's last sequence at the start of the last answered query. */
    public long sequence = -1;

    public long promiseMs;

    /** Whether the client has the channel for sending, and has not only read its last sequence. */
    public boolean hasChannel;

    /** Whether the sender had nothing left to deliver. */
    public boolean isPresent;

    /** For a client, its blocked time since that sequence. For an outbox, the total lag of its mailbox. */
    public long blockedMs;

    /** When that ended for a client, or 0 if that is unknown. */
    public long blockEndMs;

    /** Whether the client has confirmed that the promises of its stream to this shard cover the channel. */
    public boolean isCovered;

    // For an outbox: its last answer, and a lower bound for the shard's clock minus its own.
    public OperationResult.@Nullable Promised answer;
    public long minOffsetMs;

    /** The intervals that its answers have marked. */
    public Marks marks = Marks.NONE;

    /** Whether the outbox no longer uses the channel. */
    public boolean isAbandoned;

    public boolean awaitsAnswer;
    public boolean awaitsAlignment;

    /** No query starts earlier, on the shard's clock. */
    public long nextQueryMs;

    public int retryDelayMs;

    // The event time that the input has yet to reach, for how long it has been awaited, and when that was last counted.
    public long awaitedMs;
    public long stalledMs;
    public long countedAtMs;
}
