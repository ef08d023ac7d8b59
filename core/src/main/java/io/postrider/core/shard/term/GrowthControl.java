package io.postrider.core.shard.term;

import io.postrider.core.handler.WorkBatch;
import io.postrider.core.heap.HeapBudget;
import io.postrider.core.heap.HeapLevel;
import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.MailboxSizes;
import io.postrider.core.mailbox.MailboxWriter;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.core.shard.lifecycle.apply.DeletionRules;
import io.postrider.core.shard.operation.state.RequestLog;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the node's {@link HeapBudget} to the channels, subscriptions, timers and outboxes of one shard. */
public final class GrowthControl {
    /** Every commit and acknowledgement visits all subscriptions of its mailbox. */
    private static final int MAX_SUBSCRIPTION_COUNT = 10_000;

    /** A move or snapshot captures the timers of a mailbox in one step. */
    private static final int MAX_TIMER_COUNT = 1_000_000;

    // Acknowledged messages are kept for a first group only while the mailbox and all inboxes of the shard are this
    // small.
    private static final long MAX_KEEPING_INBOX_BYTES = 1 << 20;
    private static final long MAX_KEEPING_SHARD_BYTES = 8 << 20;

    private static final long MIN_OUTBOX_BYTES = 1024;
    /** Keeps the tasks of a group that is near its limit from shrinking to single runs. */
    private static final int MAX_TASKS_PER_OUTBOX = 256;

    private static final int PAUSE_CHECK_INTERVAL_MS = 1000;
    /** However full the heap is, the calls that may end a shortage can use this part of a mailbox's size. */
    private static final int MIN_RESULT_SPACE_DIVISOR = 8;

    public final HeapBudget budget;

    private final Leadership leadership;
    private final Long2ObjectLinkedOpenHashMap<Mailbox> pausedMailboxes = new Long2ObjectLinkedOpenHashMap<>();
    private final DeferredTask pauseCheck;
    private WeakReference<List<GroupSpec>> lastAttachedSpecs = new WeakReference<>(List.of());

    GrowthControl(Leadership leadership) {
        this.leadership = leadership;
        budget = leadership.context.pages().getHeapBudget();
        pauseCheck = new DeferredTask(leadership, PAUSE_CHECK_INTERVAL_MS, this::checkPausedMailboxes);
    }

    /** Returns null unless the mailbox has no space for the result that it would keep, which even a logged refusal needs. */
    public @Nullable Failure reserveResult(Mailbox mailbox, Operation operation, RequestId requestId) {
        if (!(operation instanceof Operation.Deduplicated) || mailbox.requests.hasSession(requestId.sessionId())) {
            return null;
        }
        long previousBytes = mailbox.requests.getEntryBytes();
        boolean isEssential = requestId.sessionId() < 0 || mayEndShortage(mailbox, operation);
        String reason = leadership.heap.reserveGrowth(
                isEssential ? HeapLevel.ESSENTIAL : HeapLevel.GROWTH,
                mailbox,
                previousBytes + RequestLog.ENTRY_HEAP_BYTES,
                RequestLog.ENTRY_HEAP_BYTES);
        if (reason == null
                || (isEssential && previousBytes <= mailbox.chargedHeapBytes / MIN_RESULT_SPACE_DIVISOR)
                || (operation instanceof Operation.Delete delete
                        && (delete.force() || (!mailbox.deleting && DeletionRules.findObstacle(mailbox) == null)))) {
            return null;
        }
        return new Failure(
                ErrorCode.LIMIT_EXCEEDED,
                "mailbox '" + mailbox.name + "' keeps the results of " + mailbox.requests.getEntryCount()
                        + " recent callers and has no space for another: " + reason);
    }

    private static boolean mayEndShortage(Mailbox mailbox, Operation operation) {
        return switch (operation) {
            case Operation.Delete _,
                    Operation.DetachGroup _,
                    Operation.DeleteSubscription _,
                    Operation.DeleteDeadLetters _,
                    Operation.ReplayDeadLetters _,
                    Operation.ResumeGroup _,
                    Operation.Move _ -> true;
            case Operation.OpenSubscription open -> mailbox.findSubscription(open.name()) != null;
            case Operation.SetRetention set -> set.retention() == null;
            default -> false;
        };
    }

