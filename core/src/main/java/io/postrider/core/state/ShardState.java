package io.postrider.core.state;

import io.postrider.core.code.CodeTable;
import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.HeapAccount;
import io.postrider.core.mailbox.Interner;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.core.shard.history.state.ShardHistory;
import io.postrider.core.shard.inbox.state.MessageStore;
import io.postrider.core.shard.lifecycle.state.DeletionNotice;
import io.postrider.core.shard.move.state.Departure;
import io.postrider.core.shard.move.state.Reservation;
import io.postrider.core.shard.outbox.state.ChannelClosure;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.shard.recovery.state.RecoveryState;
import io.postrider.core.shard.recovery.state.SuspendedCopy;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.LimitsRevision;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated state of a data shard. Its collections are ordered, so that equal replicas write equal snapshots. */
public final class ShardState {
    private static final int MAX_HINTS = 1 << 14;

    public final int shardId;
    public final MessageStore store;
    public final HeapAccount heap;
    public final Interner interner = new Interner();
    public final CodeTable codes = new CodeTable();
    public final Map<Long, Reservation> reservations = new LinkedHashMap<>();
    public final NavigableMap<Departure.Key, Departure> departures =
            new TreeMap<>(Comparator.comparingLong(Departure.Key::mailboxId).thenComparingLong(Departure.Key::moveId));
    /** Deleted mailboxes that the directory may still list. */
    public final Map<Long, DirectoryRequest.NamedLocation> deletions = new LinkedHashMap<>();

    public final Map<Long, DeletionNotice> deletionNotices = new LinkedHashMap<>();
    public final Set<ChannelClosure> closures = new LinkedHashSet<>();
    public final RecoveryState recovery = new RecoveryState();
    public final ShardHistory history;
    private final LifecycleRules lifecycle;
    public ShardListener listener = ShardListener.NONE;

    public final long[] lastInstalledIds = new long[ShardIds.FIRST_DATA_SHARD];
    public Limits limits = Limits.DEFAULT;
    public long limitsVersion;

    public @Nullable NodeInfo owner;

    public long lastReservationId;

    /** The latest forced recovery that the mailboxes have accounted for. */
    public int recoveryCount;
    /** The wall clock of the last entry. */
    public long timeMs;

    /** The monotonic clock of the last entry. Each leader continues it. */
    public long clockMs;

    /** Whether the entry that is being applied has format 1. */
    public boolean isFormat1Entry;

    public int formatVersion;

    int snapshotNumber;

    @Nullable
    SnapshotWriter openSnapshot;

    private final MailboxTable mailboxes = new MailboxTable();
    /** Exists from the first {@link #findNames}, which most shards never get. */
    private @Nullable Map<String, Mailbox> mailboxesByName;

    // A cache of recent departures. It affects only how quickly a sender finds a mailbox.
    private final Long2ObjectLinkedOpenHashMap<MailboxLocation> hints = new Long2ObjectLinkedOpenHashMap<>();

    public ShardState(int shardId, MessageStore store, Function<ShardState, LifecycleRules> lifecycleFactory) {
        this.shardId = shardId;
        this.store = store;
        history = new ShardHistory(shardId, () -> clockMs, this::getMailboxes);
        heap = new HeapAccount(store.getHeapBudget());
        lifecycle = lifecycleFactory.apply(this);
    }

    /**
     * Returns the format version of the entry that is being applied. Replicas replay from different snapshots, so an entry
     * of an earlier format must keep its effect.
     */
    public int getFormatVersion() {
        return formatVersion;
    }

    /** Returns the mailboxes that this shard owns and serves. */
    public Collection<Mailbox> getMailboxes() {
        return mailboxes.values();
    }

    public @Nullable Mailbox findMailbox(long mailboxId) {
        return mailboxes.get(mailboxId);
    }

    /** Returns the locations of those {@code names} that this shard serves. */
    public List<DirectoryRequest.NamedLocation> findNames(List<String> names) {
        if (mailboxesByName == null) {
            mailboxesByName = new HashMap<>();
            getMailboxes().forEach(this::indexName);
        }
        return names.stream()
                .map(mailboxesByName::get)
                .filter(Objects::nonNull)
                .map(mailbox -> new DirectoryRequest.NamedLocation(mailbox.name, getLocation(mailbox)))
                .toList();
    }

