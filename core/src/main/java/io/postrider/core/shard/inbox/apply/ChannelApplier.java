package io.postrider.core.shard.inbox.apply;

import io.postrider.core.collection.ImmutableLists;
import io.postrider.core.mailbox.Channel;
import io.postrider.core.mailbox.Interner;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.inbox.state.SequenceClaims;
import io.postrider.core.shard.timer.apply.ClockAligner;
import io.postrider.core.shard.timer.apply.RunStamper;
import io.postrider.core.shard.timer.apply.SuppliedBlocks;
import io.postrider.core.shard.timer.apply.TimerApplier;
import io.postrider.core.shard.timer.state.BlockReport;
import io.postrider.core.shard.timer.state.HandOver;
import io.postrider.core.state.Command;
import io.postrider.core.state.Ownership;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.model.SuppliedTimes;
import io.postrider.protocol.model.TimeFlags;
import io.postrider.protocol.rpc.BlockedTime;
import io.postrider.protocol.rpc.ChannelKey;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Principal;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Opens and closes the channels of a mailbox. */
public final class ChannelApplier {
    /** As for any wait, a client's threshold and the transit do not count. */
    private static final int MAX_ORDINARY_DELAY_MS = 200;

    private ChannelApplier() {}

    public static OperationResult openChannel(ShardState state, Mailbox mailbox, Operation.OpenChannel open) {
        Interner interner = state.interner;
        SenderIdentity sender = open.sender();
        Channel channel = mailbox.channels.findBySender(sender);
        boolean isTakeover = channel != null && Ownership.mayTakeName(channel, sender, open.forgedGenerations());
        if (channel != null
                && !isTakeover
                && open.forgedGenerations() != null
                && Ownership.isContested(channel.sender.identity(), sender)) {
            // SENDER_FENCED would also end the sender's channels to the mailboxes whose name the device cannot take.
            return Ownership.createRefusal("sender", sender.name(), channel.sender.owner(), sender.owner());
        }
        Failure refusal = channel == null || isTakeover ? null : checkReopening(channel.sender.identity(), sender);
        if (refusal != null) {
            return refusal;
        }
        if (channel == null
                || isTakeover
                || channel.isExpired()
                || new ChannelKey(mailbox.id, channel.id).equals(open.replaced())
                || (channel.claims != null && channel.claims.blocksSender(channel.getLastSequence()))
                || channel.sender.identity().precedesInstance(sender)) {
            // A new channel id fences the earlier generation, whose numbering continues.
            long lastSequence = channel == null ? 0 : channel.getLastSequence();
            SequenceClaims claims = channel == null || channel.claims == null ? SequenceClaims.NONE : channel.claims;
            Channel predecessor = channel;
            SenderIdentity holder = sender;
            if (predecessor != null && sender.kind() == SenderIdentity.Kind.NAMED) {
                // An owner of lower rank may have forged its generation.
                SenderIdentity previous = predecessor.sender.identity();
                holder = sender.withPredecessor(previous, !Ownership.hasHigherRank(sender, previous));
            }
            channel = new Channel(mailbox.allocateChannelId(), interner.internSender(holder), lastSequence);
            if (predecessor != null) {
                channel.inheritDigest(predecessor);
                channel.inheritSuppliedTimes(predecessor);
                mailbox.removeChannel(predecessor.id);
            }
            channel.claims = open.forgedGenerations() == null ? null : claims.truncateTo(lastSequence);
            mailbox.putChannel(channel);
        }
        if (open.client() != null) {
            mailbox.setChannelClient(channel, interner.internClient(open.client()));
        }
        if (state.getFormatVersion() >= 5 && !mailbox.getHandOvers().isEmpty()) {
            Channel opened = channel;
            mailbox.setHandOvers(mailbox.getHandOvers().stream()
                    .map(handOver -> handOver.recordOpening(sender.name(), opened.id))
                    .toList());
        }
        return new OperationResult.ChannelState(channel.id, sender.generation(), channel.getLastSequence());
    }

