package io.postrider.core.mailbox;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.shard.group.state.Diagnostics;
import io.postrider.core.shard.history.state.RetainedHistory;
import io.postrider.core.shard.operation.state.RequestLog;
import io.postrider.core.shard.outbox.state.OutboxEntry;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.replay.state.Replay;
import io.postrider.core.shard.subscription.state.ReaderOffsets;
import io.postrider.core.shard.timer.state.Marks;
import io.postrider.protocol.model.GroupCode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies the parts that a {@link MailboxWriter} produced, in their order. */
public final class MailboxAssembler {
    private final Interner interner;
    private final Map<Integer, GroupDefinition> definitions = new HashMap<>();
    private final Map<Integer, String> controllers = new HashMap<>();
    /** The writer sends code only with the first definition that has it. */
    private final Map<String, GroupCode> codesByHash = new HashMap<>();

    public MailboxAssembler(Interner interner) {
        this.interner = interner;
    }

    /** Provides code that the writer has omitted. */
    public void addCode(GroupCode code) {
        codesByHash.put(code.computeHash(), code);
    }

    public void applyPart(Mailbox mailbox, MailboxPart part) {
        switch (part) {
            case MailboxPart.Header header -> applyHeader(mailbox, header);
            case MailboxPart.BriefcaseUpdate update ->
                Objects.requireNonNull(mailbox.findGroup(update.groupId())).changeBriefcase(update.change());
            case MailboxPart.Timers timers ->
                timers.timers().forEach(Objects.requireNonNull(mailbox.findGroup(timers.groupId()))::putTimer);
            case MailboxPart.Channels channels ->
                channels.channels().forEach(image -> mailbox.putChannel(new Channel(image, interner)));
            case MailboxPart.RemovedChannels removed -> removed.channelIds().forEach(mailbox::removeChannel);
            case MailboxPart.Events events -> {
                if (events.firstOffset() > mailbox.inbox.getNextOffset()) {
                    // The source consumed events faster than it copied them.
                    mailbox.inbox.releaseBefore(events.firstOffset());
                }
                mailbox.inbox.addRecords(events.records());
            }
            case MailboxPart.Requests requests -> requests.entries().forEach(mailbox.requests::restore);
            case MailboxPart.DetachedKeys keys -> mailbox.requests.restoreDetachedKeys(keys.sessionId(), keys.keys());
            case MailboxPart.SharedResult shared ->
                mailbox.requests.restore(new RequestLog.Entry(
                        shared.requestId(),
                        mailbox.requests.getEntry(shared.sourceSessionId()).result(),
                        shared.ageMinutes()));
            case MailboxPart.OutboxRoutes routes -> {
                Outbox outbox = new Outbox(mailbox, routes.counters(), this::internEntry);
                routes.routes().forEach(image -> outbox.routes.put(image.destination(), new Route(image)));
                mailbox.outbox = outbox;
            }
            case MailboxPart.OutboxEntries entries ->
                entries.entries().forEach(entry -> mailbox.getOrCreateOutbox().restore(internEntry(entry)));
            case MailboxPart.History history -> mailbox.history = new RetainedHistory(history.image());
            case MailboxPart.GroupReplay replay -> {
                Objects.requireNonNull(mailbox.findGroup(replay.groupId())).replay = new Replay(replay.image());
                mailbox.updatePendingStop();
            }
            case MailboxPart.Log log -> {
                mailbox.diagnostics = new Diagnostics(log.counters());
                log.lines().forEach(mailbox.diagnostics::restoreLogLine);
            }
            case MailboxPart.StagedEvents staged -> staged.events().forEach(mailbox::stageEvent);
            case MailboxPart.DeadLetters letters ->
                letters.letters().forEach(mailbox.getOrCreateDiagnostics()::restoreDeadLetter);
        }
    }