    /** After a forced recovery, the directory may list another mailbox under the name of one that keeps running. */
    private void indexName(Mailbox mailbox) {
        if (mailboxesByName != null && !recovery.unnamedMailboxIds.contains(mailbox.id)) {
            mailboxesByName.put(mailbox.name, mailbox);
        }
    }

    @ApplierOnly
    public void setUnnamedMailboxes(List<Long> mailboxIds) {
        recovery.unnamedMailboxIds.clear();
        recovery.unnamedMailboxIds.addAll(mailboxIds);
        mailboxesByName = null;
    }

    /** Returns the mailbox of this shard to which {@code effect} sends, if {@code source} has a channel to it. */
    public @Nullable Mailbox findDestination(Mailbox source, Effect effect) {
        Route route = source.outbox != null && effect instanceof Effect.Send send
                ? source.outbox.findRoute(send.mailbox())
                : null;
        return route == null ? null : findMailbox(route.destinationId);
    }

    /** Returns whether any sender can have learned of this shard. */
    public boolean hasHostedMailbox() {
        return lastReservationId > 0 || Arrays.stream(lastInstalledIds).anyMatch(id -> id > 0);
    }

    public @Nullable MailboxLocation findHint(long mailboxId) {
        return hints.get(mailboxId);
    }

    /** Brings the charge of everything but the served mailboxes up to date. */
    public void measureUnservedState() {
        heap.setReservedBytes(reservations.values().stream()
                .mapToLong(Reservation::measureUnusedBytes)
                .sum());
        heap.measureUnservedState(
                Stream.of(
                                departures.values().stream().map(Departure::mailbox),
                                reservations.values().stream().map(Reservation::mailbox),
                                recovery.suspendedCopies.values().stream().map(SuspendedCopy::mailbox))
                        .flatMap(Function.identity()),
                codes.measureCodes(),
                hints.size() + deletions.size() + deletionNotices.size() + closures.size() + history.getEntryCount());
    }

    /** Returns the mailbox if this shard serves it or has a suspended copy of it. */
    public @Nullable Mailbox findCopy(long mailboxId) {
        SuspendedCopy copy = recovery.suspendedCopies.get(mailboxId);
        return copy == null ? findMailbox(mailboxId) : copy.mailbox();
    }

    public DataResponse.Presence getPresence(long mailboxId) {
        if (findCopy(mailboxId) != null) {
            return DataResponse.Presence.SERVED;
        }
        return reservations.containsKey(mailboxId) || hasLeft(mailboxId, Long.MIN_VALUE)
                ? DataResponse.Presence.TRANSIENT
                : DataResponse.Presence.ABSENT;
    }

    /** Returns whether the mailbox is being deleted here, or has a departure from {@code minMoveId} on. */
    public boolean hasLeft(long mailboxId, long minMoveId) {
        Departure.Key departure = departures.ceilingKey(new Departure.Key(mailboxId, minMoveId));
        return deletions.containsKey(mailboxId) || (departure != null && departure.mailboxId() == mailboxId);
    }

    public MailboxLocation getLocation(Mailbox mailbox) {
        return new MailboxLocation(mailbox.id, shardId, mailbox.epoch);
    }

    /** Looks up the first {@code count} of {@code mailboxIds}, faster than one at a time, and loads their hot fields. */
    public void findMailboxes(long[] mailboxIds, int count, @Nullable Mailbox[] results) {
        mailboxes.getAll(mailboxIds, count, results);
    }

    /** Also loads what {@link #prepareUpdate} will capture. */
    @ApplierOnly
    public void findAllForUpdate(long[] mailboxIds, int count, @Nullable Mailbox[] results) {
        findMailboxes(mailboxIds, count, results);
        if (openSnapshot != null) {
            openSnapshot.prefetchUncaptured(results, count);
        }
    }

    /** Every command obtains its mailbox here, so that an open snapshot can capture the mailbox before it changes. */
    @ApplierOnly
    public @Nullable Mailbox findForUpdate(long mailboxId) {
        return prepareUpdate(mailboxes.get(mailboxId));
    }

    /** The second half of {@link #findForUpdate}, for a mailbox that has been looked up. */
    @ApplierOnly
    public @Nullable Mailbox prepareUpdate(@Nullable Mailbox mailbox) {
        if (openSnapshot != null && mailbox != null) {
            openSnapshot.captureMailbox(mailbox);
        }
        return mailbox;
    }

