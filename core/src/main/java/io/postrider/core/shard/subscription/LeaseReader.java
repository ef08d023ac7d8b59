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
import org.jspecify.annotations.Nullable;

/** One live reader of an exclusive subscription, as the leader sees it. It answers the reader's polls with the pages of its leases. */
final class LeaseReader {
    static final Comparator<LeaseReader> LOAD_ORDER =
            Comparator.comparingInt(LeaseReader::getCursorCount).thenComparingLong(reader -> reader.lastGrantNumber);

    private static final int MIN_RESPONSE_BYTES = 1024;
    private static final int MAX_RESPONSE_BYTES = 256 << 10;
    private static final int MAX_OFFER_COUNT = 1024;
    private static final int READER_BYTES = 1024;
    private static final int ITEM_BYTES = 64;

    final String name;
    final long id;
    final Principal principal;
    final long byteCount;
    int silentCheckCount;
    long lastGrantNumber;

    private final Leadership leadership;
    private final ReaderTracker reads;
    private final Set<String> mailboxNames;
    private final List<Glob> globs;
    private final Set<LeasedCursor> cursors = new LinkedHashSet<>();
    private final LinkedHashSet<LeasedCursor> queue = new LinkedHashSet<>();
    private final LongLinkedOpenHashSet unopenedIds = new LongLinkedOpenHashSet();
    private final DeferredTask advancement;
    private long receipt;
    private int maxResponseBytes;
    private long lastRenewalMs;
    private @Nullable Poll poll;

    /** As in {@link PageStream}, a response with messages needs proof that this node has led since the request. */
    private final class Poll {
        final Consumer<Response> responder;
        final long earlierEntryCount = leadership.entries.getProposedEntryCount();
        final Cancellable holdTimer = leadership.schedule(DataRequest.PollLeases.HOLD_MS, LeaseReader.this::endPoll);
        boolean isConfirmationRequested;
        boolean isConfirmed;

        Poll(Consumer<Response> responder) {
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

    LeaseReader(Leadership leadership, ReaderTracker reads, DataRequest.PollLeases request, Principal principal) {
        this.leadership = leadership;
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
        advancement = new DeferredTask(leadership, 0, this::sendPages);
    }

    /** Returns whether the reader has missed a response, so that its cursors and offers must be queued again. */
    boolean onPoll(DataRequest.PollLeases request, Consumer<Response> responder) {
        silentCheckCount = 0;
        if (leadership.getMonotonicMs() - lastRenewalMs >= DataRequest.PollLeases.HOLD_MS / 2) {
            lastRenewalMs = leadership.getMonotonicMs();
            cursors.forEach(cursor -> reads.recordRead(cursor.mailbox, name));
        }
        if (request.kind() == DataRequest.PollLeases.Kind.RENEW) {
            responder.accept(new DataResponse.Leased(request.receipt(), List.of(), List.of()));
            return false;
        }
        endPoll();
        poll = new Poll(responder);
        maxResponseBytes = Math.clamp(request.maxBytes(), MIN_RESPONSE_BYTES, MAX_RESPONSE_BYTES);
        advancement.request();
        if (request.receipt() == receipt) {
            return false;
        }
        receipt = request.receipt();
        cursors.forEach(cursor -> cursor.nextOffset = 0);
        return true;
    }

    boolean mayRead(Mailbox mailbox, Subscription subscription) {
        return selectsMailbox(mailbox) && mayUse(subscription);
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
        List.copyOf(cursors).forEach(cursor -> cursor.setReader(null));
    }

    private boolean selectsMailbox(Mailbox mailbox) {
        return (mailboxNames.contains(mailbox.name) || globs.stream().anyMatch(glob -> glob.matchesName(mailbox.name)))
                && DeviceAccess.checkSubscribe(principal, mailbox.name) == null;
    }

    private boolean mayUse(Subscription subscription) {
        return subscription.lease() != null
                && SubscriptionApplier.checkReader(subscription, principal.getName()) == null;
    }

    private boolean isUnopened(Mailbox mailbox) {
        Subscription subscription = mailbox.findSubscription(name);
        return subscription == null || !mayUse(subscription);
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

    private void endPoll() {
        answerPoll(List.of(), List.of());
    }

    private void answerPoll(List<DataResponse.LeasedPage> pages, List<DirectoryRequest.NamedLocation> unopened) {
        Poll answered = poll;
        if (answered != null) {
            poll = null;
            answered.holdTimer.cancel();
            answered.responder.accept(new DataResponse.Leased(receipt, pages, unopened));
        }
    }
}