    /** Every copy of a claim gets the same verdict, so neither a retry nor a retransmission can pass for new data. */
    public static OperationResult claimSequences(ShardState state, Mailbox mailbox, Operation.ClaimSequences claim) {
        SenderIdentity sender = claim.sender();
        Channel channel = mailbox.channels.findBySender(sender);
        if (channel != null && !Ownership.isOperator(sender.owner())) {
            Failure refusal = Ownership.checkInstance(channel.sender.identity(), sender);
            if (refusal != null) {
                return refusal;
            }
        }
        long baseSequence = claim.firstSequence() - 1;
        if (channel == null
                || channel.id != claim.channelId()
                || channel.isExpired()
                || channel.sender.identity().generation() != sender.generation()
                || baseSequence < 0
                || baseSequence > channel.getLastSequence()) {
            return new Failure(
                    ErrorCode.SENDER_EXPIRED,
                    "mailbox '" + mailbox.name + "' does not have this channel of sender '" + sender.name() + "'");
        }
        long savedSequence = channel.getLastSequence();
        if (claim.firstSentAtMs() != SuppliedTimes.NONE
                && baseSequence == savedSequence
                && channel.hasSuppliedTimes()
                && !channel.isSuspended()
                && claim.firstSentAtMs() < channel.getLastStampMs()) {
            return new Failure(
                    ErrorCode.INVALID_ARGUMENT,
                    "sentAtMs " + claim.firstSentAtMs() + " is "
                            + SuppliedTimes.describeRegression(channel.getLastStampMs()));
        }
        SequenceClaims claims = channel.claims;
        if (claims == null) {
            // This may repeat a request whose response the upgrade has interrupted.
            claims = SequenceClaims.createEmpty(baseSequence, savedSequence);
        } else if (claims.getLastSequence() < savedSequence) {
            claims = SequenceClaims.createEmpty(savedSequence, 0);
        }
        OperationResult.ClaimVerdict verdict = claims.compareHashes(baseSequence, claim.hashes());
        long lastSequence = baseSequence + claim.hashes().length / Integer.BYTES;
        if (verdict == OperationResult.ClaimVerdict.ACCEPTED && lastSequence > savedSequence) {
            channel.storeClaims(claims.addRequest(
                    baseSequence, claim.hashes(), BitSet.valueOf(claim.itemEnds()), state.getFormatVersion() >= 4));
            mailbox.recordChannelChange(channel.id);
        } else if (verdict != OperationResult.ClaimVerdict.ACCEPTED && claims.getLastSequence() > savedSequence) {
            channel.claims = claims.markConflict();
            mailbox.recordChannelChange(channel.id);
        }
        mailbox.channels.updateHeapBytes(channel);
        return new OperationResult.Claimed(verdict, savedSequence, claims.unverifiedSequence());
    }

    public static OperationResult promiseTime(ShardState state, Mailbox mailbox, Operation.PromiseTime promise) {
        Failure refusal = selectClientChannel(mailbox, promise.channelId(), promise.owner());
        if (refusal != null) {
            return refusal;
        }
        mailbox.setSelectedTimeSource(true);
        ClockAligner.alignWallClock(state, mailbox);
        Channel channel = mailbox.getSelectedChannel();
        long untilMs = Math.min(promise.untilMs(), state.timeMs + SuppliedTimes.MAX_LEAD_MS);
        Operation.PromiseTime.Kind kind = promise.kind();
        if (channel.isSuspended()) {
            if (kind == Operation.PromiseTime.Kind.SUSPENDED
                    || (untilMs <= channel.suspendedAtMs && kind != Operation.PromiseTime.Kind.FINAL)) {
                return OperationResult.COMPLETED;
            }
            SuppliedBlocks.endSuspension(state, mailbox, untilMs);
        } else if (kind == Operation.PromiseTime.Kind.BLOCKED) {
            SuppliedBlocks.blockUntil(state, mailbox, untilMs);
        } else if (kind == Operation.PromiseTime.Kind.SUSPENDED && untilMs >= channel.getLastStampMs()) {
            channel.suspendedAtMs = untilMs;
        }
        mailbox.recordChannelChange(channel.id);
        mailbox.recordSelectedStamp(untilMs);
        RunStamper stamper = RunStamper.createForMailbox(state, mailbox);
        stamper.rewindTime(mailbox, channel.getLastStampMs() + channel.getOffsetMs());
        stamper.storeTimes(mailbox);
        addPromisedTick(state, mailbox);
        if (kind == Operation.PromiseTime.Kind.FINAL) {
            mailbox.expireChannel(channel, true);
        }
        return OperationResult.COMPLETED;
    }

