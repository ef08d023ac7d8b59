package io.postrider.core.shard.subscription;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.subscription.apply.SubscriptionApplier;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.codec.ByteWriter;
import io.postrider.protocol.model.Glob;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DeviceAccess;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.Principal;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One live reader of an exclusive subscription, as the leader sees it. It answers the reader's polls with the pages of its leases. */
final class LeaseReader {
    static final Comparator<LeaseReader> LOAD_ORDER =
            Comparator.comparingInt(LeaseReader::getCursorCount).thenComparingLong(reader -> reader.lastGrantNumber);

    private static final int MIN_RESPONSE_BYTES = 1024;
    private static final int MAX_RESPONSE_BYTES = 256 << 10;
    private static final int MAX_OFFER_COUNT = 1024;
    private static final int MAX_SKIPPED_COUNT = 1024;
    private static final long NO_RECEIPT = -1;
    private static final int READER_BYTES = 1024;
    private static final int ITEM_BYTES = 64;

    final String name;
    final long id;
    final Principal principal;
    final long byteCount;
    int silentCheckCount;
    long lastGrantNumber;
    boolean hasAcknowledged;

    private final Leadership leadership;
    private final LeaseServer server;
    private final ReaderTracker reads;
    private final @Nullable ReaderAdmission admission;
    private final Set<String> mailboxNames;
    private final List<Glob> globs;
    private final Set<LeasedCursor> cursors = new LinkedHashSet<>();
    private final LinkedHashSet<LeasedCursor> queue = new LinkedHashSet<>();
    private final LongLinkedOpenHashSet unopenedIds = new LongLinkedOpenHashSet();
    private final DeferredTask advancement;
    private Set<String> skippedNames = Set.of();
    private long receipt;
    private int maxResponseBytes;
    private long lastRenewalMs;
    private @Nullable Poll poll;
    private @Nullable Poll probe;

    /** Whether a lease has ended here since the last fetch, while the reader may have buffered its messages. */
    private boolean hasLostPages;

    /** As in {@link PageStream}, a response with messages needs proof that this node has led since the request. */
    private final class Poll {
        final Consumer<Response> responder;
        final long earlierEntryCount = leadership.entries.getProposedEntryCount();
        final Cancellable holdTimer;
        boolean isConfirmationRequested;
        boolean isConfirmed;

        Poll(Consumer<Response> responder, Runnable onHoldEnded) {
            holdTimer = leadership.schedule(DataRequest.PollLeases.HOLD_MS, onHoldEnded);
            this.responder = responder;
        }

        boolean checkLeadership() {
            isConfirmed |= leadership.entries.getAppliedEntryCount() > earlierEntryCount;
            if (!isConfirmed && !isConfirmationRequested) {
                isConfirmationRequested = true;
                leadership.log.confirmLeadership(() -> {
                    isConfirmed = true;
                    advancement.request();
                });
            }
            return isConfirmed;
        }
    }

    LeaseReader(
            Leadership leadership,
            LeaseServer server,
            ReaderTracker reads,
            DataRequest.PollLeases request,
            Principal principal) {
        this.leadership = leadership;
        this.server = server;
        this.reads = reads;
        this.principal = principal;
        name = request.subscription();
        id = request.readerId();
        mailboxNames = new HashSet<>(request.patterns());
        globs = request.patterns().stream()
                .filter(Selector::isGlob)
                .map(Glob::new)
                .toList();
        byteCount = READER_BYTES
                + 2L * name.length()
                + request.patterns().stream()
                        .mapToLong(pattern -> ITEM_BYTES + 2L * pattern.length())
                        .sum();
        advancement = new DeferredTask(leadership, 0, this::answerRequests);
        admission = request.needsAdmission() ? new ReaderAdmission(leadership, name, this::onAdmissionDecided) : null;
    }

