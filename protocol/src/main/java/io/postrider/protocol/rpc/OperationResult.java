package io.postrider.protocol.rpc;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.codec.Field;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.history.StoredMessage;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.HandlerError;
import io.postrider.protocol.model.LogLine;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.MarkInterval;
import io.postrider.protocol.model.RecordedEffects;
import io.postrider.protocol.model.Uncertainty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of an {@link Operation} on one mailbox. */
public sealed interface OperationResult
        permits Failure,
                OperationResult.Completed,
                OperationResult.Pending,
                OperationResult.Ticket,
                OperationResult.NotHere,
                OperationResult.ChannelState,
                OperationResult.Claimed,
                OperationResult.SavedDigest,
                OperationResult.Located,
                OperationResult.Described,
                OperationResult.Detached,
                OperationResult.BriefcaseValue,
                OperationResult.Handled,
                OperationResult.Messages,
                OperationResult.DeadLetters,
                OperationResult.Counted,
                OperationResult.Forwarded,
                OperationResult.Promised,
                OperationResult.HistoryPage,
                OperationResult.Recorded,
                OperationResult.LogLines {
    Completed COMPLETED = new Completed();

    @Tag(1)
    record Completed() implements OperationResult {}

    /**
     * Not finished: send the item again at once, with the same request id and this token.
     *
     * @param progress changes while the operation advances, which restarts the caller's timeout
     */
    @Tag(2)
    record Pending(long resumeToken, long progress) implements OperationResult {}

    /** This transmission of a change has not applied: send the item again at once, with {@code ticket} as its resume token. */
    @Tag(190)
    record Ticket(long ticket) implements OperationResult {}

    /** The shard does not host the mailbox. {@code wasLogged} means that this transmission may have applied before it left. */
    @Tag(3)
    record NotHere(@Nullable MailboxLocation hint, boolean wasLogged) implements OperationResult {
        public NotHere(@Nullable MailboxLocation hint) {
            this(hint, false);
        }
    }

    @Tag(4)
    record ChannelState(int channelId, long generation, long lastSequence) implements OperationResult {}

    /**
     * The result of a claim.
     *
     * @param lastSequence the last sequence that the channel has saved
     * @param unverifiedSequence the bodies up to this sequence were saved before format 3, and were not compared
     */
    @Tag(60)
    record Claimed(ClaimVerdict verdict, long lastSequence, long unverifiedSequence) implements OperationResult {}

    /** The sum of the {@code MessageHash} of a sender's last {@code messageCount} messages: all that were saved in format 3. */
    @Tag(61)
    record SavedDigest(long messageCount, int digest) implements OperationResult {}

    /** How the bodies of a claim compare with those that already have their sequences. */
    enum ClaimVerdict {
        ACCEPTED,
        DIFFERENT,
        UNVERIFIABLE
    }

    @Tag(5)
    record Located(MailboxLocation location, NodeInfo node) implements OperationResult {}

    @Tag(6)
    record Described(MailboxDescription description) implements OperationResult {}

    /** The final briefcase, which is null if {@code createBriefcase} never succeeded. */
    @Tag(7)
    record Detached(@Nullable BriefcaseChange briefcase, long unhandledCount) implements OperationResult {}

    @Tag(8)
    record BriefcaseValue(BriefcaseChange briefcase) implements OperationResult {}

    /**
     * The state after a wait.
     *
     * @param nextOffset the offset up to which the wait extended
     * @param destinations the mailboxes that this one's effects have addressed, for transitive waits
     * @param effectCount the number of completed effects
     * @param ownControlCount the number of the mailbox's control effects on itself, which add no destination
     * @param detachDestinations the mailboxes that the effects of a previewed onDetach need
     * @param discardedNames the mailboxes that a previewed onDetach deletes with force
     */
    @Tag(9)
    record Handled(
            long nextOffset,
            List<MailboxDescription.Group> suspended,
            List<String> destinations,
            List<DeadLetterSummary> deadLetters,
            long effectCount,
            boolean hasDetachHandler,
            long ownControlCount,
            List<String> detachDestinations,
            List<String> discardedNames)
            implements OperationResult {}

    /** The dead letters of one group. The other components describe its first undelivered effect, or else its first letter. */
    record DeadLetterSummary(
            MailboxDescription.Group group, int count, boolean isEffect, String subject, HandlerError error) {}

    /** The cursor of an opened subscription. {@code records} is empty. */
    @Tag(10)
    record Messages(long nextOffset, Slice records) implements OperationResult {}

    @Tag(11)
    record DeadLetters(List<DeadLetter> deadLetters) implements OperationResult {}

    /** Unused. The schemas of the released formats list it. */
    @Tag(40)
    record Forwarded(
            List<String> upstreamMailboxes,
            List<ChannelPosition> handledPositions,
            @Nullable ChannelPosition deliveredPosition,
            Uncertainty uncertainty,
            long clockMs)
            implements OperationResult {}

    /** A part of {@link Forwarded}. */
    record ChannelPosition(int channelId, long sequence) {}

    /**
     * The answer of a relay about one of its channels. Times are on its clock.
     *
     * @param maxStepMs by how much that clock may yet step forward, to make up for a move or an outage
     * @param promiseMs the destination has accepted all sends with an earlier stamp
     * @param isIdle whether the relay has no event to run and no send to deliver
     * @param tentativeLeadsMs at each index, by how much the promise would be later if no cause lay more than that many mailboxes upstream
     * @param upstreamMask a Bloom filter of those mailboxes
     * @param mark why the promise ignores some input or group
     * @param lagMs the total time for which the relay's only input has been blocked
     */
    @Tag(191)
    record Promised(
            long nowMs,
            long maxStepMs,
            long promiseMs,
            boolean isIdle,
            List<Long> tentativeLeadsMs,
            long upstreamMask,
            int mark,
            int lagMs,
            @Field(8) List<MarkInterval> marks,
            @Field(9) String awaitedInput)
            implements OperationResult {}

    @Tag(12)
    record Counted(long count) implements OperationResult {}

    /** Messages, oldest first. {@code remainder} has the offsets that the page has not examined, or is null if there are none. */
    @Tag(220)
    record HistoryPage(
            List<StoredMessage> messages,
            List<HistoryGap> gaps,
            @Nullable OffsetRange remainder,
            List<Integer> silentShardIds)
            implements OperationResult {}

    @Tag(221)
    record Recorded(RecordedEffects effects) implements OperationResult {}

    @Tag(13)
    record LogLines(List<LogLine> lines) implements OperationResult {}
}