    /** Returns null unless {@code operation} would add state for which there is no space. */
    public @Nullable Failure checkOperation(Mailbox mailbox, Operation operation) {
        if (operation instanceof Operation.OpenChannel open && mailbox.channels.findBySender(open.sender()) == null) {
            return reserveElement(mailbox, "channels", mailbox.channels.asList().size(), MailboxSizes.CHANNEL_BYTES);
        }
        if (operation instanceof Operation.ClaimSequences claim && claim.hashes().length > MailboxSizes.CHANNEL_BYTES) {
            Channel channel = mailbox.channels.findById(claim.channelId());
            int previousBytes = channel == null ? 0 : Channel.measureClaims(channel.claims);
            int byteCount = channel == null ? 0 : channel.measureClaimsAfter(claim);
            String reason = byteCount <= previousBytes
                    ? null
                    : reserveCollection(mailbox, byteCount, byteCount - previousBytes);
            return reason == null
                    ? null
                    : new Failure(
                            ErrorCode.BACKLOG_FULL,
                            "mailbox '" + mailbox.name + "' cannot store the hashes of this many bodies: " + reason);
        }
        if (operation instanceof Operation.OpenSubscription open && mailbox.findSubscription(open.name()) == null) {
            int count = mailbox.subscriptions.size();
            return count < MAX_SUBSCRIPTION_COUNT
                    ? reserveElement(mailbox, "subscriptions", count, MailboxSizes.measureSubscription(open.webhook()))
                    : new Failure(
                            ErrorCode.LIMIT_EXCEEDED,
                            "mailbox '" + mailbox.name + "' has " + count + " subscriptions; the limit is "
                                    + MAX_SUBSCRIPTION_COUNT);
        }
        if (operation instanceof Operation.HandOver) {
            return reserveElement(mailbox, "hand-overs", mailbox.getHandOvers().size(), MailboxSizes.HAND_OVER_BYTES);
        }
        if (operation instanceof Operation.PromiseTime promise
                && promise.kind() == Operation.PromiseTime.Kind.BLOCKED
                && !leadership.messages.hasSpaceForTick(mailbox)) {
            return new Failure(ErrorCode.BACKLOG_FULL, "the backlog of mailbox '" + mailbox.name + "' is full");
        }
        if (leadership.log.isReserveLow() && onlyAddsState(mailbox, operation)) {
            return new Failure(ErrorCode.DISK_FULL, "mailbox '" + mailbox.name + "' is on a node whose disk is full");
        }
        return switch (operation) {
            case Operation.AttachGroups attach -> checkAttachment(mailbox, attach.groups());
            case Operation.ReplaceGroup replace
            when replace.replay() != null -> checkAttachment(mailbox, List.of(replace.group()));
            case Operation.ReplaceGroup replace ->
                checkReplacement(
                        mailbox, replace.group().name(), replace.group().getByteCount());
            case Operation.SetParams set -> checkReplacement(mailbox, set.group(), set.params().length);
            case Operation.SetController(String source) when source != null -> checkValue(mailbox, source.length());
            default -> null;
        };
    }

    /** A new or repaired group may drain a backlog, and so free the disk. */
    private static boolean onlyAddsState(Mailbox mailbox, Operation operation) {
        return switch (operation) {
            case Operation.AttachGroups _ -> mailbox.inbox.getEventCount() == 0;
            case Operation.ReplaceGroup _, Operation.SetParams _ -> mailbox.findSuspendedGroup() == null;
            default -> false;
        };
    }

    private @Nullable Failure checkAttachment(Mailbox mailbox, List<GroupSpec> specs) {
        Failure failure = leadership.heap.checkSpace();
        if (failure == null) {
            failure = checkDefinitionBytes(
                    mailbox,
                    specs.stream()
                            .filter(spec -> mailbox.findGroup(spec.name()) == null)
                            .mapToLong(GroupSpec::getByteCount)
                            .sum());
        }
        if (failure == null) {
            // The mailboxes of one call share its code and params.
            long sharedBytes = lastAttachedSpecs.refersTo(specs) ? 0 : MailboxSizes.measureSpecs(specs);
            lastAttachedSpecs = new WeakReference<>(specs);
            leadership.state.heap.chargeInAdvance(
                    mailbox, sharedBytes + (long) MailboxSizes.GROUP_BYTES * specs.size());
        }
        return failure;
    }

    /** The first pending replacement and the repair of a suspended group may reduce the definitions, so they are exempt from that limit. */
    private @Nullable Failure checkReplacement(Mailbox mailbox, String groupName, long byteCount) {
        Group group = mailbox.findGroup(groupName);
        Failure failure =
                group == null || group.error != null || group.getReplacements().isEmpty()
                        ? null
                        : checkDefinitionBytes(mailbox, byteCount);
        return failure != null ? failure : checkValue(mailbox, byteCount);
    }

    /** A snapshot or move encodes all definitions of a mailbox in one array. */
    private @Nullable Failure checkDefinitionBytes(Mailbox mailbox, long addedBytes) {
        long byteCount = addedBytes
                + MailboxWriter.sumDefinitions(
                        mailbox, definition -> definition.toSpec().getByteCount());
        long maxBytes = Math.max(
                budget.getMaxDefinitionBytes(),
                4L * leadership.context.getLimits().maxMessageBytes());
        return addedBytes == 0 || byteCount <= maxBytes
                ? null
                : new Failure(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the groups and pending replacements of mailbox '" + mailbox.name + "' would have " + byteCount
                                + " bytes of code and params; the limit on this node is " + maxBytes);
    }

