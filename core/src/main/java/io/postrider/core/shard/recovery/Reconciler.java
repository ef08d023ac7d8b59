package io.postrider.core.shard.recovery;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.move.state.Departure;
import io.postrider.core.shard.recovery.state.SuspendedCopy;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.Command;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryRequest.NamedLocation;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the shard's mailboxes with the directory after a forced recovery, one batch at a time.
 *
 * <p>Each command names the epoch that was compared. Without data loss, a mailbox has left that epoch before the directory
 * lists anything newer, so a concurrent move or deletion makes the command void.
 */
public final class Reconciler {
    private static final int MAX_BATCH_SIZE = 2048;
    private static final long RETRY_DELAY_MS = 100;

    private final Leadership leadership;
    private final Round round;
    private final List<Integer> leaderlessIds;
    private final Set<Consumer<Response>> responders = new LinkedHashSet<>();
    private final ArrayDeque<List<NamedLocation>> batches = new ArrayDeque<>();
    /** For a mailbox id, a location in the directory whose shard has answered that it lacks the mailbox. */
    private final Map<Long, MailboxLocation> vacantLocations = new HashMap<>();
    /** The entries of the current batch that must be compared again. */
    private final List<NamedLocation> unresolvedEntries = new ArrayList<>();

    private final List<Long> unnamedMailboxIds = new ArrayList<>();
    private int pendingEntryCount;

    public enum Round {
        RECLAIM_NAMES,
        ANNOUNCE_LOCATIONS,
        RESOLVE_CONFLICTS,
        /** Takes only the decisions that do not depend on the announcements of all other shards. */
        COMPARE_COPIES
    }

    public Reconciler(Leadership leadership, Round round, List<Integer> leaderlessIds) {
        this.leaderlessIds = leaderlessIds;
        this.leadership = leadership;
        this.round = round;
    }

    /** A request that arrives during a run, such as a retransmission, shares that run. */
    public void reconcileMailboxes(Consumer<Response> responder) {
        boolean isIdle = responders.isEmpty();
        responders.add(responder);
        if (isIdle) {
            leadership.log.confirmLeadership(() -> {
                createBatches();
                skipInstalledIds(round == Round.RECLAIM_NAMES ? ShardIds.CATALOG + 1 : ShardIds.FIRST_DATA_SHARD);
            });
        }
    }

    /** A directory whose clock is behind that of its lost history would assign ids that this shard does not install. */
    private void skipInstalledIds(int directoryShardId) {
        if (directoryShardId == ShardIds.FIRST_DATA_SHARD) {
            sendNextBatch();
            return;
        }
        if (leaderlessIds.contains(directoryShardId)) {
            skipInstalledIds(directoryShardId + 1);
            return;
        }
        leadership.callShard(
                directoryShardId,
                new DirectoryRequest.SkipMailboxIds(leadership.state.lastInstalledIds[directoryShardId]),
                response -> {
                    if (response instanceof Failure) {
                        leadership.schedule(RETRY_DELAY_MS, () -> skipInstalledIds(directoryShardId));
                    } else {
                        skipInstalledIds(directoryShardId + 1);
                    }
                });
    }

    /** Includes departures, because their destination may have made its announcement before the arrival. */
    private void createBatches() {
        addBatches(Stream.concat(
                leadership.state.getMailboxes().stream(),
                leadership.state.departures.values().stream().map(Departure::mailbox)));
        for (boolean hasNewMessages : new boolean[] {false, true}) {
            addBatches(leadership.state.recovery.suspendedCopies.values().stream()
                    .filter(copy -> copy.hasNewMessages() == hasNewMessages)
                    .map(SuspendedCopy::mailbox));
        }
    }