    private void applyHeader(Mailbox mailbox, MailboxPart.Header header) {
        mailbox.epoch = header.epoch();
        mailbox.inbox.releaseBefore(header.firstOffset());
        mailbox.retainedOffset = header.retainedOffset();
        mailbox.missedMessageCount = header.missedMessageCount();
        mailbox.released = Objects.requireNonNullElse(header.released(), ReleasedMessages.NONE);
        mailbox.readerOffsets = header.recoveryOffsets().isEmpty()
                ? ReaderOffsets.IDENTITY
                : new ReaderOffsets(header.recoveryOffsets(), header.recoveryGaps(), header.restartJumpCount());
        mailbox.moveId = header.moveId();
        mailbox.isRelocatable = header.isRelocatable();
        mailbox.lastMessageAtMs = header.lastMessageAtMs();

        mailbox.lastMessageClockMs = header.lastMessageClockMs();
        mailbox.messageEndOffset = header.messageEndOffset();
        mailbox.lastChannelId = header.lastChannelId();
        mailbox.lastGroupId = header.lastGroupId();
        mailbox.lastTimerGeneration = header.lastTimerGeneration();
        mailbox.clockOffsetMs = header.clockOffsetMs();

        mailbox.clockJumpMs = header.clockJumpMs();
        restoreTimes(mailbox, Objects.requireNonNullElse(header.times(), MailboxPart.Times.NONE));
        mailbox.moveHold = header.moveHold();
        mailbox.shortestTimeoutMs = header.shortestTimeoutMs();
        mailbox.timerUsage = header.timerUsage();
        mailbox.downstreamTimeoutMs = header.downstreamTimeoutMs();
        mailbox.formatVersion = header.formatVersion();
        mailbox.deleting = header.deleting();
        mailbox.drainEndOffset = header.drainEndOffset();
        mailbox.ownControlCount = header.ownControlCount();
        mailbox.inputPauseCount = header.inputPauseCount();
        mailbox.effectDetaches = List.copyOf(header.effectDetaches());
        mailbox.inputPauseEndMs = header.inputPauseEndMs();
        mailbox.lastSweepPeriod = header.lastSweepPeriod();
        mailbox.controller = resolveController(header);
        mailbox.specHash = header.specHash();
        mailbox.possibleSpecHashes = List.copyOf(header.possibleSpecHashes());
        mailbox.hasCheckedDeletion = header.hasCheckedDeletion();
        mailbox.subscriptions = List.copyOf(header.subscriptions());
        mailbox.moves = List.copyOf(header.moves());
        Group[] groups = new Group[header.groups().size()];
        Arrays.setAll(groups, index -> restoreGroup(mailbox, header.groups().get(index)));
        mailbox.setGroups(groups);
    }

    private static void restoreTimes(Mailbox mailbox, MailboxPart.Times times) {
        mailbox.wallOffsetMs = times.wallOffsetMs();
        mailbox.lastEventTimeMs = times.lastEventTimeMs();
        mailbox.lastNowMs = times.lastNowMs();
        mailbox.lagMs = times.lagMs();
        mailbox.arrivalMs = times.arrivalMs();
        mailbox.releaseLimitMs = times.releaseLimitMs();
        mailbox.releaseMark = times.releaseMark();
        mailbox.blockedUntilMs = times.blockedUntilMs();
        mailbox.hasHadSuppliedTimes = times.hasHadSuppliedTimes();
        mailbox.provisionalSinceMs = times.provisionalSinceMs();
        mailbox.setHandOvers(times.handOvers());
        mailbox.pendingMarks = Marks.of(times.pendingMarks());
        mailbox.passedMarks = Marks.of(times.passedMarks());
        mailbox.firstLagChannelId = times.firstLagChannelId();
    }

    private Group restoreGroup(Mailbox mailbox, MailboxPart.GroupImage image) {
        Group group = new Group(mailbox, image.id(), resolveDefinition(image.definition()), image.cursor());
        Group earlierCopy = mailbox.findGroup(image.id());
        group.briefcase = earlierCopy == null ? null : earlierCopy.briefcase;
        group.version = image.version();
        group.failureCount = image.failureCount();
        group.error = image.error();
        group.detachRequests = List.copyOf(image.detachRequests());
        group.hasDetachEffect = image.hasDetachEffect();
        group.detachFailure = image.detachFailure();
        group.setDetachOffset(image.detachOffset());
        group.setReplacements(image.replacements().stream()
                .map(replacement -> new Group.Replacement(
                        replacement.offset(),
                        resolveDefinition(replacement.definition()),
                        replacement.keepsBriefcase()))
                .toList());
        group.setTimers(image.timers());

        return group;
    }

    private GroupDefinition resolveDefinition(MailboxPart.DefinitionReference reference) {
        GroupDefinition definition = reference.definition();
        if (definition != null) {
            GroupCode code = codesByHash.computeIfAbsent(definition.codeHash(), _ -> definition.code());
            definitions.put(reference.index(), interner.internDefinition(definition.withCode(code)));
        }
        return Objects.requireNonNull(definitions.get(reference.index()));
    }

    private @Nullable String resolveController(MailboxPart.Header header) {
        String source = interner.internController(header.controller());
        return header.controllerNumber() == 0
                ? source
                : controllers.computeIfAbsent(header.controllerNumber(), _ -> Objects.requireNonNull(source));
    }

    private OutboxEntry internEntry(OutboxEntry entry) {
        return new OutboxEntry(
                entry.sendIndex(),
                entry.causeOffset(),
                entry.group(),
                interner.internEffect(entry.effect()),
                entry.repeatSource());
    }
}