    public static OperationResult addHandOver(ShardState state, Mailbox mailbox, Operation.HandOver operation) {
        Failure refusal = selectClientChannel(mailbox, operation.channelId(), operation.owner());
        if (refusal != null || !mailbox.affectsTimers()) {
            return refusal == null ? OperationResult.COMPLETED : refusal;
        }
        if (mailbox.getHandOvers().size() >= HandOver.MAX_COUNT) {
            return new Failure(
                    ErrorCode.LIMIT_EXCEEDED,
                    "mailbox '" + mailbox.name + "' already awaits the successors of " + HandOver.MAX_COUNT
                            + " hand-overs");
        }
        Channel channel = mailbox.getSelectedChannel();
        applyBlock(state, mailbox, channel, operation.block());
        long presentMs = state.clockMs + mailbox.clockOffsetMs;
        long timeMs = channel.isBound() && !channel.hasSuppliedTimes()
                ? Math.min(presentMs, operation.stampMs() + channel.getOffsetMs())
                : mailbox.lastEventTimeMs;
        if (state.getFormatVersion() >= 5
                && mailbox.hasOneInput()
                && timeMs < mailbox.lastEventTimeMs - mailbox.getToleranceMs()) {
            // The mailbox had given up on this client. Its late messages must keep their times when the sorting begins.
            mailbox.lastEventTimeMs = Math.min(
                    timeMs, Math.max(RunStamper.MIN_TIME_MS, channel.getLastStampMs() + channel.getOffsetMs()));
            mailbox.releaseLimitMs = Math.min(mailbox.releaseLimitMs, mailbox.lastEventTimeMs);
        }
        // A repeated request adds a copy, which ends together with the original.
        mailbox.setHandOvers(ImmutableLists.append(
                mailbox.getHandOvers(),
                new HandOver(channel.id, operation.successor(), timeMs, presentMs, mailbox.lastChannelId)));
        return OperationResult.COMPLETED;
    }

    private static void applyBlock(ShardState state, Mailbox mailbox, Channel channel, @Nullable BlockedTime block) {
        if (block != null
                && block.sequence() == channel.getLastSequence()
                && mailbox.affectsTimers()
                && channel.isBound()
                && !channel.isLink()
                && !channel.hasSuppliedTimes()) {
            long presentMs = state.clockMs + mailbox.clockOffsetMs;
            long gapMs = presentMs - (channel.getLastStampMs() + channel.getOffsetMs()) + Mailbox.MAX_TOLERANCE_MS;
            ClockAligner.applyBlock(
                    state,
                    mailbox,
                    channel,
                    BlockReport.of(
                            Math.min(block.blockedMs(), gapMs),
                            block.endMs(),
                            channel.getOffsetMs(),
                            presentMs,
                            presentMs + mailbox.getLongestKnownTimeoutMs()));
        }
    }

    /** The caller of a close has waited for as long as its request was delayed, and no query may follow. */
    private static @Nullable BlockedTime addOwnDelay(
            ShardState state, Mailbox mailbox, Channel channel, Operation.CloseChannel close) {
        BlockedTime block = close.block();
        long delayMs = close.stampMs() == 0 || !channel.isBound() || !channel.isInput()
                ? 0
                : state.clockMs
                        + mailbox.clockOffsetMs
                        - (close.stampMs() + channel.getOffsetMs())
                        - MAX_ORDINARY_DELAY_MS;
        return delayMs <= 0
                ? block
                : new BlockedTime(
                        channel.getLastSequence(),
                        delayMs + (block == null ? 0 : block.blockedMs()),
                        state.clockMs + mailbox.clockOffsetMs - channel.getOffsetMs());
    }

    public static void recordClientClose(ShardState state, Command.RecordClientClose command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        Channel channel = mailbox == null ? null : mailbox.channels.findById(command.channelId());
        if (mailbox != null
                && channel != null
                && channel.client != null
                && channel.client.key() == command.clientKey()
                && channel.getLastSequence() == command.sequence()
                && !channel.hasSuppliedTimes()) {
            mailbox.setClientClosed(channel, true);
            state.finishUpdate(mailbox);
        }
    }

    public static void endHandOver(ShardState state, Command.EndHandOver command) {
        Mailbox mailbox = state.findForUpdate(command.mailboxId());
        if (mailbox != null) {
            mailbox.removeHandOvers(command.handOver()::equals);
            state.finishUpdate(mailbox);
        }
    }

