package io.postrider.core.shard.inbox;

import io.postrider.core.handler.SendStamp;
import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.group.FairQueue;
import io.postrider.core.shard.group.HandlerScheduler;
import io.postrider.core.shard.move.HeldAppendQueue;
import io.postrider.core.shard.move.MoveAnnouncement;
import io.postrider.core.shard.move.MoveDriver;
import io.postrider.core.shard.move.OutgoingMove;
import io.postrider.core.shard.report.ShardReporter;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.StageDriver;
import io.postrider.core.shard.timer.state.SenderClock;
import io.postrider.core.state.Command;
import io.postrider.protocol.cluster.StageLatency.Stage;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.ClientTime;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DataResponse.Reason;
import io.postrider.protocol.rpc.DataResponse.RunRefusal;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.MessageRun;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.runtime.Role;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Validates batches of messages and admits them to the log, delaying them while the log or the handlers lag. */
public final class AppendServer {
    private static final long MAX_PENDING_BYTES = 4 << 20;
    private static final long MIN_PENDING_BYTES = 256 << 10;
    private static final long MAX_FOLLOWER_LAG_BYTES = 10 << 20;

    /** A follower this far behind has been down or is too slow, and the shard does not wait for it. */
    private static final long IGNORED_FOLLOWER_LAG_BYTES = 64 << 20;

    /** The key of a part of a {@link SplitBatch}. No mailbox has this id. */
    private static final long ADMITTED_PART = 0;

    public final InputPauses pauses;

    private final Leadership leadership;
    private final HandlerScheduler scheduler;
    private final MoveDriver moves;

    private final ShardReporter reporter;
    private final DeferredTask admission;
    // Outboxes do not wait for the handlers, so work that the cluster has accepted drains first.
    private final ArrayDeque<Batch> outboxBatches = new ArrayDeque<>();
    private final ArrayDeque<Batch> clientBatches = new ArrayDeque<>();
    /** The clients' batches that would add to an overloaded backlog. The others pass them. */
    private final ArrayDeque<Batch> backlogBatches = new ArrayDeque<>();

    private long queuedBytes;

    /** {@code admittedBytes} is the size of the earlier runs of its batch that have not been refused. */
    private record Run(long mailboxId, int channelId, int byteCount, int admittedBytes) {}

    private record Batch(
            Slice runs,
            Principal principal,
            boolean isUrgent,
            DataRequest.Append request,
            @Nullable SenderClock senderClock,
            Consumer<Response> responder,
            long arrivalMs,
            long arrivalNs) {
        String getDevice() {
            return getDeviceName(principal);
        }
    }

    public AppendServer(Leadership leadership, HandlerScheduler scheduler, MoveDriver moves, ShardReporter reporter) {
        this.leadership = leadership;
        pauses = new InputPauses(leadership, scheduler.timers);
        this.scheduler = scheduler;
        this.moves = moves;

        this.reporter = reporter;
        admission = new DeferredTask(leadership, 1, this::admitBatches);
        leadership.track(_ -> () -> leadership.growth.budget.queuedAppends.addUsedBytes(-queuedBytes));
    }

    private static String getDeviceName(Principal principal) {
        return principal.role() == Role.DEVICE ? principal.getName() : "";
    }

    public void onAppend(DataRequest.Append append, Principal principal, Consumer<Response> sender) {
        SenderClock clock = SenderClocks.readClock(leadership, scheduler.timers, append);
        if (clock != null && !clock.hasSuppliedTimes()) {
            scheduler.timers.recordBatch(Objects.requireNonNull(append.clientTime()), clock, getDeviceName(principal));
        }
        Slice runs = append.runs();
        Consumer<Response> responder = response -> sender.accept(
                response instanceof DataResponse.Appended appended
                        ? completeResponse(appended, append, clock)
                        : response);
        Failure failure = validateRuns(runs, principal, clock == null ? 0 : ClientTime.STAMP_BYTES);
        if (failure != null) {
            responder.accept(failure);
        } else if (moves.hasMoves() && hasMailbox(runs, moves::isHeld)) {
            holdRuns(append, clock, principal, responder);
        } else {
            enqueueBatch(runs, append, clock, principal, responder);
        }
    }

