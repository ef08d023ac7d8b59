package io.postrider.core.directory;

import io.postrider.core.context.ShardContext;
import io.postrider.core.mailbox.MailboxSizes;
import io.postrider.core.mailbox.SpecHash;
import io.postrider.protocol.log.ReplicatedLog;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Glob;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxParams;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.DirectoryResponse.NameResult;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.GlobSubscription;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For one term of a directory leader, takes creations through admission, the log and installation. Refusals are logged too,
 * so the first copy of a request in the log decides the result of all copies.
 */
final class CreationServer {
    private final ShardContext context;
    private final DirectoryState state;
    private final ReplicatedLog log;
    private final CreationAdmission admission;
    private final BiConsumer<DirectoryCommand, Runnable> proposer;
    private final CreationTickets tickets;
    private final Installer installer;
    private final ShortageProbe shortageProbe;

    /** By token, the responders of the creations that are being checked or logged, and of their copies. */
    private final Map<Long, Set<Consumer<Response>>> pendingCreations = new HashMap<>();

    /** For each reservation that is proposed and not yet applied, oldest first, the fences that wait for it. */
    private final ArrayDeque<List<Runnable>> fencesByProposal = new ArrayDeque<>();

    final GlobSubscriptionServer globSubscriptions;

    private boolean isStopped;

    CreationServer(
            long term,
            ShardContext context,
            DirectoryState state,
            ReplicatedLog log,
            CreationAdmission admission,
            BiConsumer<DirectoryCommand, Runnable> proposer) {
        this.context = context;
        this.state = state;
        this.log = log;
        this.admission = admission;
        this.proposer = proposer;
        tickets = new CreationTickets(term, state.getCreations(), context.loop());
        installer = new Installer(context, state, proposer);
        globSubscriptions = new GlobSubscriptionServer(context, state, log, admission, proposer);
        shortageProbe = new ShortageProbe(context);
    }

    void start() {
        installer.start();
    }

    void stop() {
        isStopped = true;
        installer.stop();
        shortageProbe.stop();
    }

    void onDeletionProposed(String name) {
        tickets.recordDeletion(name);
    }

    void fenceNames(List<String> names, Consumer<Response> responder) {
        List<Integer> blockedIndexes = new ArrayList<>();
        for (int index = 0; index < names.size(); index++) {
            if (!tickets.tryFenceName(names.get(index))) {
                blockedIndexes.add(index);
            }
        }
        awaitReservations(() -> responder.accept(new DirectoryResponse.Fenced(blockedIndexes)));
    }

    void fenceGlob(String glob, Consumer<Response> responder) {
        if (tickets.tryFenceGlob(glob)) {
            awaitReservations(() -> responder.accept(state.getNames().listNames(new Glob(glob), "")));
        } else {
            responder.accept(
                    new Failure(ErrorCode.UNAVAILABLE, "a creation that matches '" + glob + "' is in progress"));
        }
    }

    /** A reservation that was proposed before a fence has passed its checks, so the caller must see its names. */
    private void awaitReservations(Runnable callback) {
        if (fencesByProposal.isEmpty()) {
            log.confirmLeadership(callback);
        } else {
            fencesByProposal.getLast().add(() -> log.confirmLeadership(callback));
        }
    }

    boolean isPending(DirectoryRequest.Create request) {
        return pendingCreations.containsKey(request.token());
    }

    void createMailboxes(DirectoryRequest.Create request, Consumer<Response> responder) {
        Set<Consumer<Response>> responders = pendingCreations.get(request.token());
        if (responders != null) {
            responders.add(responder);
            return;
        }
        List<DirectoryCommand.Omission> outcome = state.findOutcome(request.token());
        Response ticket = outcome == null ? tickets.checkTicket(request) : null;
        if (ticket != null) {
            if (request.leaseMs() > 0) {
                request.mailboxes().stream()
                        .filter(mailbox ->
                                mailbox.needsTicket() && state.getNames().getLocation(mailbox.name()) == null)
                        .forEach(mailbox -> tickets.addLease(mailbox.name(), request.leaseMs()));
            }
            if (request.ticket() == null) {
                responder.accept(ticket);
            } else {
                // A successor may have applied a copy of this request.
                log.confirmLeadership(() -> responder.accept(ticket));
            }
            return;
        }
        pendingCreations.put(request.token(), new LinkedHashSet<>(List.of(responder)));
        if (outcome != null) {
            log.confirmLeadership(() -> respondToCreate(request, outcome));
        } else if (log.isDiskFull()) {
            @Nullable Failure[] failures = new Failure[request.mailboxes().size()];
            Arrays.fill(
                    failures,
                    new Failure(ErrorCode.DISK_FULL, "a disk of directory shard " + context.shardId() + " is full"));
            reserveNames(request, failures, List.of());
        } else {
            admission.checkRequest(request, failures -> {
                if (!isStopped) {
                    checkOwnerHeaps(request, failures, () -> admitSubscriptions(request, failures));
                }
            });
        }
    }