    private void addBatches(Stream<Mailbox> mailboxes) {
        Map<Integer, List<NamedLocation>> openBatches = new TreeMap<>();
        mailboxes.forEach(mailbox -> {
            int shardId = ShardIds.getDirectoryShard(mailbox.name);
            List<NamedLocation> batch = openBatches.get(shardId);
            if (batch == null || batch.size() == MAX_BATCH_SIZE) {
                batch = new ArrayList<>();
                openBatches.put(shardId, batch);
                batches.add(batch);
            }
            batch.add(new NamedLocation(mailbox.name, leadership.state.getLocation(mailbox)));
        });
    }

    private void sendNextBatch() {
        vacantLocations.clear();
        if (batches.isEmpty()) {
            List<Consumer<Response>> answered = List.copyOf(responders);
            responders.clear();
            Consumer<Response> respond = response -> answered.forEach(responder -> responder.accept(response));
            if (round == Round.RESOLVE_CONFLICTS) {
                leadership.propose(new Command.RecordUnnamed(List.copyOf(unnamedMailboxIds)), 0, respond);
                unnamedMailboxIds.clear();
            } else {
                respond.accept(Response.DONE);
            }
        } else {
            sendBatch(batches.remove());
        }
    }

    private void sendBatch(List<NamedLocation> entries) {
        int shardId = ShardIds.getDirectoryShard(entries.getFirst().name());
        if (leaderlessIds.contains(shardId)) {
            pendingEntryCount = entries.size();
            entries.forEach(entry -> postponeDecision(entry.location()));
            return;
        }
        DirectoryRequest request = round == Round.RECLAIM_NAMES
                ? new DirectoryRequest.RestoreNames(entries, entries.stream().allMatch(this::hasNewMessages))
                : new DirectoryRequest.ReconcileLocations(entries);
        leadership.callShard(shardId, request, response -> {
            if (response instanceof Failure) {
                leadership.schedule(RETRY_DELAY_MS, () -> sendBatch(entries));
            } else if (round != Round.ANNOUNCE_LOCATIONS
                    && response instanceof DirectoryResponse.ReconciledLocations locations) {
                pendingEntryCount = entries.size();
                for (int index = 0; index < entries.size(); index++) {
                    resolveEntry(
                            entries.get(index),
                            locations.results().get(index).location(),
                            locations.mayLackName(index),
                            locations.wasDeleted(index));
                }
            } else {
                sendNextBatch();
            }
        });
    }

    private boolean hasNewMessages(NamedLocation entry) {
        SuspendedCopy copy =
                leadership.state.recovery.suspendedCopies.get(entry.location().mailboxId());
        return copy != null && copy.hasNewMessages();
    }

    private void resolveEntry(
            NamedLocation entry, @Nullable MailboxLocation listed, boolean mayLackName, boolean wasDeleted) {
        MailboxLocation copy = entry.location();
        Mailbox mailbox = leadership.state.findCopy(copy.mailboxId());
        if (mailbox == null || mailbox.epoch != copy.epoch()) {
            finishEntry(null);
        } else if (copy.equals(listed) && (round == Round.RESOLVE_CONFLICTS || !mayLackName)) {
            resumeCopy(copy);
        } else if (listed != null
                && listed.mailboxId() == copy.mailboxId()
                && listed.shardId() != copy.shardId()
                && !listed.equals(vacantLocations.get(copy.mailboxId()))) {
            queryListedShard(entry, listed, mailbox);
        } else if (round == Round.COMPARE_COPIES) {
            finishEntry(null);
        } else if (listed != null && listed.mailboxId() == copy.mailboxId()) {
            restoreCopy(entry, listed.epoch() + 1);
        } else if (leadership.log.hasAcceptedDataLoss() && !mayLackName) {
            // A deletion that this shard lost looks like a creation that the directory lost.
            discardCopy(copy, !wasDeleted && mayHaveServedAsStaleCopy(mailbox));
        } else {
            unnamedMailboxIds.add(copy.mailboxId());
            resumeCopy(copy);
        }
    }

    /** The deletion of another copy must not discard the messages that this one has accepted between two recoveries. */
    private static boolean mayHaveServedAsStaleCopy(Mailbox mailbox) {
        return mailbox.outbox != null
                && mailbox.outbox.hasEarlierRecovery()
                && mailbox.messageEndOffset
                        > mailbox.readerOffsets.recoveryOffsets().getFirst();
    }