    /** Returns whether the reader has missed a response or skips other mailboxes, so that its cursors and offers must be queued again. */
    boolean onPoll(DataRequest.PollLeases request, Consumer<Response> responder) {
        silentCheckCount = 0;
        if (leadership.getMonotonicMs() - lastRenewalMs >= DataRequest.PollLeases.HOLD_MS / 2) {
            lastRenewalMs = leadership.getMonotonicMs();
            cursors.forEach(cursor -> reads.recordRead(cursor.mailbox, name));
        }
        Set<String> previousSkippedNames = skippedNames;
        skippedNames = request.skippedNames().stream().limit(MAX_SKIPPED_COUNT).collect(Collectors.toSet());
        boolean hasNewSelection = !skippedNames.equals(previousSkippedNames);
        if (request.kind() == DataRequest.PollLeases.Kind.RENEW) {
            responder.accept(createResponse(hasLostPages ? NO_RECEIPT : receipt, List.of(), List.of()));
            return hasNewSelection;
        }
        if (request.kind() == DataRequest.PollLeases.Kind.PROBE) {
            answerProbe(NO_RECEIPT);
            probe = new Poll(responder, () -> answerProbe(NO_RECEIPT));
            advancement.request();
            return hasNewSelection;
        }
        hasLostPages = false;
        endPoll();
        poll = new Poll(responder, this::endPoll);
        maxResponseBytes = Math.clamp(request.maxBytes(), MIN_RESPONSE_BYTES, MAX_RESPONSE_BYTES);
        advancement.request();
        if (request.receipt() == receipt) {
            return hasNewSelection;
        }
        receipt = request.receipt();
        cursors.forEach(cursor -> cursor.nextOffset = 0);
        return true;
    }

    boolean mayRead(Mailbox mailbox, Subscription subscription) {
        return selectsMailbox(mailbox) && mayUse(subscription);
    }

    /** Like {@link #mayRead}, for a new lease. */
    boolean mayTakeLease(Mailbox mailbox, Subscription subscription) {
        return mayRead(mailbox, subscription) && (admission == null || admission.mayBeAdmitted(mailbox));
    }

    /** Returns false until the controllers have answered. */
    boolean requestAdmission(Mailbox mailbox) {
        return admission == null || admission.requestAdmission(mailbox);
    }

    void removeMailbox(Mailbox mailbox) {
        if (admission != null) {
            admission.removeMailbox(mailbox);
        }
    }

    private void onAdmissionDecided(Mailbox mailbox) {
        offerIfUnopened(mailbox);
        server.updateMailbox(mailbox);
        advancement.request();
    }

    /** The reader opens the subscription itself, so that controllers and limits apply, and it learns of a refusal. */
    void offerIfUnopened(Mailbox mailbox) {
        if (selectsMailbox(mailbox) && isUnopened(mailbox)) {
            unopenedIds.add(mailbox.id);
            advancement.request();
        }
    }

    int getCursorCount() {
        return cursors.size();
    }

    void addCursor(LeasedCursor cursor) {
        cursors.add(cursor);
    }

    void removeCursor(LeasedCursor cursor) {
        hasLostPages |= cursor.hasSentUnacknowledged();
        cursors.remove(cursor);
        queue.remove(cursor);
    }

    void queueCursor(LeasedCursor cursor) {
        if (cursor.findUnsentMessage() < cursor.mailbox.inbox.getNextOffset() && queue.add(cursor)) {
            advancement.request();
        }
    }

    void close() {
        endPoll();
        answerProbe(NO_RECEIPT);
        List.copyOf(cursors).forEach(cursor -> cursor.setReader(null));
    }

    private boolean selectsMailbox(Mailbox mailbox) {
        return (mailboxNames.contains(mailbox.name) || globs.stream().anyMatch(glob -> glob.matchesName(mailbox.name)))
                && !skippedNames.contains(mailbox.name)
                && DeviceAccess.checkSubscribe(principal, mailbox.name) == null;
    }

    private boolean mayUse(Subscription subscription) {
        return subscription.lease() != null
                && SubscriptionApplier.checkReader(subscription, principal.getName()) == null;
    }

