package io.postrider.protocol.client;

import io.postrider.protocol.cluster.Topology;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.SiteTraffic;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.routing.Placement;
import io.postrider.protocol.routing.Router;
import io.postrider.protocol.routing.TargetResolver;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The calls that put mailboxes on targets: create, move and the planning of moves. */
final class PlacementCalls {
    private final Router router;
    private final SessionPool sessions;

    PlacementCalls(Router router, SessionPool sessions) {
        this.router = router;
        this.sessions = sessions;
    }

    /** Where a name is listed twice, the first entry counts, as it would in two calls. */
    void createMailboxes(Call<Void> call, List<MailboxSpec> specs) {
        Map<String, MailboxSpec> specsByName = HashMap.newHashMap(specs.size());
        Map<Target, Integer> countsByTarget = new LinkedHashMap<>();
        // One request carries one set of code, so mailboxes with equal code are made adjacent.
        Map<InitialCode, List<SelectedMailbox>> mailboxesByCode = new LinkedHashMap<>();
        for (MailboxSpec spec : specs) {
            if (specsByName.putIfAbsent(spec.name(), spec) == null) {
                countsByTarget.merge(spec.target(), 1, Integer::sum);
                mailboxesByCode
                        .computeIfAbsent(new InitialCode(spec.groups(), spec.controller()), _ -> new ArrayList<>())
                        .add(new SelectedMailbox(spec.name(), null, false));
            }
        }
        Limits limits = router.getTopology().getSnapshot().getLimits();
        mailboxesByCode.keySet().forEach(code -> Arguments.checkCode(code.groups(), code.controller(), limits));
        List<SelectedMailbox> mailboxes =
                mailboxesByCode.values().stream().flatMap(List::stream).toList();
        resolveTargets(
                call,
                countsByTarget,
                1,
                resolved -> new BulkRun<OperationResult>(router, sessions, call, mailboxes, _ -> call.complete(null))
                        .startItems(item -> createMailbox(
                                item, Objects.requireNonNull(specsByName.get(item.getName())), resolved)));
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
        Map<Target, Integer> countsByTarget = new LinkedHashMap<>();
        mailboxes.forEach(mailbox -> countsByTarget.merge(targetByName.apply(mailbox.name()), 1, Integer::sum));
        BulkRun<OperationResult.Located> run = new BulkRun<>(router, sessions, call, mailboxes, call::complete);
        resolveTargets(
                call,
                countsByTarget,
                TargetResolver.MIN_MOVE_PROBE_COUNT,
                resolved -> run.startItems(item -> {
                    Target target = targetByName.apply(item.getName());
                    Placement placement = resolved.placements().get(target);
                    if (placement == null) {
                        item.fail(resolved.getFailure(target));
                    } else {
                        item.executeOperation(
                                placement.assignMove(), result -> item.succeed((OperationResult.Located) result));
                    }
                }));
    }

    /** Returns the moves to each mailbox's busiest site that has an active node, by descending gain in local traffic. */
    List<MailboxMove> planMoves(Collection<MailboxInfo> mailboxes, int maxMoves) {
        Set<String> activeSites = new HashSet<>();
        for (Topology.NodeEntry node : router.getTopology().getSnapshot().getNodes()) {
            if (node.state() == Topology.NodeState.ACTIVE) {
                activeSites.add(node.info().site());
            }
        }
        List<Map.Entry<MailboxMove, Long>> gains = new ArrayList<>();
        for (MailboxInfo mailbox : mailboxes) {
            MailboxDescription description = mailbox.description();
            SiteTraffic busiest = new SiteTraffic("", 0);
            long localCount = 0;
            for (SiteTraffic traffic : description.traffic()) {
                if (traffic.site().equals(description.node().site())) {
                    localCount = traffic.messageCount();
                } else if (activeSites.contains(traffic.site()) && traffic.messageCount() > busiest.messageCount()) {
                    busiest = traffic;
                }
            }
            if (busiest.messageCount() > localCount) {
                MailboxMove move = new MailboxMove(description.name(), Target.ofSite(busiest.site()));
                gains.add(Map.entry(move, busiest.messageCount() - localCount));
            }
        }
        gains.sort(Map.Entry.comparingByValue(Comparator.reverseOrder()));
        return gains.stream().limit(maxMoves).map(Map.Entry::getKey).toList();
    }

    private void createMailbox(BulkRun<OperationResult>.Item item, MailboxSpec spec, ResolvedTargets resolved) {
        Consumer<@Nullable Failure> callback = failure -> {
            if (failure == null) {
                item.succeed(OperationResult.COMPLETED);
            } else {
                item.fail(failure);
            }
        };
        Placement placement = resolved.placements().get(spec.target());
        item.setStep(
                placement == null
                        ? router.getLocator()
                                .failUnlessExists(spec.name(), resolved.getFailure(spec.target()), callback)
                        : router.getLocator().createMailbox(spec, placement.assignShard(), callback));
    }

    private void resolveTargets(
            Call<?> call, Map<Target, Integer> countsByTarget, int minProbeCount, Consumer<ResolvedTargets> callback) {
        ResolvedTargets resolved = new ResolvedTargets(new HashMap<>(), new HashMap<>());
        Runnable checkDone = () -> {
            call.recordProgress();
            if (resolved.placements().size() + resolved.failures().size() == countsByTarget.size()) {
                callback.accept(resolved);
            }
        };
        List<Cancellable> resolutions = new ArrayList<>();
        countsByTarget.forEach((target, count) -> {
            Consumer<Placement> onResolved = placement -> {
                resolved.placements().put(target, placement);
                checkDone.run();
            };
            Consumer<Failure> onFailed = failure -> {
                resolved.failures().put(target, failure);
                checkDone.run();
            };
            resolutions.add(
                    router.getTargets().resolveTarget(target, Math.max(count, minProbeCount), onResolved, onFailed));
        });
        call.setStep(() -> resolutions.forEach(Cancellable::cancel));
        checkDone.run();
    }

    private record InitialCode(
            List<GroupSpec> groups, @Nullable String controller) {}

    private record ResolvedTargets(Map<Target, Placement> placements, Map<Target, Failure> failures) {
        Failure getFailure(Target target) {
            return Objects.requireNonNull(failures.get(target));
        }
    }
}
