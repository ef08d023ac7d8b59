package io.postrider.protocol.calls;

import io.postrider.protocol.client.MailboxInfo;
import io.postrider.protocol.client.MailboxMove;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.MoveGain;
import io.postrider.protocol.model.RebalancingPolicy;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.routing.CreationDispatcher;
import io.postrider.routing.CreationShape;
import io.postrider.routing.access.Router;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The calls that put mailboxes on targets: create, move and the planning of moves. */
final class PlacementCalls {
    private static final int MAX_MOVE_RETRIES = 3;
    /** Covers the handover to another machine of the site, which begins when the preferred one has been silent for 5 s. */
    private static final int MAX_SUBSTITUTE_POLL_COUNT = 12;

    private static final int LEADERSHIP_POLL_INTERVAL_MS = 1000;
    private static final int MAX_LEADERSHIP_POLL_COUNT = 45;
    private static final int PING_TIMEOUT_MS = 1000;
    private static final int MAX_INTERLEAVED_TARGETS = 16;
    private static final Codec<MailboxSpec> SPEC_CODEC = Codec.of(MailboxSpec.class);

    private final Router router;
    private final SessionPool sessions;

    PlacementCalls(Router router, SessionPool sessions) {
        this.router = router;
        this.sessions = sessions;
    }