    /**
     * The replaced value does not count as freed, because other mailboxes may share it. Nor does the mailbox's size count, so that
     * the largest mailboxes can be repaired.
     */
    private @Nullable Failure checkValue(Mailbox mailbox, long byteCount) {
        String reason = leadership.heap.isWithinShare(HeapLevel.GROWTH, byteCount, byteCount)
                ? null
                : leadership.heap.describeShortage(HeapLevel.GROWTH, byteCount, byteCount);
        return reason == null
                ? null
                : new Failure(
                        ErrorCode.LIMIT_EXCEEDED,
                        "mailbox '" + mailbox.name + "' cannot store " + byteCount + " more bytes: " + reason);
    }

    /** Returns null if a group may have {@code count} timers, and otherwise the error message. */
    public @Nullable String checkTimerCount(int count) {
        String reason = count > MAX_TIMER_COUNT
                ? "the limit is " + MAX_TIMER_COUNT
                : budget.checkCollectionSize((long) MailboxSizes.TIMER_BYTES * count);
        return reason == null ? null : "the group cannot have " + count + " timers: " + reason;
    }

    /**
     * A group pauses for its own effects and dead letters only. Unapplied effects count here, but not for
     * {@link #hasPausedGroup}, because such a pause ends by itself.
     */
    public boolean isPaused(Group group) {
        return exceedsLimit(group, group.mailbox.getOutboxBytes() + group.mailbox.proposedEffectBytes)
                && exceedsLimit(group, group.getOutboxBytes() + group.proposedEffectBytes);
    }

    /** Returns the size of effects up to which neither the outboxes' quota nor a shortage pauses a group at present. */
    public long getOutputLimitBytes() {
        return getLimitBytes(
                Math.min(budget.getMaxOutboxBytes(), leadership.heap.computeShareBytes(HeapLevel.ESSENTIAL, 0) / 2));
    }

    /**
     * Returns the size of effects at which a task of {@code group} must end to exceed {@code limitBytes} by little more than one
     * run. A larger excess could use up the backlog that lets a cycle drain.
     */
    public int computeTaskEffectBytes(Group group, long limitBytes) {
        Mailbox mailbox = group.mailbox;
        // Workers count as little as half of an effect's size in the outbox.
        if ((limitBytes - mailbox.getUndeliveredBytes() - mailbox.proposedEffectBytes) / 2
                >= WorkBatch.MAX_TASK_EFFECT_BYTES) {
            return WorkBatch.MAX_TASK_EFFECT_BYTES;
        }
        long freeBytes = limitBytes - group.getOutboxBytes() - getDeadLetterBytes(group) - group.proposedEffectBytes;
        long minBytes = Math.min(limitBytes, leadership.context.getLimits().maxBacklogBytes()) / MAX_TASKS_PER_OUTBOX;
        return Math.clamp(Math.max(freeBytes / 2, minBytes), 1, WorkBatch.MAX_TASK_EFFECT_BYTES);
    }

    public boolean isPausedByAppliedState(Group group) {
        // The total of the mailbox is cheaper to read, and usually decides.
        return exceedsLimit(group, group.mailbox.getOutboxBytes()) && exceedsLimit(group, group.getOutboxBytes());
    }

    /** Returns whether the group stays paused even if its outbox drains. */
    public boolean isPausedByDeadLetters(Group group) {
        return exceedsDeadLetterLimit(group, 0);
    }

    public boolean hasPausedGroup(Mailbox mailbox) {
        return (exceedsOutboxLimit(mailbox.getOutboxBytes()) || mailbox.diagnostics != null)
                && Arrays.stream(mailbox.groups).anyMatch(this::isPausedByAppliedState);
    }

    /** Returns the reason for {@link #isPausedByAppliedState}. */
    public String describePause(Group group) {
        long outboxBytes = group.getOutboxBytes();
        return exceedsOutboxLimit(outboxBytes)
                ? "the outbox of group '" + group.getName() + "' has "
                        + describeExcess(outboxBytes, budget.getMaxOutboxBytes())
                : "the dead letters of group '" + group.getName()
                        + (outboxBytes == 0 ? "' have " : "' and its outbox have ")
                        + describeExcess(getDeadLetterBytes(group) + outboxBytes, budget.getMaxDeadLetterBytes());
    }

    /** Schedules a paused group again later, because its limit rises when the outboxes of other mailboxes drain. */
    public void recordPause(Group group) {
        if (group.getOutboxBytes() <= leadership.context.getLimits().maxOutboxBytes()) {
            pausedMailboxes.put(group.mailbox.id, group.mailbox);
            pauseCheck.request();
        }
    }

