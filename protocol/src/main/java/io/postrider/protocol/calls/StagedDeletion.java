package io.postrider.protocol.calls;

import io.postrider.protocol.access.Router;
import io.postrider.protocol.client.BulkException;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Deletes mailboxes without force in stages, so that each still accepts what the others send before they end. The first
 * failure ends the call, and so keeps the mailboxes to which the failed one may yet send.
 */
final class StagedDeletion {
    /** Ends the wait for a cycle that never becomes idle. Its last sends then become dead letters. */
    private static final int MAX_WAIT_ROUNDS = 256;

    private final Router router;
    private final SessionPool sessions;
    private final Call<Void> call;
    private final DeletionOrder order = new DeletionOrder();
    private final Map<String, SelectedMailbox> remaining = new LinkedHashMap<>();
    private final Map<String, Object> deleted = new LinkedHashMap<>();
    private final Set<String> pausedNames = new LinkedHashSet<>();
    private int totalCount;

    StagedDeletion(Router router, SessionPool sessions, Call<Void> call) {
        this.router = router;
        this.sessions = sessions;
        this.call = call;
    }

    void deleteMailboxes(List<SelectedMailbox> mailboxes) {
        mailboxes.forEach(mailbox -> remaining.put(mailbox.name(), mailbox));
        totalCount = mailboxes.size();
        startStage(remaining.keySet());
    }

    private void startStage(Collection<String> changedNames) {
        if (remaining.isEmpty()) {
            call.complete(null);
        } else {
            waitUntilIdle(changedNames, false, 1, this::prepareStage);
        }
    }

    /** A sender that outlasts its destination, because an onDetach may address it, must start nothing new. */
    private void prepareStage() {
        List<String> stage = order.selectStage(remaining.keySet());
        pausedNames.addAll(order.findSenders(stage));
        pausedNames.retainAll(remaining.keySet());
        waitUntilIdle(pausedNames, true, 1, () -> deleteStage(stage));
    }

    private void waitUntilIdle(Collection<String> names, boolean pausesInputs, int roundNumber, Runnable onIdle) {
        Operation operation = new Operation.PrepareDeletion(pausesInputs);
        List<SelectedMailbox> mailboxes = names.stream()
                .map(name -> new SelectedMailbox(name, getMailbox(name).location(), true))
                .toList();
        BulkRun<OperationResult.Handled> run = new BulkRun<>(router, sessions, call, mailboxes, results -> {
            Set<String> destinations = new LinkedHashSet<>();
            results.forEach((name, state) -> destinations.addAll(order.recordState(name, state)));
            destinations.retainAll(remaining.keySet());
            if (destinations.isEmpty() || roundNumber == MAX_WAIT_ROUNDS) {
                onIdle.run();
            } else {
                waitUntilIdle(destinations, false, roundNumber + 1, onIdle);
            }
        });
        run.setExceptionMapper(this::extendException);
        run.startItems(
                item -> item.executeOperation(operation, result -> item.succeed((OperationResult.Handled) result)));
    }

    private void deleteStage(List<String> names) {
        Operation operation = new Operation.Delete(false, true);
        List<SelectedMailbox> mailboxes = names.stream().map(this::getMailbox).toList();
        names.forEach(remaining::remove);
        BulkRun<OperationResult> run = new BulkRun<>(router, sessions, call, mailboxes, results -> {
            deleted.putAll(results);
            startStage(order.findReceivers(names, remaining.keySet()));
        });
        run.setExceptionMapper(exception -> {
            deleted.putAll(exception.getPartialResults());
            return extendException(exception);
        });
        run.startItems(item -> item.executeOperation(operation, item::succeed));
    }

    /** Adds the mailboxes of the earlier and later stages to the exception of one step. */
    private BulkException extendException(BulkException exception) {
        Map<String, PostriderException> failed = new LinkedHashMap<>(exception.getFailed());
        PostriderException skipped = new PostriderException(
                new Failure(exception.getCode(), "not attempted after this failure: " + exception.getMessage()), false);
        remaining.keySet().forEach(name -> failed.putIfAbsent(name, skipped));
        int skippedCount = failed.size() - exception.getFailed().size();
        String suffix = skippedCount == 0
                ? ""
                : "; " + skippedCount + " of the " + totalCount + " selected mailboxes were not attempted";
        return new BulkException(
                exception.getCode(), exception.getMessage() + suffix, deleted, failed, exception.getUnknown());
    }

    private SelectedMailbox getMailbox(String name) {
        return Objects.requireNonNull(remaining.get(name));
    }
}
