package io.postrider.simulator.check;

import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.ReleasedMessages;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A failed run leaves nothing of the detach that it cancels, cancels no other, and drops no migration. No attach overtakes a detach. */
final class LifecycleChecker extends Checker {
    private final Set<GroupHistory> groupsWithDetachEffect = new HashSet<>();
    /** Listeners are called before each command, so the result of one is checked at the next. */
    private final List<Runnable> pendingChecks = new ArrayList<>();

    LifecycleChecker(SimulatedCluster cluster, History history) {
        super(Property.OPERATIONS, cluster, history);
    }

    @Override
    public void onCommandCommitted(int shardId, long term, Command command) {
        pendingChecks.forEach(Runnable::run);
        pendingChecks.clear();
        if (command instanceof Command.FailRun failure) {
            MailboxHistory mailbox = history.mailboxes.get(failure.run().mailboxId());
            GroupHistory group =
                    mailbox == null ? null : mailbox.groups.get(failure.run().groupId());
            if (group != null) {
                int replacementCount = group.state.getReplacements().size();
                pendingChecks.add(() -> checkFailure(group, replacementCount));
            }
        } else if (command instanceof Command.ApplyOperation(DataRequest.OperationGroup operations)
                && operations.operation() instanceof Operation.DetachGroup detach
                && !detach.awaitResult()
                && !detach.force()) {
            operations.items().forEach(item -> recordDetachEffect(item, detach.group()));
        } else if (command instanceof Command.ApplyOperation(DataRequest.OperationGroup operations)
                && operations.operation() instanceof Operation.AttachGroups attach) {
            operations.items().forEach(item -> checkAttach(item, attach.groups()));
        }
    }

    private void checkAttach(DataRequest.Item item, List<GroupSpec> specs) {
        MailboxHistory mailbox = history.mailboxes.get(item.mailboxId());
        if (mailbox == null || mailbox.state.requests.find(item.requestId()) != null) {
            return;
        }
        for (GroupSpec spec : specs) {
            Group existing = mailbox.state.findGroup(spec.name());
            if (existing != null && !existing.detachRequests.isEmpty()) {
                pendingChecks.add(() -> {
                    OperationResult result = mailbox.state.requests.findResult(item.requestId());
                    require(
                            result == null || result instanceof Failure,
                            () -> "an attach of " + spec.name() + " to " + mailbox + " completed before its detach");
                });
            }
        }
    }

    private void recordDetachEffect(DataRequest.Item item, String groupName) {
        MailboxHistory mailbox = history.mailboxes.get(item.mailboxId());
        if (mailbox != null && mailbox.state.requests.find(item.requestId()) == null) {
            pendingChecks.add(() -> {
                if (mailbox.state.requests.findResult(item.requestId()) instanceof OperationResult.Completed) {
                    groupsWithDetachEffect.add(mailbox.getGroup(groupName));
                }
            });
        }
    }

    private void checkFailure(GroupHistory group, int previousReplacementCount) {
        Group state = group.state;
        if (group.removed) {
            return;
        }
        boolean isDetachRequested = !state.detachRequests.isEmpty() || groupsWithDetachEffect.contains(group);
        // A request waits for the timers of a replay that is still running.
        boolean isDeferred = !state.detachRequests.isEmpty()
                && !groupsWithDetachEffect.contains(group)
                && state.isReplaying()
                && state.getLatestDefinition().code().hasHandler(Handler.TIMER)
                && state.error == null;
        require(
                state.mailbox.deleting || isDeferred || state.isDetaching() == isDetachRequested,
                () -> group + (isDetachRequested ? " has lost a detach" : " keeps a detach that has failed"));
        require(
                state.isDetaching() || state.isShadow() || state.mailbox.released.equals(ReleasedMessages.NONE),
                () -> group + " is active, but its mailbox keeps " + state.mailbox.released + " for a first group");
        require(
                state.briefcase == null || state.getReplacements().size() == previousReplacementCount,
                () -> group + " dropped a failed migration");
    }
}
