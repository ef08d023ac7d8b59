package io.postrider.core.shard.subscription;

import io.postrider.core.context.SubscriptionSettings;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.inbox.state.Inbox;
import io.postrider.core.shard.lifecycle.apply.Failures;
import io.postrider.core.shard.recovery.apply.RestartGuard;
import io.postrider.core.shard.subscription.apply.SubscriptionApplier;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.cluster.StageLatency.Stage;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DataResponse.Page;
import io.postrider.protocol.rpc.DeviceAccess;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.Principal;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers one {@code Fetch} with pages, until its credit or duration is used up or no message arrives for its hold.
 *
 * <p>The first response must not come from a deposed leader, whose cursor and access rules may be stale. An entry that was proposed
 * after the request and has applied rules that out, so a reader that waits for new messages costs no heartbeats.
 */
final class PageStream {
    private static final int SPACE_CHECK_INTERVAL_MS = 10;

    private final Leadership leadership;
    private final ReaderTracker readers;
    private final DataRequest.Fetch request;
    private final Principal principal;
    private final Consumer<Response> responder;
    private final Consumer<PageStream> onEnded;
    private final DeferredTask spaceCheck;
    private final long earlierEntryCount;
    private final long endMs;
    private long holdEndMs;
    private long nextOffset;
    private int creditBytes;
    private Cancellable holdTimer = Cancellable.NONE;
    private boolean isConfirmationRequested;
    private boolean isConfirmed;
    private boolean hasFoundMessage;
    private boolean hasEnded;

    PageStream(
            Leadership leadership,
            ReaderTracker readers,
            DataRequest.Fetch request,
            Principal principal,
            Consumer<Response> responder,
            Consumer<PageStream> onEnded) {
        this.leadership = leadership;
        this.readers = readers;
        this.request = request;
        this.principal = principal;
        this.responder = responder;
        this.onEnded = onEnded;
        SubscriptionSettings settings = leadership.context.settings().subscriptions();
        long nowMs = leadership.getMonotonicMs();
        spaceCheck = new DeferredTask(leadership, SPACE_CHECK_INTERVAL_MS, this::advance);
        earlierEntryCount = leadership.entries.getProposedEntryCount();
        endMs = nowMs + Math.clamp(request.durationMs(), 0, settings.maxDurationMs());
        holdEndMs = nowMs + Math.clamp(request.holdMs(), 0, DataRequest.Fetch.LONG_HOLD_MS);
        nextOffset = request.fromOffset();
        creditBytes = Math.clamp(request.creditBytes(), 1, settings.maxCreditBytes());
    }

    void start() {
        checkHold();
    }

    /** Sends the response that the applied state calls for, if any. */
    void advance() {
        if (hasEnded) {
            return;
        }
        Mailbox mailbox = leadership.state.findMailbox(request.mailboxId());
        if (mailbox == null) {
            boolean isArriving = leadership.state.reservations.containsKey(request.mailboxId());
            if ((!isArriving || hasHoldEnded()) && checkLeadership()) {
                endStream(new DataResponse.NotHere(leadership.state.findHint(request.mailboxId())));
            }
            return;
        }
        Subscription subscription = mailbox.findSubscription(request.subscription());
        Failure refusal = checkAccess(mailbox, subscription);
        if (subscription != null && refusal == null) {
            serveSubscription(mailbox, subscription);
        } else if (refusal != null && checkLeadership()) {
            endStream(refusal);
        }
    }

    private @Nullable Failure checkAccess(Mailbox mailbox, @Nullable Subscription subscription) {
        Failure refusal = DeviceAccess.checkSubscribe(principal, mailbox.name);
        if (refusal != null) {
            return refusal;
        }
        if (subscription == null) {
            return Failures.describeMissingSubscription(mailbox, request.subscription());
        }
        if (subscription.lease() != null) {
            return SubscriptionApplier.describeExclusivity(mailbox, subscription);
        }
        refusal = SubscriptionApplier.checkReader(subscription, DeviceAccess.resolveOwner(request.owner(), principal));
        return refusal != null ? refusal : RestartGuard.checkOffset(mailbox, subscription, nextOffset);
    }

