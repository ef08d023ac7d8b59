package io.postrider.core.directory;

import io.postrider.core.context.ShardContext;
import io.postrider.core.state.LogEntry;
import io.postrider.protocol.log.ReplicatedLog;
import io.postrider.protocol.rpc.DeviceAccess;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.GlobSubscription;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Principal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** For one term of a directory leader, authorizes and logs the changes of its {@link GlobSubscriptionTable}. */
final class GlobSubscriptionServer {
    private final ShardContext context;
    private final DirectoryState state;
    private final ReplicatedLog log;
    private final CreationAdmission admission;
    private final BiConsumer<DirectoryCommand, Runnable> proposer;
    private final ArrayDeque<PendingChange> pendingChanges = new ArrayDeque<>();

    private record PendingChange(String pattern, List<Runnable> creations) {}

    GlobSubscriptionServer(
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
    }

    void findEntries(
            DirectoryRequest.FindGlobSubscriptions request, Principal principal, Consumer<Response> responder) {
        List<GlobSubscription> subjects = request.patterns().stream()
                .map(pattern -> createSubject(pattern, request.opening(), principal))
                .toList();
        if (!request.isRemoval()
                && !subjects.isEmpty()
                && subjects.stream().noneMatch(GlobSubscription::overlapsScope)) {
            // A pattern that shares no name with the token's does not match them as text either.
            responder.accept(Objects.requireNonNull(
                    DeviceAccess.checkSubscribe(principal, subjects.getFirst().glob())));
            return;
        }
        log.confirmLeadership(() -> responder.accept(new DirectoryResponse.Coverages(subjects.stream()
                .map(subject -> state.getGlobSubscriptions().findCoverage(subject, request.isRemoval()))
                .toList())));
    }

    void changeEntry(
            DirectoryRequest.ChangeGlobSubscription request, Principal principal, Consumer<Response> responder) {
        GlobSubscription subject = createSubject(request.glob(), request.opening(), principal);
        var change = new DirectoryCommand.ChangeGlobSubscription(
                subject, request.isRemoval(), request.ticket(), LogEntry.FORMAT_VERSION);
        GlobSubscriptionTable table = state.getGlobSubscriptions();
        Response answer = request.isRemoval() ? null : checkAddition(subject);
        answer = answer != null ? answer : table.checkChange(change);
        if (answer != null) {
            responder.accept(answer);
            return;
        }
        GlobSubscriptionTable updated = table.applyChange(change, state.getNextMailboxId());
        Failure shortage = CreationAdmission.checkTableGrowth(
                context.pages().getHeapBudget(), updated.measureBytes() - table.measureBytes());
        if (shortage != null) {
            responder.accept(shortage);
            return;
        }
        // Readers that start again change nothing, and must not delay creations.
        boolean isChange = !updated.subscriptions().equals(table.subscriptions());
        if (isChange) {
            pendingChanges.add(new PendingChange(request.glob(), new ArrayList<>()));
        }
        proposer.accept(change, () -> {
            responder.accept(state.getLastSubscriptionResult());
            if (isChange) {
                pendingChanges.remove().creations().forEach(Runnable::run);
            }
        });
    }

    /** Returns whether a reservation of {@code names} would follow a change that it lacks. If so, {@code creation} runs after that. */
    boolean deferUntilChanged(Set<String> names, Runnable creation) {
        for (PendingChange change : pendingChanges.reversed()) {
            if (GlobSubscriptionTable.matchesAny(change.pattern(), names)) {
                change.creations().add(creation);
                return true;
            }
        }
        return false;
    }

    private static GlobSubscription createSubject(
            String pattern, Operation.OpenSubscription opening, Principal principal) {
        return new GlobSubscription(
                pattern, (Operation.OpenSubscription) DeviceAccess.bindOwner(opening, principal), principal.token(), 0);
    }

    /** Returns null if {@code subject} may be added. One that could never apply succeeds without an entry. */
    private @Nullable Response checkAddition(GlobSubscription subject) {
        Failure refusal = admission.checkSubscription(subject);
        if (refusal != null) {
            return refusal;
        }
        return subject.overlapsScope()
                ? state.getGlobSubscriptions().checkTokenLimit(subject)
                : new DirectoryResponse.GlobChanged(0);
    }
}