    /** A vacant location counts only if the directory still lists it afterwards, since the mailbox may have moved on. */
    private void queryListedShard(NamedLocation entry, MailboxLocation listed, Mailbox mailbox) {
        if (leaderlessIds.contains(listed.shardId())) {
            postponeDecision(entry.location());
            return;
        }
        Request query = new DataRequest.QueryMailbox(listed.mailboxId(), mailbox.getMessageEndReaderOffset());
        leadership.callShard(listed.shardId(), query, response -> {
            boolean hasNewMessages = response instanceof DataResponse.MailboxPresence answer && answer.lacksMessage();
            DataResponse.Presence presence = response instanceof DataResponse.MailboxPresence answer
                    ? answer.presence()
                    : DataResponse.Presence.TRANSIENT;
            switch (presence) {
                case SERVED -> discardCopy(entry.location(), hasNewMessages);
                case TRANSIENT -> {
                    // A move or a deletion may itself be waiting for this shard to resume, or for one without a leader.
                    if (!leadership.state.recovery.isSuspended && leaderlessIds.isEmpty()) {
                        finishEntry(entry);
                    } else if (response instanceof DataResponse.MailboxPresence answer
                            && answer.hasLeft()
                            && !mayHaveServedAsStaleCopy(mailbox)
                            && round == Round.RESOLVE_CONFLICTS
                            && leadership.state.recovery.isSuspended) {
                        discardCopy(entry.location(), hasNewMessages);
                    } else {
                        postponeDecision(entry.location());
                    }
                }
                case ABSENT -> {
                    vacantLocations.put(listed.mailboxId(), listed);
                    finishEntry(entry);
                }
            }
        });
    }

    /** Keeps a copy that may be stale from serving when its shard resumes. */
    private void postponeDecision(MailboxLocation copy) {
        if (round == Round.RESOLVE_CONFLICTS && leadership.state.recovery.isSuspended) {
            leadership.propose(new Command.SuspendCopy(copy.mailboxId(), copy.epoch()), 0, _ -> finishEntry(null));
        } else {
            finishEntry(null);
        }
    }

    private void resumeCopy(MailboxLocation copy) {
        if (leadership.state.recovery.suspendedCopies.containsKey(copy.mailboxId())) {
            leadership.propose(new Command.ResumeCopy(copy.mailboxId(), copy.epoch()), 0, _ -> finishEntry(null));
        } else {
            finishEntry(null);
        }
    }

    private void discardCopy(MailboxLocation copy, boolean hasNewMessages) {
        leadership.propose(
                new Command.DiscardCopy(copy.mailboxId(), copy.epoch(), hasNewMessages), 0, _ -> finishEntry(null));
    }

    /** The next comparison announces the new epoch. If another copy was announced first, it discards this one. */
    private void restoreCopy(NamedLocation entry, long newEpoch) {
        MailboxLocation copy = entry.location();
        leadership.propose(new Command.RaiseEpoch(copy.mailboxId(), copy.epoch(), newEpoch), 0, _ -> {
            Mailbox mailbox = leadership.state.findCopy(copy.mailboxId());
            finishEntry(
                    mailbox == null ? null : new NamedLocation(entry.name(), leadership.state.getLocation(mailbox)));
        });
    }

    private void finishEntry(@Nullable NamedLocation unresolvedEntry) {
        if (unresolvedEntry != null) {
            unresolvedEntries.add(unresolvedEntry);
        }
        if (--pendingEntryCount > 0) {
            return;
        }
        List<NamedLocation> entries = List.copyOf(unresolvedEntries);
        unresolvedEntries.clear();
        if (entries.isEmpty()) {
            leadership.execute(this::sendNextBatch);
        } else {
            leadership.schedule(RETRY_DELAY_MS, () -> sendBatch(entries));
        }
    }
}
