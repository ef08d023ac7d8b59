package io.postrider.core.directory;

import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DirectoryRequest.NamedLocation;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.ClusterAccess;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * For one term of a directory leader, lists the mailboxes whose creation a forced recovery has lost.
 *
 * <p>A request may be older than its mailbox's deletion, so the shard is asked again. If it still serves the mailbox, it reports
 * a deletion after the request has arrived. That either withdraws the candidate or follows the restoration in the log.
 */
final class NameRestorer {
    private static final DataResponse SERVED =
            new DataResponse.MailboxPresence(DataResponse.Presence.SERVED, false, false);

    private final ClusterAccess cluster;
    private final NameTable names;
    private final BiConsumer<DirectoryCommand, Runnable> proposer;

    /** By the request's entries, so that a retransmission shares the queries. */
    private final Map<List<NamedLocation>, Restoration> restorations = new LinkedHashMap<>();

    private static final class Restoration {
        final Map<Long, NamedLocation> candidatesById = new LinkedHashMap<>();
        final Map<Long, Cancellable> queriesById = new LinkedHashMap<>();
        final List<Consumer<Response>> responders = new ArrayList<>();

        /** The failure of a query makes the shard repeat its request. */
        Response response = Response.DONE;

        void recordPresence(long mailboxId, Response presence) {
            queriesById.remove(mailboxId);
            if (!presence.equals(SERVED)) {
                candidatesById.remove(mailboxId);
            }
            if (presence instanceof Failure) {
                response = presence;
            }
        }
    }

    NameRestorer(ClusterAccess cluster, NameTable names, BiConsumer<DirectoryCommand, Runnable> proposer) {
        this.cluster = cluster;
        this.names = names;
        this.proposer = proposer;
    }

    void restoreNames(List<NamedLocation> entries, Consumer<Response> responder) {
        Restoration restoration = restorations.computeIfAbsent(entries, _ -> new Restoration());
        restoration.responders.add(responder);
        if (restoration.responders.size() > 1) {
            return;
        }
        for (NamedLocation entry : entries) {
            long mailboxId = entry.location().mailboxId();
            if (names.getLocation(entry.name()) == null
                    && restoration.candidatesById.putIfAbsent(mailboxId, entry) == null) {
                restoration.queriesById.put(
                        mailboxId,
                        cluster.callShard(
                                entry.location().shardId(), new DataRequest.QueryMailbox(mailboxId), response -> {
                                    restoration.recordPresence(mailboxId, response);
                                    finishIfAnswered(entries, restoration);
                                }));
            }
        }
        finishIfAnswered(entries, restoration);
    }

    /** Call it when the removal of {@code deleted} is proposed. */
    void withdrawCandidates(List<NamedLocation> deleted) {
        for (Restoration restoration : restorations.values()) {
            deleted.forEach(
                    entry -> restoration.candidatesById.remove(entry.location().mailboxId()));
        }
    }

    void stop() {
        restorations
                .values()
                .forEach(restoration -> restoration.queriesById.values().forEach(Cancellable::cancel));
    }

    private void finishIfAnswered(List<NamedLocation> entries, Restoration restoration) {
        if (!restoration.queriesById.isEmpty()) {
            return;
        }
        restorations.remove(entries);
        Runnable onRestored = () -> restoration.responders.forEach(responder -> responder.accept(restoration.response));
        if (restoration.candidatesById.isEmpty()) {
            onRestored.run();
        } else {
            proposer.accept(
                    new DirectoryCommand.AddNames(List.copyOf(restoration.candidatesById.values())), onRestored);
        }
    }
}