    /** Adds the leader's time. A refusal also names the destination, so that its sender connects before the redirect. */
    private Response completeResponse(
            DataResponse.Appended appended, DataRequest.Append append, @Nullable SenderClock clock) {
        return new DataResponse.Appended(
                appended.refusals(),
                appended.destinationShardIds().isEmpty()
                        ? moves.listThrottledDestinations(append.runs())
                        : appended.destinationShardIds(),
                new DataResponse.LeaderTime(leadership.term, leadership.clock.getNowMs()),
                append.clientTime() == null || clock == null ? 0 : clock.wallOffsetMs());
    }

    /** Holds the runs of the mailboxes that are about to depart or arrive, and enqueues the others. */
    private void holdRuns(
            DataRequest.Append append, @Nullable SenderClock clock, Principal principal, Consumer<Response> responder) {
        byte[] array = append.runs().array();
        int end = append.runs().offset() + append.runs().length();
        SplitBatch split = new SplitBatch(responder);
        for (int position = append.runs().offset(), runIndex = 0; position < end; runIndex++) {
            int runEnd = MessageRun.findEnd(array, position);
            long mailboxId = LittleEndian.getLong(array, position + MessageRun.MAILBOX_ID);
            split.addRun(moves.isHeld(mailboxId) ? mailboxId : ADMITTED_PART, runIndex, array, position, runEnd);
            position = runEnd;
        }
        split.submitParts((key, runs, partResponder) -> {
            Runnable nextStep = () -> enqueueBatch(runs, append, clock, principal, partResponder);
            if (key == ADMITTED_PART) {
                nextStep.run();
            } else {
                long timeoutMs = runs.length() < append.runs().length()
                        ? HeldAppendQueue.MAX_SHARED_HOLD_MS
                        : HeldAppendQueue.MAX_HOLD_MS;
                moves.heldAppends.holdBatch(key, runs.length(), timeoutMs, nextStep);
            }
        });
    }

    private void enqueueBatch(
            Slice runs,
            DataRequest.Append append,
            @Nullable SenderClock clock,
            Principal principal,
            Consumer<Response> responder) {

        Batch batch = new Batch(
                runs,
                principal,
                append.isUrgent()
                        || principal.role() == Role.NODE
                        || runs.length() < append.runs().length(),
                append,
                clock,
                responder,
                leadership.clock.getNowMs(),
                leadership.context.loop().getNanoTime());
        if (queuedBytes > leadership.growth.budget.getMaxQueuedAppendBytes()) {
            proposeExcept(batch, _ -> Reason.THROTTLED);
        } else {
            (batch.principal().role() == Role.NODE ? outboxBatches : clientBatches).add(batch);
            addQueuedBytes(runs.length());
            admitBatches();
        }
    }

    private void addQueuedBytes(long byteCount) {
        queuedBytes += byteCount;
        if (!leadership.hasEnded()) {
            leadership.growth.budget.queuedAppends.addUsedBytes(byteCount);
        }
    }

    private @Nullable Failure validateRuns(Slice runs, Principal principal, int stampBytes) {
        int maxMessageBytes = leadership.context.getLimits().maxMessageBytes();
        try {
            for (ByteReader reader = new ByteReader(runs); reader.hasRemaining(); ) {
                int position = reader.skip(MessageRun.HEADER_BYTES);
                for (int remaining = LittleEndian.getInt(runs.array(), position + MessageRun.MESSAGE_COUNT);
                        remaining > 0;
                        remaining--) {
                    int length = reader.readInt() - stampBytes;
                    reader.skip(stampBytes);
                    // A handler's run has checked the size of its message, which has a stamp here.
                    if (length > maxMessageBytes + (principal.role() == Role.NODE ? SendStamp.MAX_BYTES : 0)) {
                        return leadership.context.validator().validateMessageSize("message", length);
                    }
                    // The limit of a run has already bounded a handler's message.
                    if (length > leadership.growth.budget.getMaxMessageBytes() && principal.role() != Role.NODE) {
                        return new Failure(
                                ErrorCode.LIMIT_EXCEEDED,
                                "message has " + length + " bytes; the limit on the mailbox's node is "
                                        + leadership.growth.budget.getMaxMessageBytes() + ", a 32nd of its heap");
                    }
                    reader.skip(length);
                }
            }
            return null;
        } catch (MalformedDataException exception) {
            return new Failure(ErrorCode.INVALID_ARGUMENT, "malformed message run: " + exception.getMessage());
        }
    }

