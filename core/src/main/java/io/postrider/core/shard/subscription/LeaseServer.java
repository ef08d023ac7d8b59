package io.postrider.core.shard.subscription;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.subscription.state.Lease;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Principal;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Leases the mailboxes of exclusive subscriptions to their live readers. Only the leases are replicated, and time decides only when
 * one is replaced. See journal/design/exclusive-subscriptions.md.
 */
public final class LeaseServer {
    /** Silence is counted in checks, so that a pause of the leader ends no reader. */
    private static final int CHECKS_PER_TIMEOUT = 16;

    private static final long MAX_READER_BYTES = 8 << 20;
    private static final int MAX_SILENT_READER_COUNT = 1024;

    /** A JavaScript number holds each id. */
    private static final long MAX_LEASE_ID = 1L << 53;

    private final Leadership leadership;
    private final ReaderTracker reads;
    private final int timeoutMs;
    private final DeferredTask livenessCheck;
    private final Map<String, Map<Long, LeaseReader>> readersByName = new LinkedHashMap<>();

    /** For each mailbox, its exclusive subscriptions that have readers. */
    private final Long2ObjectLinkedOpenHashMap<List<LeasedCursor>> cursorsByMailboxId =
            new Long2ObjectLinkedOpenHashMap<>();

    /** Since when readers have not polled this shard. They poll every shard, so that also holds for a mailbox that arrives later. */
    private final Long2LongLinkedOpenHashMap silenceStartsMs = new Long2LongLinkedOpenHashMap();

    /** Tells readers of a new shard before their leases expire there. */
    int maxDestinationShardId;

    private long readerBytes;
    private long grantCount;

    LeaseServer(Leadership leadership, ReaderTracker reads) {
        this.leadership = leadership;
        this.reads = reads;
        timeoutMs = leadership.context.settings().subscriptions().leaseTimeoutMs();
        livenessCheck = new DeferredTask(leadership, timeoutMs / CHECKS_PER_TIMEOUT, this::checkLiveness);
    }

    public void onPoll(DataRequest.PollLeases request, Principal principal, Consumer<Response> responder) {
        LeaseReader reader = getReaders(request.subscription()).get(request.readerId());
        if (reader != null
                && (request.kind() == DataRequest.PollLeases.Kind.RELEASE || !reader.principal.equals(principal))) {
            removeReader(reader);
            reader = null;
        }
        boolean isNew = reader == null;
        if (reader == null) {
            reader = new LeaseReader(leadership, this, reads, request, principal);
            if (request.kind() == DataRequest.PollLeases.Kind.RELEASE) {
                releaseLeases(reader, responder);
                return;
            }
            Failure refusal = checkNewReader(reader);
            if (refusal != null) {
                responder.accept(refusal);
                return;
            }
            silenceStartsMs.remove(reader.id);
            readerBytes += reader.byteCount;
            readersByName
                    .computeIfAbsent(reader.name, _ -> new LinkedHashMap<>())
                    .put(reader.id, reader);
            livenessCheck.request();
        }
        if (reader.onPoll(request, responder) || isNew) {
            for (Mailbox mailbox : leadership.state.getMailboxes()) {
                reader.offerIfUnopened(mailbox);
                updateMailbox(mailbox);
            }
        }
    }

    public void addMailbox(Mailbox mailbox) {
        readersByName.values().forEach(readers -> readers.values().forEach(reader -> reader.offerIfUnopened(mailbox)));
    }

    /** Call it when {@code mailbox} has accepted messages or changed. */
    public void updateMailbox(Mailbox mailbox) {
        if (readersByName.isEmpty()) {
            return;
        }
        List<LeasedCursor> cursors = cursorsByMailboxId.get(mailbox.id);
        if (cursors != null) {
            List.copyOf(cursors).forEach(this::updateCursor);
        }
        for (Subscription subscription : mailbox.subscriptions) {
            if (subscription.lease() != null
                    && readersByName.containsKey(subscription.name())
                    && (cursors == null
                            || cursors.stream().noneMatch(cursor -> cursor.name.equals(subscription.name())))) {
                LeasedCursor cursor = new LeasedCursor(mailbox, subscription.name());
                cursorsByMailboxId
                        .computeIfAbsent(mailbox.id, _ -> new ArrayList<>(1))
                        .add(cursor);
                updateCursor(cursor);
            }
        }
    }

    public void removeMailbox(Mailbox mailbox) {
        List<LeasedCursor> cursors = cursorsByMailboxId.remove(mailbox.id);
        if (cursors != null) {
            cursors.forEach(cursor -> cursor.setReader(null));
        }
        MailboxLocation destination = leadership.state.findHint(mailbox.id);
        boolean isNewDestination = destination != null && destination.shardId() > maxDestinationShardId;
        maxDestinationShardId = Math.max(maxDestinationShardId, destination == null ? 0 : destination.shardId());
        readersByName
                .values()
                .forEach(readers -> readers.values().forEach(reader -> {
                    reader.removeMailbox(mailbox);
                    if (isNewDestination) {
                        reader.endPoll();
                    }
                }));
    }

    private Map<Long, LeaseReader> getReaders(String name) {
        return readersByName.getOrDefault(name, Map.of());
    }

    private @Nullable Failure checkNewReader(LeaseReader reader) {
        if (reader.id == 0) {
            return new Failure(ErrorCode.INVALID_ARGUMENT, "readerId is 0");
        }
        return readerBytes + reader.byteCount <= MAX_READER_BYTES
                ? null
                : new Failure(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the exclusive readers of shard " + leadership.state.shardId
                                + " and their selectors would exceed " + MAX_READER_BYTES + " bytes");
    }