    private void serveSubscription(Mailbox mailbox, Subscription subscription) {
        readers.recordRead(mailbox, subscription.name());
        Inbox inbox = mailbox.inbox;
        long offset =
                inbox.findMessage(Math.max(mailbox.readerOffsets.toInboxOffset(nextOffset), subscription.cursor()));
        // The messages from before a restart need no commit, which a full disk could not store.
        long endOffset = subscription.isUnverified() ? subscription.offsetLimit() - 1 : inbox.getNextOffset();
        boolean hasMessage = offset < inbox.getNextOffset();
        if (!(hasMessage || hasHoldEnded()) || !checkLeadership()) {
            return;
        }
        if (hasMessage && !hasFoundMessage) {
            // A message that cannot be sent yet gets a whole hold, so that a reader without one does not ask
            // continuously.
            hasFoundMessage = true;
            restartHold();
        }
        if (offset < endOffset) {
            sendMessages(mailbox, offset, endOffset);
        } else if (hasMessage) {
            // The next leader must accept the offsets that this one delivers.
            leadership.propose(new Command.VerifyReader(mailbox.id, subscription.name()));
        }
        if (!hasEnded && hasHoldEnded()) {
            endStream(new Page(
                    nextOffset,
                    hasMessage ? nextOffset : mailbox.readerOffsets.toReaderOffset(Math.min(offset, endOffset)),
                    Slice.EMPTY,
                    hasMessage ? Page.Status.LAST : Page.Status.EMPTY));
        }
    }

    private void sendMessages(Mailbox mailbox, long firstOffset, long endOffset) {
        Inbox inbox = mailbox.inbox;
        int maxBytes = leadership.growth.budget.limitPageBytes(creditBytes);
        ByteWriter records = new ByteWriter();
        long offset = PageRecords.writeRecords(leadership, mailbox, firstOffset, endOffset, maxBytes, records);
        if (records.getSize() == 0) {
            spaceCheck.request();
            return;
        }
        long waitMs = leadership.context.loop().getWallClockMs()
                - inbox.readEvent(firstOffset).acceptedAtMs();
        leadership.counters.stages.addSample(Stage.SUBSCRIPTION, TimeUnit.MILLISECONDS.toNanos(waitMs));
        creditBytes -= records.getSize();
        // A page that was cut short, as for lack of memory, is the last, so that the reader's requests pace the others.
        boolean isLast = creditBytes <= 0
                || leadership.getMonotonicMs() >= endMs
                || offset < inbox.getNextOffset()
                || maxBytes < creditBytes;
        Page page = new Page(
                nextOffset,
                mailbox.readerOffsets.toReaderOffset(Math.min(offset, endOffset)),
                records.toSlice(),
                isLast ? Page.Status.LAST : Page.Status.PARTIAL);
        if (isLast) {
            endStream(page);
            return;
        }
        responder.accept(page);
        nextOffset = page.nextOffset();
        restartHold();
    }

    private void restartHold() {
        holdEndMs = leadership.getMonotonicMs() + DataRequest.Fetch.HOLD_MS;
        scheduleHoldCheck();
    }

    /** Returns false, and advances the stream again later, unless this node is known to have led since the request. */
    private boolean checkLeadership() {
        isConfirmed |= leadership.entries.getAppliedEntryCount() > earlierEntryCount;
        if (!isConfirmed && !isConfirmationRequested) {
            isConfirmationRequested = true;
            leadership.log.confirmLeadership(() -> leadership.execute(() -> {
                isConfirmed = true;
                advance();
            }));
        }
        return isConfirmed;
    }

    private boolean hasHoldEnded() {
        return leadership.getMonotonicMs() >= holdEndMs;
    }

    private void checkHold() {
        // The clock is read first, so a hold that ends during this call gets another check.
        boolean hadHoldEnded = hasHoldEnded();
        advance();
        if (!hasEnded && !hadHoldEnded) {
            scheduleHoldCheck();
        }
    }

    private void scheduleHoldCheck() {
        holdTimer.cancel();
        holdTimer = leadership.schedule(Math.max(1, holdEndMs - leadership.getMonotonicMs()), this::checkHold);
    }

    private void endStream(Response response) {
        hasEnded = true;
        holdTimer.cancel();
        onEnded.accept(this);
        responder.accept(response);
    }
}