    private static @Nullable Failure selectClientChannel(Mailbox mailbox, int channelId, String owner) {
        return mailbox.selectChannel(channelId)
                        && !mailbox.isSelectedChannelLink()
                        && mailbox.mayUseSelectedChannel(Ownership.isOperator(owner) ? "" : owner)
                ? null
                : new Failure(
                        ErrorCode.SENDER_EXPIRED,
                        "mailbox '" + mailbox.name + "' no longer has the channel of this sender");
    }

    /** If no input has to be asked, the due timers are in the inbox when the promise returns, so that a wait covers them. */
    private static void addPromisedTick(ShardState state, Mailbox mailbox) {
        long timeMs = state.clockMs + mailbox.clockOffsetMs;
        for (Channel channel : mailbox.channels.listInputCandidates()) {
            if (channel.isInput()) {
                timeMs = channel.hasSuppliedTimes()
                        ? Math.min(timeMs, channel.getLastStampMs() + channel.getOffsetMs())
                        : 0;
            }
        }
        if (timeMs > mailbox.lastEventTimeMs
                && mailbox.affectsTimers()
                && mailbox.getHandOvers().isEmpty()) {
            TimerApplier.applyTick(state, new Command.Tick(mailbox.id, timeMs, TimeFlags.NO_MARK, 0));
        }
    }

    public static void registerClient(ShardState state, Command.RegisterClient command) {
        ClientId client = state.interner.internClient(command.registration().client());
        for (ChannelKey key : command.registration().channels()) {
            Mailbox mailbox = state.findForUpdate(key.mailboxId());
            Channel channel = mailbox == null ? null : mailbox.channels.findById(key.channelId());
            if (mailbox != null
                    && channel != null
                    && (command.device().isEmpty() || command.device().equals(channel.sender.owner()))) {
                mailbox.setChannelClient(channel, client);
            }
        }
    }

    private static @Nullable Failure checkReopening(SenderIdentity current, SenderIdentity sender) {
        Failure refusal = Ownership.checkInstance(current, sender);
        return refusal == null && current.fencesInstance(sender)
                ? new Failure(ErrorCode.SENDER_FENCED, "sender '" + sender.name() + "' has been opened again")
                : refusal;
    }

    public static OperationResult closeChannel(ShardState state, Mailbox mailbox, Operation.CloseChannel close) {
        Channel channel = mailbox.channels.findById(close.channelId());
        if (channel == null) {
            return OperationResult.COMPLETED;
        }
        SenderIdentity sender = channel.sender.identity();
        if (sender.kind() == SenderIdentity.Kind.NAMED) {
            if (close.owner().equals(sender.owner())) {
                applyBlock(state, mailbox, channel, addOwnDelay(state, mailbox, channel, close));
                closeNamedChannel(state, mailbox, channel);
            }
            return OperationResult.COMPLETED;
        }
        if (!Ownership.isOperator(close.owner()) && !close.owner().equals(sender.owner())) {
            return Ownership.createRefusal("sender", sender.name(), sender.owner(), close.owner());
        }
        applyBlock(state, mailbox, channel, addOwnDelay(state, mailbox, channel, close));
        // Format 1 has no owner, and drops the traffic of a sender without a site at once.
        boolean keepsTraffic = !sender.site().isEmpty() || !close.owner().isEmpty();
        if (sender.kind() == SenderIdentity.Kind.UNNAMED && keepsTraffic) {
            mailbox.closeChannel(channel);
        } else {
            mailbox.removeChannel(channel.id);
        }
        return OperationResult.COMPLETED;
    }

    private static void closeNamedChannel(ShardState state, Mailbox mailbox, Channel channel) {
        SenderIdentity sender = channel.sender.identity();
        // A successor that has sent nothing leaves no other trace. An older channel is an earlier instance's.
        mailbox.removeHandOvers(
                handOver -> handOver.successor().equals(sender.name()) && channel.id > handOver.lastChannelId());
        if (channel.hasSuppliedTimes()) {
            // A buffered device closes its sender after each upload.
            return;
        }
        if (sender.owner().equals(Principal.OPERATOR_NAME)) {
            mailbox.expireChannel(channel, true);
        } else if (state.getFormatVersion() >= 5) {
            // A device keeps its sender names.
            mailbox.setClientClosed(channel, true);
        }
    }
}
