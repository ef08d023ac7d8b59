package io.postrider.core.mailbox;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.mailbox.MailboxPart.DefinitionReference;
import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.core.shard.group.state.Diagnostics;
import io.postrider.core.shard.operation.state.RequestLog;
import io.postrider.core.shard.outbox.state.OutboxEntry;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.timer.state.CommittedTimers;
import io.postrider.core.shard.timer.state.StagedEvent;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.OperationResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Captures everything but the events of mailboxes as parts, which later changes do not affect. */
public final class MailboxWriter {
    private static final GroupCode OMITTED_CODE = new GroupCode(GroupCode.Language.JAVASCRIPT, new byte[0], "", 0);

    static final int CHANNEL_BYTES = 48;
    private static final int REQUEST_BYTES = 64;

    private final IdentityHashMap<GroupDefinition, Integer> definitionIndexes = new IdentityHashMap<>();
    private final Set<String> writtenCodeHashes = new HashSet<>();
    private final Map<String, Integer> controllerNumbers = new HashMap<>();
    private final int partBytes;
    private final Consumer<MailboxPart> output;
    private final Predicate<GroupDefinition> omitsCode;

    /** {@code omitsCode} is asked once for each code, and must arrange a call of {@link MailboxAssembler#addCode} if it holds. */
    public MailboxWriter(int partBytes, Consumer<MailboxPart> output, Predicate<GroupDefinition> omitsCode) {
        this.partBytes = partBytes;
        this.output = output;
        this.omitsCode = omitsCode;
    }

    /** Returns the approximate size of the parts that a move can copy in advance. */
    public static long estimateBulkBytes(Mailbox mailbox) {
        long byteCount = mailbox.inbox.getByteCount()
                + (long) CHANNEL_BYTES * mailbox.channels.asList().size();
        for (Group group : mailbox.groups) {
            byteCount += group.briefcase == null ? 0 : group.briefcase.getByteCount();
        }
        return byteCount;
    }

    /** Returns the approximate size of the timers and of the parts of {@link #writeRemainder}. */
    public static long estimateRemainderBytes(Mailbox mailbox) {
        long byteCount =
                mailbox.getUndeliveredBytes() + mailbox.getStagedBytes() + mailbox.requests.measureBriefcases();
        for (Group group : mailbox.groups) {
            byteCount += group.getTimerBytes() + (group.replay == null ? 0 : group.replay.getHeapBytes());
        }
        return byteCount;
    }

    /** Returns the approximate heap use of another copy of the mailbox, which shares only its code. */
    public static long estimateCopyBytes(Mailbox mailbox) {
        return estimateBulkBytes(mailbox)
                - mailbox.inbox.getByteCount()
                + estimateRemainderBytes(mailbox)
                + (mailbox.controller == null ? 0 : mailbox.controller.length())
                + sumDefinitions(mailbox, definition -> definition.params() == null ? 0 : definition.params().length);
    }

    /** Returns the size of the mailbox's definitions and controller that this writer has not written yet. */
    public long estimateNewCodeBytes(Mailbox mailbox) {
        String controller = mailbox.controller;
        return (controller == null || controllerNumbers.containsKey(controller) ? 0 : controller.length())
                + sumDefinitions(mailbox, this::measureIfNew);
    }

    /** Sums {@code sizeFunction} over the current and the pending definitions. */
    public static long sumDefinitions(Mailbox mailbox, ToLongFunction<GroupDefinition> sizeFunction) {
        long byteCount = 0;
        for (Group group : mailbox.groups) {
            byteCount += sizeFunction.applyAsLong(group.definition);
            for (Group.Replacement replacement : group.getReplacements()) {
                byteCount += sizeFunction.applyAsLong(replacement.definition());
            }
        }
        return byteCount;
    }

    private long measureIfNew(GroupDefinition definition) {
        return definitionIndexes.containsKey(definition)
                ? 0
                : definition.toSpec().getByteCount()
                        - (writtenCodeHashes.contains(definition.codeHash())
                                ? definition.code().getByteCount()
                                : 0);
    }

    /** Writes the header, briefcases and channels. */
    public void writeBulk(Mailbox mailbox) {
        writeHeader(mailbox);
        for (Group group : mailbox.groups) {
            if (group.briefcase != null) {
                writeBriefcase(group.id, group.briefcase.read());
            }
        }
        writeChannels(mailbox.channels.asList());
    }