    public void onMailboxChanged(Mailbox mailbox) {
        chargeQuotas(mailbox, mailbox.getOutboxBytes(), mailbox.getDeadLetterBytes());
        if (mailbox.released.keptEventCount() > 0 && !hasSpaceForKeptMessages(mailbox)) {
            discardKeptMessages(mailbox);
        }
    }

    /** Call it after a refusal too, because acknowledged messages must not keep a sender waiting. */
    public void discardKeptMessages(Mailbox mailbox) {
        if (mailbox.released.keptEventCount() > 0) {
            leadership.propose(new Command.DiscardKeptMessages(mailbox.id));
        }
    }

    private boolean hasSpaceForKeptMessages(Mailbox mailbox) {
        MessageStore store = leadership.state.store;
        return mailbox.inbox.getByteCount()
                        <= Math.min(
                                MAX_KEEPING_INBOX_BYTES,
                                leadership.context.getLimits().maxBacklogBytes() / 4)
                && store.getLiveBytes() <= MAX_KEEPING_SHARD_BYTES
                && store.getRecordCount() <= budget.getMaxBacklogCount(false) / 4;
    }

    public void onMailboxRemoved(Mailbox mailbox) {
        chargeQuotas(mailbox, 0, 0);
        pausedMailboxes.remove(mailbox.id);
        leadership.messages.removeMailbox(mailbox);
    }

    private void chargeQuotas(Mailbox mailbox, long outboxBytes, long deadLetterBytes) {
        if (outboxBytes != mailbox.chargedOutboxBytes) {
            budget.outboxes.addUsedBytes(outboxBytes - mailbox.chargedOutboxBytes);
            mailbox.chargedOutboxBytes = outboxBytes;
        }
        if (deadLetterBytes != mailbox.chargedDeadLetterBytes) {
            budget.deadLetters.addUsedBytes(deadLetterBytes - mailbox.chargedDeadLetterBytes);
            mailbox.chargedDeadLetterBytes = deadLetterBytes;
        }
    }

    private boolean exceedsLimit(Group group, long outboxBytes) {
        return exceedsOutboxLimit(outboxBytes) || exceedsDeadLetterLimit(group, outboxBytes);
    }

    private boolean exceedsOutboxLimit(long byteCount) {
        return byteCount > getLimitBytes(0) && byteCount > getLimitBytes(budget.getMaxOutboxBytes());
    }

    /** Once a group has dead letters, each of its effects in the outbox may become one too. */
    private boolean exceedsDeadLetterLimit(Group group, long outboxBytes) {
        long byteCount = getDeadLetterBytes(group);
        return byteCount > getLimitBytes(0) && byteCount + outboxBytes > getLimitBytes(budget.getMaxDeadLetterBytes());
    }

    private static long getDeadLetterBytes(Group group) {
        return group.mailbox.diagnostics == null ? 0 : group.mailbox.diagnostics.getDeadLetterBytes(group.getName());
    }

    private long getLimitBytes(long shareBytes) {
        return Math.min(leadership.context.getLimits().maxOutboxBytes(), Math.max(MIN_OUTBOX_BYTES, shareBytes));
    }

    private String describeExcess(long byteCount, long shareBytes) {
        long limitBytes = getLimitBytes(shareBytes);
        return byteCount + " bytes; "
                + (limitBytes == leadership.context.getLimits().maxOutboxBytes()
                        ? "maxOutboxBytes is "
                        : "the node's heap allows ")
                + limitBytes;
    }

    private void checkPausedMailboxes() {
        List<Mailbox> mailboxes = List.copyOf(pausedMailboxes.values());
        pausedMailboxes.clear();
        for (Mailbox mailbox : mailboxes) {
            leadership.state.listener.onMailboxChanged(mailbox);
        }
    }

    private @Nullable Failure reserveElement(Mailbox mailbox, String kind, int count, long elementBytes) {
        String reason = reserveCollection(mailbox, elementBytes * (count + 1), elementBytes);
        return reason == null
                ? null
                : new Failure(
                        ErrorCode.UNAVAILABLE,
                        "mailbox '" + mailbox.name + "' has " + count + " " + kind + " and no space for another: "
                                + reason);
    }

    /** The rest of the mailbox does not count, so that a new sender or reader can reach a large one. */
    private @Nullable String reserveCollection(Mailbox mailbox, long totalBytes, long byteCount) {
        String reason = budget.checkCollectionSize(totalBytes);
        return reason != null
                ? reason
                : leadership.heap.reserveGrowth(HeapLevel.GROWTH, mailbox, totalBytes, byteCount);
    }
}