    private void updateCursor(LeasedCursor cursor) {
        Mailbox mailbox = cursor.mailbox;
        Subscription subscription = mailbox.findSubscription(cursor.name);
        Lease lease = subscription == null ? null : subscription.lease();
        if (subscription == null || lease == null) {
            removeCursor(cursor);
            getReaders(cursor.name).values().forEach(reader -> reader.offerIfUnopened(mailbox));
            return;
        }
        if (cursor.isGranting) {
            return;
        }
        cursor.adoptLease(lease, subscription.cursor());
        long unreadOffset = mailbox.inbox.findMessage(subscription.cursor());
        if (unreadOffset >= mailbox.inbox.getNextOffset()) {
            cursor.setReader(null);
            return;
        }
        LeaseReader holder = getReaders(cursor.name).get(lease.holderId());
        holder = holder != null && holder.mayRead(mailbox, subscription) ? holder : null;
        cursor.setReader(holder);
        boolean isInUse = lease.holderId() != 0 && unreadOffset < cursor.exposedOffset;
        LeaseReader successor = null;
        if (!isInUse || (holder == null && hasExpired(mailbox, subscription, lease))) {
            successor = findLeastLoadedReader(mailbox, subscription);
        }
        if (holder != null && (successor == null || successor.getCursorCount() + 1 >= holder.getCursorCount())) {
            successor = subscription.isUnverified() ? holder : null;
        }
        if (successor != null) {
            grantLease(cursor, lease, successor);
        } else if (holder != null) {
            holder.queueCursor(cursor);
        }
    }

    private boolean hasExpired(Mailbox mailbox, Subscription subscription, Lease lease) {
        return reads.getUnreadMs(mailbox, subscription) >= timeoutMs
                || (!getReaders(subscription.name()).containsKey(lease.holderId())
                        && recordSilence(lease.holderId(), 0) >= timeoutMs);
    }

    /** Returns for how long the reader has been silent, which is {@code silenceMs} unless it was known to be. */
    private long recordSilence(long readerId, long silenceMs) {
        long startMs = silenceStartsMs.getOrDefault(readerId, leadership.getMonotonicMs() - silenceMs);
        silenceStartsMs.putAndMoveToLast(readerId, startMs);
        if (silenceStartsMs.size() > MAX_SILENT_READER_COUNT) {
            silenceStartsMs.removeFirstLong();
        }
        return leadership.getMonotonicMs() - startMs;
    }

    private @Nullable LeaseReader findLeastLoadedReader(Mailbox mailbox, Subscription subscription) {
        return getReaders(subscription.name()).values().stream()
                .filter(reader -> reader.mayTakeLease(mailbox, subscription))
                .min(LeaseReader.LOAD_ORDER)
                .filter(reader -> reader.requestAdmission(mailbox))
                .orElse(null);
    }

    private void grantLease(LeasedCursor cursor, Lease previous, LeaseReader reader) {
        Command.GrantLease grant = createGrant(cursor.mailbox, cursor.name, previous, reader.id);
        reader.lastGrantNumber = ++grantCount;
        cursor.startGrant(reader, grant.leaseId());
        leadership.propose(
                grant,
                0,
                _ -> leadership.execute(() -> {
                    cursor.isGranting = false;
                    if (leadership.state.findMailbox(cursor.mailbox.id) == cursor.mailbox) {
                        updateMailbox(cursor.mailbox);
                    }
                }));
    }

    private Command.GrantLease createGrant(Mailbox mailbox, String name, Lease previous, long holderId) {
        long leaseId = leadership.context.loop().getRandom().nextLong(1, MAX_LEASE_ID);
        return new Command.GrantLease(mailbox.id, name, previous.id(), leaseId, holderId);
    }

    private void releaseLeases(LeaseReader reader, Consumer<Response> responder) {
        for (Mailbox mailbox : leadership.state.getMailboxes()) {
            Subscription subscription = mailbox.findSubscription(reader.name);
            Lease lease = subscription == null ? null : subscription.lease();
            if (subscription != null
                    && lease != null
                    && lease.holderId() == reader.id
                    && reader.mayRead(mailbox, subscription)) {
                leadership.propose(createGrant(mailbox, reader.name, lease, 0));
            }
        }
        responder.accept(new DataResponse.Leased(0, List.of(), List.of(), false, 0));
    }

    private void checkLiveness() {
        readersByName.values().stream()
                .flatMap(readers -> readers.values().stream())
                .toList()
                .forEach(reader -> {
                    if (++reader.silentCheckCount > CHECKS_PER_TIMEOUT) {
                        recordSilence(reader.id, timeoutMs);
                        removeReader(reader);
                    }
                });
        listCursors().stream().filter(LeasedCursor::awaitsReader).forEach(this::updateCursor);
        if (!readersByName.isEmpty()) {
            livenessCheck.request();
        }
    }

    private List<LeasedCursor> listCursors() {
        return cursorsByMailboxId.values().stream().flatMap(List::stream).toList();
    }

    private void removeReader(LeaseReader reader) {
        reader.close();
        readerBytes -= reader.byteCount;
        Map<Long, LeaseReader> readers = Objects.requireNonNull(readersByName.get(reader.name));
        readers.remove(reader.id);
        if (readers.isEmpty()) {
            readersByName.remove(reader.name);
            listCursors().stream()
                    .filter(cursor -> cursor.name.equals(reader.name))
                    .forEach(this::removeCursor);
        }
    }

    private void removeCursor(LeasedCursor cursor) {
        cursor.setReader(null);
        List<LeasedCursor> cursors = cursorsByMailboxId.get(cursor.mailbox.id);
        cursors.remove(cursor);
        if (cursors.isEmpty()) {
            cursorsByMailboxId.remove(cursor.mailbox.id);
        }
    }
}