    /** A name may be listed twice with the same groups and controller, as it may be created twice. */
    void createMailboxes(Call<Void> call, List<MailboxSpec> specs) {
        Map<String, MailboxSpec> specsByName = HashMap.newHashMap(specs.size());
        SharedResolutions resolutions = new SharedResolutions(router.getTargets(), false);
        // One request carries one set of code, so mailboxes with equal code are made adjacent.
        Map<CreationShape, List<SelectedMailbox>> mailboxesByCode = new LinkedHashMap<>();
        for (MailboxSpec spec : specs) {
            MailboxSpec previous = specsByName.putIfAbsent(spec.name(), spec);
            if (previous != null && !Arrays.equals(encodeCode(previous), encodeCode(spec))) {
                throw new PostriderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "mailbox '" + spec.name()
                                + "' is listed twice with different groups, controllers or retention");
            }
            if (previous == null) {
                resolutions.countItem(spec.target());
                mailboxesByCode
                        .computeIfAbsent(CreationShape.of(spec), _ -> new ArrayList<>())
                        .add(new SelectedMailbox(spec.name(), null, false));
            }
        }
        Limits limits = router.getTopology().getSnapshot().getLimits();
        for (MailboxSpec spec : specs) {
            Arguments.checkCode(spec.groups(), spec.controller(), limits);
            Arguments.throwIfFailed(Refusals.checkRetention(spec.retention()));
        }
        List<SelectedMailbox> mailboxes = mailboxesByCode.values().stream()
                .flatMap(sameCode -> orderByTarget(sameCode, specsByName).stream())
                .toList();
        BulkRun<OperationResult> run = new BulkRun<>(router, sessions, call, mailboxes, _ -> call.complete(null));
        run.setSharedStep(resolutions);
        run.startItems(
                item -> createMailbox(item, Objects.requireNonNull(specsByName.get(item.getName())), resolutions));
    }

    /** With many targets, each request should name few of them, because the directory calls every shard that it names. */
    private static List<SelectedMailbox> orderByTarget(
            List<SelectedMailbox> mailboxes, Map<String, MailboxSpec> specsByName) {
        Map<Target, List<SelectedMailbox>> mailboxesByTarget = new LinkedHashMap<>();
        for (SelectedMailbox mailbox : mailboxes) {
            mailboxesByTarget
                    .computeIfAbsent(
                            Objects.requireNonNull(specsByName.get(mailbox.name()))
                                    .target(),
                            _ -> new ArrayList<>())
                    .add(mailbox);
        }
        return mailboxesByTarget.size() <= MAX_INTERLEAVED_TARGETS
                ? mailboxes
                : mailboxesByTarget.values().stream().flatMap(List::stream).toList();
    }

    void moveMailboxes(Call<Map<String, OperationResult.Located>> call, List<MailboxMove> moves) {
        Map<String, Target> targetsByName = new HashMap<>();
        List<SelectedMailbox> mailboxes = new ArrayList<>();
        for (MailboxMove move : moves) {
            Target previous = targetsByName.put(move.name(), move.target());
            if (previous == null) {
                mailboxes.add(
                        new SelectedMailbox(move.name(), null, call.getOptions().allowEmpty()));
            } else if (!previous.equals(move.target())) {
                throw new PostriderException(
                        ErrorCode.INVALID_ARGUMENT, "mailbox '" + move.name() + "' is listed with two targets");
            }
        }
        moveMailboxes(call, mailboxes, name -> Objects.requireNonNull(targetsByName.get(name)));
    }

    void moveMailboxes(
            Call<Map<String, OperationResult.Located>> call,
            List<SelectedMailbox> mailboxes,
            Function<String, Target> targetByName) {
        SharedResolutions resolutions = new SharedResolutions(router.getTargets(), true);
        mailboxes.forEach(mailbox -> resolutions.countItem(targetByName.apply(mailbox.name())));
        BulkRun<OperationResult.Located> run = new BulkRun<>(router, sessions, call, mailboxes, call::complete);
        run.setSharedStep(resolutions);
        run.startItems(item -> {
            Target target = targetByName.apply(item.getName());
            resolutions.prefetchResolution(target);
            item.prefetchTicket(new ItemMove(item, target, resolutions)::startAttempt);
        });
    }

    /** Returns the moves to each mailbox's busiest live site, by descending gain in local traffic. */
    static List<MailboxMove> planMoves(
            Collection<MailboxInfo> mailboxes, Set<String> liveSites, int maxMoves, double minGain) {
        return mailboxes.stream()
                .map(MailboxInfo::description)
                .map(mailbox -> MoveGain.findBest(
                        mailbox.name(), mailbox.traffic(), mailbox.node().site(), liveSites, minGain))
                .filter(Objects::nonNull)
                .sorted(MoveGain.LARGEST_FIRST)
                .limit(maxMoves)
                .map(gain -> new MailboxMove(gain.mailbox(), Target.ofSite(gain.site())))
                .toList();
    }

    void readRebalancing(Call<?> call, Consumer<ClusterResponse.Rebalancing> callback) {
        call.setStep(router.callUntilAvailable(ShardIds.CATALOG, new ClusterRequest.GetRebalancing(), response -> {
            if (response instanceof ClusterResponse.Rebalancing rebalancing) {
                callback.accept(rebalancing);
            } else {
                call.finish((Failure) response);
            }
        }));
    }

    void setRebalancing(Call<Void> call, @Nullable RebalancingPolicy policy) {
        call.setStep(router.callUntilAvailable(ShardIds.CATALOG, new ClusterRequest.AllocateVersion(), allocation -> {
            if (!(allocation instanceof ClusterResponse.AllocatedVersion(long ticket))) {
                call.finish((Failure) allocation);
                return;
            }
            call.setAbortHandler(failure -> new PostriderException(failure, true));
            call.setStep(router.callUntilAvailable(
                    ShardIds.CATALOG,
                    new ClusterRequest.PutRebalancing(policy, ticket),
                    response -> call.finish(response instanceof Failure failure ? failure : null)));
        }));
    }

    private void createMailbox(BulkRun<OperationResult>.Item item, MailboxSpec spec, SharedResolutions resolutions) {
        Consumer<@Nullable Failure> callback = failure -> {
            if (failure == null) {
                item.succeed(OperationResult.COMPLETED);
            } else {
                item.fail(failure);
            }
        };
        CreationDispatcher creations = router.getCreations();
        resolutions.resolveTarget(
                item,
                spec.target(),
                0,
                placement -> item.setStep(
                        creations.createMailbox(spec, placement.assignShard(), RequestId.NONE, 0, callback)),
                failure -> item.setStep(creations.failUnlessExists(spec, failure, RequestId.NONE, callback)));
    }

    private static byte[] encodeCode(MailboxSpec spec) {
        return SPEC_CODEC
                .encode(new MailboxSpec(
                        "",
                        Target.ANY.withSurvivesSite(spec.target().survivesSite()),
                        spec.groups(),
                        spec.controller(),
                        spec.retention()))
                .copyBytes();
    }

    /** Moves one mailbox at most once. It chooses another shard only if the move was aborted. */
    private final class ItemMove {
        private final BulkRun<OperationResult.Located>.Item item;
        private Target target;
        private final SharedResolutions resolutions;
        private int retryCount;
        private int pollCount;

        ItemMove(BulkRun<OperationResult.Located>.Item item, Target target, SharedResolutions resolutions) {
            this.item = item;
            this.target = target;
            this.resolutions = resolutions;
        }

        void startAttempt() {
            resolutions.resolveTarget(
                    item,
                    target,
                    retryCount,
                    placement -> item.attemptOperation(placement.assignMove(), this::onResult),
                    item::fail);
        }

        private void onResult(OperationResult result) {
            if (result instanceof OperationResult.Located located) {
                if (target.matchesNode(located.node())) {
                    item.succeed(located);
                    return;
                }
                item.markChanged();
                awaitLeadershipReturn(
                        located.location().shardId(),
                        new Failure(
                                ErrorCode.MOVE_ABORTED,
                                "mailbox '" + item.getName() + "' is on "
                                        + located.node().getName()
                                        + ", outside the target, because its destination failed over"));
            } else if (Refusals.NEEDS_CROSS_SITE_SHARD.equals(result) && !target.survivesSite()) {
                target = target.withSurvivesSite(true);
                startAttempt();
            } else {
                retryOrFail(this::startAttempt, (Failure) result, MAX_MOVE_RETRIES);
            }
        }

        /** A preferred leader that is alive gets its shard back, though after a false failover only seconds later. */
        private void awaitLeadershipReturn(int shardId, Failure failure) {
            NodeInfo preferred = router.getTopology().getSnapshot().findPreferredLeader(shardId);
            if (preferred == null || !target.matchesNode(preferred) || ++pollCount > MAX_LEADERSHIP_POLL_COUNT) {
                retryOrFail(this::locateAfterResolution, failure, MAX_MOVE_RETRIES);
                return;
            }
            item.setStep(router.callNode(preferred, shardId, new ClusterRequest.Ping(), PING_TIMEOUT_MS, response -> {
                if (response instanceof Failure) {
                    retryOrFail(this::locateAfterResolution, failure, MAX_SUBSTITUTE_POLL_COUNT);
                } else {
                    schedulePoll(this::locateMailbox);
                }
            }));
        }

        private void locateMailbox() {
            item.attemptOperation(new Operation.Locate(), this::onResult);
        }

        /** The resolution waits until a node of the target leads again, and fails if none is alive. */
        private void locateAfterResolution() {
            schedulePoll(() -> resolutions.resolveTarget(item, target, retryCount, _ -> locateMailbox(), item::fail));
        }

        private void schedulePoll(Runnable poll) {
            item.setStep(router.getLoop().schedule(LEADERSHIP_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, poll));
        }

        private void retryOrFail(Runnable retry, Failure failure, int maxRetryCount) {
            if (failure.code() == ErrorCode.MOVE_ABORTED && retryCount++ < maxRetryCount) {
                retry.run();
            } else {
                item.fail(failure);
            }
        }
    }
}