    /** Adds the shortages of the mailboxes' future owners to {@code failures}. */
    private void checkOwnerHeaps(DirectoryRequest.Create request, @Nullable Failure[] failures, Runnable onChecked) {
        Map<Integer, Long> bytesByShardId = new LinkedHashMap<>();
        long specBytes = MailboxSizes.measureSpecs(request.groups());
        for (int index = 0; index < failures.length; index++) {
            DirectoryRequest.NewMailbox mailbox = request.mailboxes().get(index);
            if (failures[index] == null) {
                long byteCount = state.getNames().getLocation(mailbox.name()) != null
                        ? 0
                        : MailboxSizes.measureNewMailbox(
                                mailbox.name(), request.groups().size());
                long previousBytes = bytesByShardId.getOrDefault(mailbox.shardId(), 0L);
                bytesByShardId.put(
                        mailbox.shardId(),
                        previousBytes + byteCount + (previousBytes == 0 && byteCount > 0 ? specBytes : 0));
            }
        }
        shortageProbe.findShortages(bytesByShardId, shortages -> {
            for (int index = 0; index < failures.length; index++) {
                if (failures[index] == null) {
                    failures[index] =
                            shortages.get(request.mailboxes().get(index).shardId());
                }
            }
            onChecked.run();
        });
    }

    /** The reservation has the subscriptions that precede it in the log. */
    private void admitSubscriptions(DirectoryRequest.Create request, @Nullable Failure[] failures) {
        Set<String> names = request.mailboxes().stream()
                .map(DirectoryRequest.NewMailbox::name)
                .collect(Collectors.toSet());
        List<GlobSubscription> subscriptions = state.getGlobSubscriptions().listMatches(names);
        admission.admitSubscriptions(request, subscriptions, failures, admitted -> {
            if (isStopped) {
                return;
            }
            if (globSubscriptions.deferUntilChanged(names, () -> admitSubscriptions(request, failures))) {
                return;
            }
            if (subscriptions.equals(state.getGlobSubscriptions().listMatches(names))) {
                reserveNames(request, failures, admitted);
            } else {
                admitSubscriptions(request, failures);
            }
        });
    }

    private void reserveNames(
            DirectoryRequest.Create request,
            @Nullable Failure[] failures,
            List<GlobSubscription.Admitted> subscriptions) {
        CreationLog.OutcomeBuilder refusals = new CreationLog.OutcomeBuilder();
        boolean hasFinalResult = false;
        for (int index = 0; index < failures.length; index++) {
            DirectoryRequest.NewMailbox mailbox = request.mailboxes().get(index);
            Failure failure = failures[index] != null ? failures[index] : installer.checkCapacity(mailbox.shardId());
            if (failure == null && tickets.precedesDeletion(request, mailbox)) {
                failure = Refusals.PRECEDES_DELETION;
            }
            tickets.removeLease(mailbox.name());
            if (failure != null) {
                refusals.addOmission(index, failure);
            }
            hasFinalResult |= failure == null
                    || !failure.code().isRetryable()
                    || mailbox.requestId().equals(RequestId.NONE);
        }
        if (!hasFinalResult) {
            // Effects are retried without a deadline, so logging these refusals would use up a full disk's reserve.
            log.confirmLeadership(() -> respondToCreate(request, refusals.buildOutcome()));
            return;
        }
        boolean isRefused = Arrays.stream(failures).allMatch(Objects::nonNull);
        List<GroupSpec> groups = isRefused ? List.of() : request.groups();
        String controller = isRefused ? null : request.controller();
        fencesByProposal.add(new ArrayList<>());
        proposer.accept(
                new DirectoryCommand.ReserveNames(
                        request.token(),
                        IntStream.range(0, failures.length)
                                .mapToObj(index -> hashParams(request, index, failures[index] == null))
                                .toList(),
                        groups,
                        controller,
                        refusals.buildOutcome(),
                        SpecHash.computeHash(groups, controller, context.getLimits()),
                        subscriptions),
                () -> {
                    respondToCreate(request, Objects.requireNonNull(state.findOutcome(request.token())));
                    fencesByProposal.remove().forEach(Runnable::run);
                });
    }

    /** Returns the mailbox at {@code index} for the log: with the hash of its own params, or without them if it is refused. */
    private DirectoryRequest.NewMailbox hashParams(DirectoryRequest.Create request, int index, boolean isAdmitted) {
        DirectoryRequest.NewMailbox mailbox = request.mailboxes().get(index);
        MailboxParams params = mailbox.params();
        if (params == null || !isAdmitted) {
            return mailbox.withParams(null);
        }
        long specHash = SpecHash.computeHash(
                params.completeGroups(request.groups()), request.controller(), context.getLimits());
        return mailbox.withParams(new MailboxParams(params.groups(), specHash));
    }

    private void respondToCreate(DirectoryRequest.Create request, List<DirectoryCommand.Omission> outcome) {
        Set<Consumer<Response>> responders = Objects.requireNonNull(pendingCreations.remove(request.token()));
        Map<Integer, DirectoryCommand.Omission> omissionsByIndex = new HashMap<>();
        outcome.forEach(omission -> omission.indexes().forEach(index -> omissionsByIndex.put(index, omission)));
        List<NameResult> results = new ArrayList<>(request.mailboxes().size());
        for (DirectoryRequest.NewMailbox mailbox : request.mailboxes()) {
            DirectoryCommand.Omission omission = omissionsByIndex.get(results.size());
            results.add(
                    omission == null || omission.failure() == null
                            ? new NameResult(state.getNames().getLocation(mailbox.name()), null, omission != null)
                            : new NameResult(null, omission.failure()));
        }
        installer.respondWhenInstalled(
                results, response -> responders.forEach(responder -> responder.accept(response)));
    }
}