    private void admitBatches() {
        while (leadership.getPendingBytes() < MIN_PENDING_BYTES
                || leadership.getPendingBytes() < getMaxPendingBytes()) {
            boolean isFromOutbox = !outboxBatches.isEmpty() || scheduler.isOverloaded();
            Batch batch = isFromOutbox ? outboxBatches.poll() : pollClientBatch();
            if (batch == null) {
                break;
            }
            addQueuedBytes(-batch.runs().length());
            if (leadership.log.isDiskFull()) {
                proposeExcept(batch, _ -> Reason.DISK_FULL);
            } else if (moves.throttledMailboxIds.isEmpty()
                    && pauses.isEmpty()
                    && leadership.messages.isUnrestricted(batch.runs().length(), isFromOutbox)
                    && !hasMailbox(batch.runs(), this::hasDeparted)) {
                proposeRuns(batch.runs(), batch, batch.responder());
            } else {
                // The release limits decide whether a run would be staged.
                scheduler.timers.stages.prepareRuns(batch.runs());
                proposeExcept(
                        batch, run -> findRefusalReason(run, batch.principal().role() == Role.NODE));
            }
        }
        if (!outboxBatches.isEmpty() || !clientBatches.isEmpty()) {
            admission.request();
            leadership.entries.recordThrottling();
        } else if (!backlogBatches.isEmpty()) {
            admission.request();
        }
        leadership.clock.setOldestQueuedMs(Math.min(
                getFirstArrivalMs(outboxBatches),
                Math.min(getFirstArrivalMs(clientBatches), getFirstArrivalMs(backlogBatches))));
    }

    private @Nullable Batch pollClientBatch() {
        FairQueue backlogs = scheduler.getBacklogs();
        if (!backlogBatches.isEmpty()
                && !backlogs.isOverloaded()
                && backlogs.tryAdmitRuns(backlogBatches.getFirst().runs())) {
            return backlogBatches.removeFirst();
        }
        while (!clientBatches.isEmpty()
                && !backlogs.tryAdmitRuns(clientBatches.getFirst().runs())) {
            Batch batch = clientBatches.removeFirst();
            if (queuedBytes > leadership.growth.budget.getMaxQueuedAppendBytes() / 2) {
                // The other senders need space in the queue.
                addQueuedBytes(-batch.runs().length());
                proposeExcept(batch, _ -> Reason.THROTTLED);
            } else {
                backlogBatches.add(batch);
            }
        }
        return clientBatches.poll();
    }

    private static long getFirstArrivalMs(ArrayDeque<Batch> batches) {
        return batches.isEmpty() ? Long.MAX_VALUE : batches.getFirst().arrivalMs();
    }

    /**
     * A lagging follower narrows the window. That slows a quorum which competes with it for a disk or cores, before it has to
     * be served from the disk too. A quorum with spare capacity commits quickly, and keeps its rate.
     */
    private long getMaxPendingBytes() {
        long lagBytes = leadership.log.getFollowerLagBytes();
        long byteCount = lagBytes > IGNORED_FOLLOWER_LAG_BYTES ? MAX_PENDING_BYTES : MAX_FOLLOWER_LAG_BYTES - lagBytes;
        return Math.clamp(
                Math.min(byteCount, leadership.log.getCongestionLimitBytes()), MIN_PENDING_BYTES, MAX_PENDING_BYTES);
    }

    private static boolean hasMailbox(Slice runs, LongPredicate condition) {
        int end = runs.offset() + runs.length();
        for (int position = runs.offset(); position < end; position = MessageRun.findEnd(runs.array(), position)) {
            if (condition.test(LittleEndian.getLong(runs.array(), position + MessageRun.MAILBOX_ID))) {
                return true;
            }
        }
        return false;
    }

    private boolean hasDeparted(long mailboxId) {
        return leadership.state.findHint(mailboxId) != null && !leadership.state.reservations.containsKey(mailboxId);
    }