    /** Writes the parts whose changes are not tracked. */
    public void writeRemainder(Mailbox mailbox) {
        writeRequests(mailbox.requests.getEntries());
        writeOutbox(mailbox);
        writeDiagnostics(mailbox);
        if (mailbox.stage != null) {
            writeList(mailbox.stage.listEvents(), StagedEvent::getByteCount, MailboxPart.StagedEvents::new);
        }
        if (mailbox.history != null) {
            output.accept(new MailboxPart.History(mailbox.history.toImage()));
        }
        for (Group group : mailbox.groups) {
            if (group.replay != null) {
                output.accept(new MailboxPart.GroupReplay(group.id, group.replay.toImage()));
            }
        }
    }

    /** Writes parts that replace any earlier copy of the outbox. */
    public void writeOutbox(Mailbox mailbox) {
        Outbox outbox = mailbox.outbox;
        if (outbox != null) {
            List<Route.Image> routes = new ArrayList<>();
            // The view of the values and the empty queues would be cache misses.
            outbox.routes.forEach((_, route) -> routes.add(route.toImage()));
            output.accept(new MailboxPart.OutboxRoutes(outbox.getCounters(), routes));
            if (mailbox.getOutboxBytes() > 0) {
                List<OutboxEntry> entries = new ArrayList<>(outbox.getControls());
                outbox.routes.forEach((_, route) -> entries.addAll(route.entries));
                writeList(entries, OutboxEntry::getByteCount, MailboxPart.OutboxEntries::new);
            }
        }
    }

    private void writeRequests(Collection<RequestLog.Entry> entries) {
        if (entries.isEmpty()) {
            return;
        }
        List<RequestLog.Entry> smallEntries = new ArrayList<>();
        IdentityHashMap<OperationResult, Long> sessionIdsByResult = new IdentityHashMap<>(0);
        for (RequestLog.Entry entry : entries) {
            if (entry.result() instanceof OperationResult.Detached detached) {
                writeDetached(
                        entry,
                        detached,
                        sessionIdsByResult.putIfAbsent(
                                detached, entry.requestId().sessionId()));
            } else {
                smallEntries.add(entry);
            }
        }
        writeList(
                smallEntries,
                entry -> REQUEST_BYTES
                        + (entry.result() instanceof Failure failure
                                ? failure.message().length()
                                : 0),
                MailboxPart.Requests::new);
    }

    private void writeDetached(
            RequestLog.Entry entry, OperationResult.Detached detached, @Nullable Long sourceSessionId) {
        if (sourceSessionId != null) {
            output.accept(new MailboxPart.SharedResult(entry.requestId(), entry.ageMinutes(), sourceSessionId));
        } else if (detached.briefcase() instanceof BriefcaseChange.Patch patch) {
            output.accept(new MailboxPart.Requests(List.of(entry.withDetachedKeys(detached, List.of()))));
            writeList(
                    patch.keys(),
                    Briefcase::measureKey,
                    keys -> new MailboxPart.DetachedKeys(entry.requestId().sessionId(), keys));
        } else {
            output.accept(new MailboxPart.Requests(List.of(entry)));
        }
    }

    private void writeDiagnostics(Mailbox mailbox) {
        Diagnostics diagnostics = mailbox.diagnostics;
        if (diagnostics != null) {
            output.accept(new MailboxPart.Log(diagnostics.getCounters(), List.copyOf(diagnostics.getLogLines())));
            writeList(diagnostics.getDeadLetters(), Diagnostics::measureDeadLetter, MailboxPart.DeadLetters::new);
        }
    }