    public long[] copyMailboxIds() {
        return mailboxes.keySet().toLongArray();
    }

    @ApplierOnly
    public void addMailbox(Mailbox mailbox) {
        mailbox.snapshotNumber = snapshotNumber;
        mailboxes.put(mailbox.id, mailbox);
        indexName(mailbox);
        hints.remove(mailbox.id);
        history.onMailboxAdded(mailbox);
        heap.measureMailbox(mailbox);
        listener.onMailboxAdded(mailbox);
    }

    @ApplierOnly
    public void removeMailbox(Mailbox mailbox) {
        mailboxes.remove(mailbox.id);
        if (mailboxesByName != null) {
            mailboxesByName.remove(mailbox.name, mailbox);
        }
        history.onMailboxRemoved(mailbox);
        heap.removeMailbox(mailbox);
        listener.onMailboxRemoved(mailbox);
    }

    /** Call it when a copy leaves the state for good. A leader's queues may still refer to it, but the account omits it. */
    @ApplierOnly
    public void discardContent(Mailbox mailbox) {
        mailbox.inbox.clear();
        for (Group group : mailbox.groups) {
            discardContent(group);
        }
    }

    @ApplierOnly
    public void discardContent(Group group) {
        long byteCount = group.discardContent();
        if (openSnapshot != null) {
            openSnapshot.recordDiscardedBytes(byteCount);
        }
    }

    @ApplierOnly
    public void changeBriefcase(Group group, BriefcaseChange change) {
        long previousBytes = group.briefcase == null ? 0 : group.briefcase.getByteCount();
        group.changeBriefcase(change);
        if (openSnapshot != null && group.briefcase != null) {
            openSnapshot.recordDiscardedBytes(
                    previousBytes + Briefcase.measureChange(change) - group.briefcase.getByteCount());
        }
    }

    @ApplierOnly
    public void addDeparture(Departure departure) {
        departures.put(departure.getKey(), departure);
        hints.putAndMoveToLast(departure.mailbox().id, departure.getDestination());
        if (hints.size() > MAX_HINTS + departures.size()) {
            hints.removeFirst();
        }
        listener.onDeparted(departure);
    }

    /** Ends a command's changes to a mailbox: releases consumed events and completes a deletion that has become due. */
    @ApplierOnly
    public void finishUpdate(Mailbox mailbox) {
        if (lifecycle.applyDueTransitions(mailbox)) {
            deleteMailbox(mailbox);
        } else {
            mailbox.releaseConsumedEvents();
            if (formatVersion >= 3) {
                mailbox.releaseUnreadableEvents();
            }
            heap.measureIfResized(mailbox);
            listener.onMailboxChanged(mailbox);
        }
    }

    @ApplierOnly
    public void deleteMailbox(Mailbox mailbox) {
        DirectoryRequest.NamedLocation deletion =
                new DirectoryRequest.NamedLocation(mailbox.name, getLocation(mailbox));
        deletions.put(mailbox.id, deletion);
        if (mailbox.hasCheckedDeletion) {
            deletionNotices.put(mailbox.id, DeletionNotice.of(mailbox));
        }
        history.discardHistory(mailbox);
        removeMailbox(mailbox);
        discardContent(mailbox);
        mailbox.getRoutes().forEach(this::closeChannel);
        listener.onDeleted(deletion);
    }

    /** Removes a route that has no entries. */
    @ApplierOnly
    public void removeRoute(Mailbox mailbox, Route route) {
        mailbox.getOrCreateOutbox().removeRoute(route);
        listener.onRouteReset(mailbox, route);
        closeChannel(route);
    }

    private void closeChannel(Route route) {
        if (route.destinationId != 0) {
            ChannelClosure closure = new ChannelClosure(route.destination, route.destinationId, route.channelId);
            closures.add(closure);
            listener.onClosureQueued(closure);
        }
    }

    public long getLastReservationId() {
        return lastReservationId;
    }

    public long getLimitsVersion() {
        return limitsVersion;
    }

    public Limits getLimits() {
        return limits;
    }

    @ApplierOnly
    public void adoptLimits(@Nullable LimitsRevision revision) {
        if (revision != null && revision.version() > limitsVersion) {
            limits = revision.limits();
            limitsVersion = revision.version();
        }
    }
}
