package io.postrider.core.directory;

import io.postrider.core.log.ReplicatedLog;
import io.postrider.core.policy.RecentRefusals;
import io.postrider.core.shard.ShardContext;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse.NameResult;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * For one term of a directory leader, takes creations through admission, the log and installation. A client takes a refusal
 * as final, so all copies of a request get the verdict of the first.
 */
final class CreationServer {
    private final ShardContext context;
    private final DirectoryState state;
    private final ReplicatedLog log;
    private final CreationAdmission admission;
    private final BiConsumer<DirectoryCommand, Runnable> proposer;
    private final Installer installer;
    private final ShortageProbe shortageProbe;

    /** By token, the responders of the creations that are being checked or logged, and of their copies. */
    private final Map<Long, Set<Consumer<Response>>> pendingCreations = new HashMap<>();

    private final RecentRefusals<CreationKey> refusals = new RecentRefusals<>();
    private boolean isStopped;

    private record CreationKey(long token, String name) {}

    CreationServer(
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
        installer = new Installer(context, state, proposer);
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

    boolean isPending(DirectoryRequest.Create request) {
        return pendingCreations.containsKey(request.token());
    }

    void createMailboxes(DirectoryRequest.Create request, Consumer<Response> responder) {
        Set<Consumer<Response>> responders = pendingCreations.get(request.token());
        if (responders != null) {
            responders.add(responder);
            return;
        }
        pendingCreations.put(request.token(), new LinkedHashSet<>(List.of(responder)));
        long token = computeToken(request, _ -> true);
        if (state.hasToken(token)) {
            log.confirmLeadership(() -> respondToCreate(request, _ -> null));
        } else if (log.isDiskFull()) {
            Failure failure =
                    new Failure(ErrorCode.DISK_FULL, "a disk of directory shard " + context.shardId() + " is full");
            log.confirmLeadership(() -> respondToCreate(request, _ -> failure));
        } else {
            admission.checkRequest(request, failures -> {
                if (!isStopped) {
                    checkOwnerHeaps(request, failures, () -> reserveNames(request, token, failures));
                }
            });
        }
    }

    /** Adds the shortages of the mailboxes' future owners to {@code failures}. */
    private void checkOwnerHeaps(DirectoryRequest.Create request, @Nullable Failure[] failures, Runnable onChecked) {
        Set<Integer> shardIds = new LinkedHashSet<>();
        for (int index = 0; index < failures.length; index++) {
            DirectoryRequest.NewMailbox mailbox = request.mailboxes().get(index);
            if (failures[index] == null) {
                shardIds.add(mailbox.shardId());
            }
        }
        shortageProbe.findShortages(shardIds, shortages -> {
            for (int index = 0; index < failures.length; index++) {
                if (failures[index] == null) {
                    failures[index] =
                            shortages.get(request.mailboxes().get(index).shardId());
                }
            }
            onChecked.run();
        });
    }

    /** {@code fullToken} is the token if all names are admitted. */
    private void reserveNames(DirectoryRequest.Create request, long fullToken, @Nullable Failure[] failures) {
        List<DirectoryRequest.NewMailbox> admitted = new ArrayList<>();
        for (int index = 0; index < failures.length; index++) {
            DirectoryRequest.NewMailbox mailbox = request.mailboxes().get(index);
            if (failures[index] == null) {
                failures[index] = refusals.findRefusal(new CreationKey(request.token(), mailbox.name()));
            }
            if (failures[index] == null) {
                failures[index] = installer.checkCapacity(mailbox.shardId());
            }
            if (failures[index] == null) {
                admitted.add(mailbox);
            }
        }
        Runnable respond = () -> respondToCreate(request, index -> failures[index]);
        if (admitted.isEmpty()) {
            log.confirmLeadership(respond);
        } else {
            long token = admitted.size() == failures.length
                    ? fullToken
                    : computeToken(request, index -> failures[index] == null);
            proposer.accept(
                    new DirectoryCommand.ReserveNames(token, admitted, request.groups(), request.controller()),
                    respond);
        }
    }

    /** A name that exists gets its location instead of its failure. */
    private void respondToCreate(DirectoryRequest.Create request, IntFunction<@Nullable Failure> failureByIndex) {
        Set<Consumer<Response>> responders = Objects.requireNonNull(pendingCreations.remove(request.token()));
        List<NameResult> results = new ArrayList<>(request.mailboxes().size());
        for (DirectoryRequest.NewMailbox mailbox : request.mailboxes()) {
            MailboxLocation location = state.getNames().getLocation(mailbox.name());
            Failure failure = location == null ? failureByIndex.apply(results.size()) : null;
            if (failure != null) {
                refusals.addRefusal(new CreationKey(request.token(), mailbox.name()), failure);
            }
            results.add(new NameResult(location, failure));
        }
        installer.respondWhenInstalled(
                results, response -> responders.forEach(responder -> responder.accept(response)));
    }

    /** A retry for which the controllers admit other names is not a duplicate. */
    private static long computeToken(DirectoryRequest.Create request, IntPredicate isAdmitted) {
        long token = request.token();
        for (int index = 0; index < request.mailboxes().size(); index++) {
            if (isAdmitted.test(index)) {
                token = token * 0x9e3779b97f4a7c15L + index + 1;
            }
        }
        return token;
    }
}