    void writeHeader(Mailbox mailbox) {
        List<MailboxPart.GroupImage> groups = new ArrayList<>();
        for (Group group : mailbox.groups) {
            DefinitionReference definition = createReference(group.definition);
            List<MailboxPart.ReplacementImage> replacements = new ArrayList<>();
            for (Group.Replacement replacement : group.getReplacements()) {
                replacements.add(new MailboxPart.ReplacementImage(
                        replacement.offset(), createReference(replacement.definition()), replacement.keepsBriefcase()));
            }
            groups.add(new MailboxPart.GroupImage(
                    group.id,
                    definition,
                    group.cursor,
                    group.version,
                    group.failureCount,
                    group.error,
                    group.getDetachOffset(),
                    group.detachRequests,
                    replacements,
                    hasSeparateTimers(group) ? List.of() : group.getTimers(),
                    List.of(),
                    group.hasDetachEffect,
                    group.detachFailure));
        }
        int knownControllerCount = controllerNumbers.size();
        int controllerNumber = mailbox.controller == null
                ? 0
                : controllerNumbers.computeIfAbsent(mailbox.controller, _ -> knownControllerCount + 1);
        output.accept(new MailboxPart.Header(
                mailbox.epoch,
                mailbox.inbox.getFirstOffset(),
                mailbox.retainedOffset,
                mailbox.moveId,
                mailbox.lastChannelId,
                mailbox.lastGroupId,
                mailbox.lastTimerGeneration,
                mailbox.deleting,
                controllerNumber > knownControllerCount ? mailbox.controller : null,
                groups,
                mailbox.subscriptions,
                mailbox.moves,
                mailbox.specHash,
                mailbox.possibleSpecHashes,
                mailbox.hasCheckedDeletion,
                mailbox.clockOffsetMs,
                mailbox.moveHold,
                mailbox.readerOffsets.recoveryOffsets(),
                mailbox.shortestTimeoutMs,
                mailbox.released.equals(ReleasedMessages.NONE) ? null : mailbox.released,
                mailbox.lastMessageAtMs,
                mailbox.missedMessageCount,
                mailbox.lastMessageClockMs,
                mailbox.timerUsage,
                mailbox.formatVersion,
                mailbox.downstreamTimeoutMs,
                mailbox.drainEndOffset,
                mailbox.ownControlCount,
                mailbox.lastSweepPeriod,
                controllerNumber,
                mailbox.inputPauseCount,
                mailbox.readerOffsets.gaps(),
                mailbox.effectDetaches,
                mailbox.inputPauseEndMs,
                mailbox.messageEndOffset,
                mailbox.readerOffsets.restartCount(),
                mailbox.isRelocatable,
                mailbox.clockJumpMs,
                captureTimes(mailbox)));
        for (Group group : mailbox.groups) {
            if (hasSeparateTimers(group)) {
                writeList(
                        group.getTimers(),
                        timer -> CommittedTimers.measureTimer(timer.name()),
                        timers -> new MailboxPart.Timers(group.id, timers));
            }
        }
    }

    private boolean hasSeparateTimers(Group group) {
        return group.getTimerBytes() > partBytes;
    }

    private static MailboxPart.@Nullable Times captureTimes(Mailbox mailbox) {
        MailboxPart.Times times = new MailboxPart.Times(
                mailbox.wallOffsetMs,
                mailbox.lastEventTimeMs,
                mailbox.lastNowMs,
                mailbox.lagMs,
                mailbox.arrivalMs,
                mailbox.releaseLimitMs,
                mailbox.releaseMark,
                mailbox.blockedUntilMs,
                mailbox.hasHadSuppliedTimes,
                mailbox.provisionalSinceMs,
                mailbox.getHandOvers(),
                mailbox.pendingMarks.intervals(),
                mailbox.passedMarks.intervals(),
                mailbox.firstLagChannelId);
        return times.equals(MailboxPart.Times.NONE) ? null : times;
    }

    void writeBriefcase(int groupId, BriefcaseChange change) {
        if (!(change instanceof BriefcaseChange.Patch patch)) {
            output.accept(new MailboxPart.BriefcaseUpdate(groupId, change));
            return;
        }
        if (patch.reset()) {
            output.accept(new MailboxPart.BriefcaseUpdate(groupId, new BriefcaseChange.Patch(true, List.of())));
        }
        writeList(
                patch.keys(),
                Briefcase::measureKey,
                keys -> new MailboxPart.BriefcaseUpdate(groupId, new BriefcaseChange.Patch(false, keys)));
    }

    void writeChannels(List<Channel> channels) {
        List<Channel.Image> images = new ArrayList<>(channels.size());
        for (Channel channel : channels) {
            images.add(channel.toImage());
        }
        writeList(images, image -> CHANNEL_BYTES + Channel.measureClaims(image.claims()), MailboxPart.Channels::new);
    }

    void writeRemovedChannels(List<Integer> channelIds) {
        writeList(channelIds, _ -> Integer.BYTES, MailboxPart.RemovedChannels::new);
    }

    private DefinitionReference createReference(GroupDefinition definition) {
        Integer index = definitionIndexes.putIfAbsent(definition, definitionIndexes.size());
        if (index != null) {
            return new DefinitionReference(index, null);
        }
        // Definitions that differ only in their params share code, which may include large libraries.
        return new DefinitionReference(
                definitionIndexes.size() - 1,
                writtenCodeHashes.add(definition.codeHash()) && !omitsCode.test(definition)
                        ? definition
                        : definition.withCode(OMITTED_CODE));
    }

    private <T> void writeList(
            Collection<T> elements, ToLongFunction<T> sizeFunction, Function<List<T>, MailboxPart> partFactory) {
        if (elements.isEmpty()) {
            return;
        }
        List<T> partElements = new ArrayList<>();
        long byteCount = 0;
        for (T element : elements) {
            partElements.add(element);
            byteCount += sizeFunction.applyAsLong(element);
            if (byteCount >= partBytes) {
                output.accept(partFactory.apply(partElements));
                partElements = new ArrayList<>();
                byteCount = 0;
            }
        }
        if (!partElements.isEmpty()) {
            output.accept(partFactory.apply(partElements));
        }
    }
}