    private boolean isUnopened(Mailbox mailbox) {
        Subscription subscription = mailbox.findSubscription(name);
        return subscription == null || !mayUse(subscription) || (admission != null && admission.isRefused(mailbox));
    }

    private void answerRequests() {
        sendPages();
        if (probe != null && probe.checkLeadership() && queue.isEmpty() && !awaitsLease()) {
            answerProbe(receipt);
        }
    }

    private void answerProbe(long currentReceipt) {
        Poll answered = probe;
        if (answered != null) {
            probe = null;
            answered.holdTimer.cancel();
            answered.responder.accept(createResponse(currentReceipt, List.of(), List.of()));
        }
    }

    private void sendPages() {
        if (poll == null || (queue.isEmpty() && unopenedIds.isEmpty()) || !poll.checkLeadership()) {
            return;
        }
        List<DataResponse.LeasedPage> pages = takePages();
        List<DirectoryRequest.NamedLocation> unopened = new ArrayList<>();
        while (!unopenedIds.isEmpty() && unopened.size() < MAX_OFFER_COUNT) {
            Mailbox mailbox = leadership.state.findMailbox(unopenedIds.removeFirstLong());
            if (mailbox != null && isUnopened(mailbox)) {
                unopened.add(locateMailbox(mailbox));
            }
        }
        if (!pages.isEmpty() || !unopened.isEmpty()) {
            receipt = leadership.context.loop().getRandom().nextLong(1, Long.MAX_VALUE);
            answerPoll(pages, unopened);
        }
    }

    private boolean awaitsLease() {
        return cursors.stream().anyMatch(cursor -> cursor.isGranting)
                || (admission != null && admission.hasPendingChecks());
    }

    /** A mailbox with further messages goes to the end of the queue. Without heap, the next poll tries again. */
    private List<DataResponse.LeasedPage> takePages() {
        List<DataResponse.LeasedPage> pages = new ArrayList<>();
        int remainingBytes = leadership.growth.budget.limitPageBytes(Math.min(
                maxResponseBytes, leadership.context.settings().subscriptions().maxCreditBytes()));
        for (int count = queue.size(); count > 0 && remainingBytes > 0; count--) {
            LeasedCursor cursor = queue.removeFirst();
            if (cursor.isGranting) {
                continue;
            }
            Mailbox mailbox = cursor.mailbox;
            long endOffset = mailbox.inbox.getNextOffset();
            ByteWriter records = new ByteWriter();
            cursor.nextOffset = PageRecords.writeRecords(
                    leadership, mailbox, cursor.findUnsentMessage(), endOffset, remainingBytes, records);
            if (cursor.nextOffset < endOffset) {
                queue.add(cursor);
            }
            if (records.getSize() > 0) {
                cursor.exposedOffset = Math.max(cursor.exposedOffset, cursor.nextOffset);
                reads.recordRead(mailbox, name);
                remainingBytes -= records.getSize() + ITEM_BYTES;
                pages.add(new DataResponse.LeasedPage(locateMailbox(mailbox), cursor.leaseId, records.toSlice()));
            }
        }
        return pages;
    }

    private DirectoryRequest.NamedLocation locateMailbox(Mailbox mailbox) {
        return new DirectoryRequest.NamedLocation(mailbox.name, leadership.state.getLocation(mailbox));
    }

    void endPoll() {
        answerPoll(List.of(), List.of());
    }

    private void answerPoll(List<DataResponse.LeasedPage> pages, List<DirectoryRequest.NamedLocation> unopened) {
        Poll answered = poll;
        if (answered != null) {
            poll = null;
            answered.holdTimer.cancel();
            answered.responder.accept(createResponse(receipt, pages, unopened));
        }
    }

    private DataResponse.Leased createResponse(
            long responseReceipt, List<DataResponse.LeasedPage> pages, List<DirectoryRequest.NamedLocation> unopened) {
        var response = new DataResponse.Leased(
                responseReceipt, pages, unopened, hasAcknowledged, server.maxDestinationShardId);
        hasAcknowledged = false;
        return response;
    }
}