    private @Nullable Reason findRefusalReason(Run run, boolean isFromOutbox) {
        long mailboxId = run.mailboxId();
        if (!isFromOutbox && pauses.isPaused(mailboxId)) {
            return Reason.THROTTLED;
        }
        if (hasDeparted(mailboxId)) {
            return Reason.NOT_HERE;
        }
        Mailbox mailbox = leadership.state.findMailbox(mailboxId);
        if (mailbox != null
                && !mailbox.deleting
                && !leadership.messages.admitMessages(
                        mailbox, run.channelId(), run.byteCount(), run.admittedBytes(), isFromOutbox)) {
            reporter.onBacklogRefusal(mailbox);
            for (Group group : mailbox.groups) {
                scheduler.requestCommit(group, mailbox.inbox.getNextOffset());
            }
            return Reason.BACKLOG_FULL;
        }
        return moves.throttledMailboxIds.contains(mailboxId) ? Reason.THROTTLED : null;
    }

    private boolean hasClient(ChannelKey key, ClientId client) {
        Mailbox mailbox = leadership.state.findMailbox(key.mailboxId());
        Channel channel = mailbox == null ? null : mailbox.channels.findById(key.channelId());
        return channel != null && client.equals(channel.client) && !channel.isClientClosed();
    }

    private void proposeRuns(Slice runs, Batch batch, Consumer<Response> responder) {
        boolean hasNewClient = false;
        for (DataRequest.Registration registration : batch.request().registrations()) {
            if (!registration.channels().stream().allMatch(key -> hasClient(key, registration.client()))) {
                hasNewClient = true;
                leadership.entries.proposeLazily(
                        new Command.RegisterClient(registration, batch.getDevice()),
                        16L * registration.channels().size());
            }
        }

        StageDriver stages = scheduler.timers.stages;
        stages.prepareRuns(runs);
        long watermarkMs = batch.senderClock() == null && batch.principal().role() != Role.NODE
                ? stages.findWatermarkMs(runs, hasNewClient, batch.request())
                : 0;
        leadership.counters.stages.startWait(
                batch.principal().role() == Role.NODE ? Stage.OUTPUT_ENTRY_BATCHING : Stage.ENTRY_BATCHING,
                batch.arrivalNs());
        leadership.counters.acceptedBytes += runs.length();
        leadership.rates.countRequest(runs);
        Map<OutgoingMove, Integer> batchMoves = moves.findMoves(runs);
        leadership.entries.proposeMessages(
                new Command.AppendRuns(runs, batch.getDevice(), null, batch.senderClock(), watermarkMs),
                // The sender learns of the batch's refused runs only with this part's response.
                batch.isUrgent() || runs.length() < batch.runs().length(),
                batchMoves.isEmpty()
                        ? responder
                        : new MoveAnnouncement(leadership.state, moves, batchMoves, runs, responder));
        batchMoves.forEach((move, byteCount) -> move.onBatchProposed(
                byteCount, batch.request().connectingShardIds().contains(move.destinationShardId)));
    }

    /** Refuses the runs for which {@code findReason} returns a reason, and proposes the others. */
    private void proposeExcept(Batch batch, Function<Run, @Nullable Reason> findReason) {
        byte[] array = batch.runs().array();
        int end = batch.runs().offset() + batch.runs().length();
        SplitBatch split = new SplitBatch(batch.responder());
        int admittedBytes = 0;
        for (int position = batch.runs().offset(), runIndex = 0; position < end; runIndex++) {
            int runEnd = MessageRun.findEnd(array, position);
            long mailboxId = LittleEndian.getLong(array, position + MessageRun.MAILBOX_ID);
            int channelId = LittleEndian.getInt(array, position + MessageRun.CHANNEL_ID);
            Reason reason = findReason.apply(new Run(mailboxId, channelId, runEnd - position, admittedBytes));
            Mailbox mailbox = leadership.state.findMailbox(mailboxId);
            if (reason == null) {
                split.addRun(ADMITTED_PART, runIndex, array, position, runEnd);
                admittedBytes += runEnd - position;
            } else if (mailbox == null) {
                split.addRefusal(new RunRefusal(runIndex, Reason.NOT_HERE, 0, leadership.state.findHint(mailboxId)));
            } else {
                leadership.state.listener.onMessagesRefused(mailbox);
                // Applied state is committed, so this acknowledges a retransmission of saved messages.
                Channel channel = mailbox.channels.findById(channelId);
                split.addRefusal(
                        new RunRefusal(runIndex, reason, channel == null ? 0 : channel.getLastSequence(), null));
            }
            position = runEnd;
        }
        split.submitParts((_, runs, responder) -> proposeRuns(runs, batch, responder));
    }
}
