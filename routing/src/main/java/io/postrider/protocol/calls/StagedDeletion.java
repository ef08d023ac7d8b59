package io.postrider.protocol.calls;

import io.postrider.protocol.client.BulkException;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.routing.access.Router;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Deletes mailboxes without force in stages, so that each still accepts what the others send before they end. The first
 * failure ends the call, and so keeps the mailboxes to which the failed one may yet send.
 */
final class StagedDeletion {
    /** Ends the wait for a cycle that never becomes idle. Its last sends then become dead letters. */
    private static final int MAX_WAIT_ROUNDS = 256;

    /** An idle selection needs this many rounds. Inputs that cause a further one could make each longer than the last. */
    private static final int MAX_UNPAUSED_ROUNDS = 2;

    private static final int SUBSCRIBER_POLL_INTERVAL_MS = 100;
    private static final int MAX_UNCHANGED_POLL_COUNT = 20;

    private final Router router;
    private final SessionPool sessions;
    private final Call<Void> call;
    private final DeletionOrder order = new DeletionOrder();
    private final Map<String, SelectedMailbox> remaining = new LinkedHashMap<>();
    private final Map<String, Object> deleted = new LinkedHashMap<>();
    private final InputPauser pauser;
    private int totalCount;
    private boolean previewsDetach;

    StagedDeletion(Router router, SessionPool sessions, Call<Void> call) {
        this.router = router;
        this.sessions = sessions;
        this.call = call;
        pauser = new InputPauser(router, call);
    }

    void deleteMailboxes(List<SelectedMailbox> mailboxes) {
        mailboxes.forEach(mailbox -> remaining.put(mailbox.name(), mailbox));
        totalCount = mailboxes.size();
        waitUntilIdle(remaining.keySet(), 1, totalCount > 1 ? this::checkMailboxes : this::prepareStage);
    }

    /** Finds the unread messages of all stages before the first is deleted. */
    private void checkMailboxes() {
        Operation operation = new Operation.CheckDeletion(Long.MAX_VALUE);
        runStep(
                remaining.keySet(),
                item -> item.attemptOperation(operation, result -> awaitSubscribers(item, result, 0, item::succeed)),
                this::checkUnreadMessages);
    }

    /** An unread message is no obstacle if an onDetach discards its mailbox, which only a preview can tell. */
    private void checkUnreadMessages(Map<String, OperationResult> results) {
        results.values().removeIf(result -> !(result instanceof Failure));
        previewsDetach = !results.isEmpty() || order.listDetachingNames().size() > 1;
        waitUntilIdle(
                results.isEmpty() ? List.of() : order.listDetachingNames(),
                1,
                () -> runStep(
                        order.recordUnreadMailboxes(results.keySet()),
                        item -> item.fail((Failure) Objects.requireNonNull(results.get(item.getName()))),
                        _ -> pauseAllInputs(this::prepareStage)));
    }

    /** The failure names the subscriber's offset, so it changes while that catches up. */
    private void awaitSubscribers(
            BulkRun<OperationResult>.Item item,
            OperationResult result,
            int unchangedCount,
            Consumer<OperationResult> onDone) {
        if (!(result instanceof Failure failure)) {
            onDone.accept(result);
        } else if (failure.code() != ErrorCode.UNREAD_MESSAGES) {
            item.fail(failure);
        } else if (unchangedCount == MAX_UNCHANGED_POLL_COUNT) {
            onDone.accept(failure);
        } else {
            call.recordProgress();
            Operation operation = new Operation.CheckDeletion(order.getNextOffset(item.getName()));
            Runnable poll = () -> item.attemptOperation(
                    operation,
                    next -> awaitSubscribers(item, next, next.equals(result) ? unchangedCount + 1 : 0, onDone));
            item.setStep(call.getLoop().schedule(SUBSCRIBER_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, poll));
        }
    }

    /** Any timer or client could cause a mailbox's first send to another, which the order of the stages does not know. */
    private void pauseAllInputs(Runnable onIdle) {
        pauseInputs(remaining.keySet(), _ -> waitUntilIdle(remaining.keySet(), 1, onIdle));
    }

    private void prepareStage() {
        if (remaining.isEmpty()) {
            call.complete(null);
            return;
        }
        // This renews the pauses that have expired while the caller was cut off.
        pauseInputs(totalCount > 1 ? remaining.keySet() : List.of(), names -> {
            if (names.isEmpty()) {
                deleteStage(order.selectStage(remaining.keySet()));
            } else {
                waitUntilIdle(names, 1, this::prepareStage);
            }
        });
    }

    /** Passes the names that were not yet paused to {@code onPaused}. */
    private void pauseInputs(Collection<String> names, Consumer<List<String>> onPaused) {
        List<String> newNames = filterRemaining(names).stream()
                .filter(name -> pauser.tryAddMailbox(getMailbox(name)))
                .toList();
        BulkRun<OperationResult> run = createRun(newNames, _ -> onPaused.accept(newNames));
        run.setExceptionMapper(exception -> extendException(removeDoubt(exception)));
        // The second request follows, in the log, the messages that were admitted before the first was applied.
        run.startItems(item ->
                item.executeOperation(InputPauser.PAUSE, _ -> item.executeOperation(InputPauser.PAUSE, item::succeed)));
    }

    private void waitUntilIdle(Collection<String> names, int roundNumber, Runnable onIdle) {
        runStep(names, this::awaitMailbox, results -> {
            Set<String> destinations = recordResults(results);
            Runnable nextRound = () -> waitUntilIdle(destinations, roundNumber + 1, onIdle);
            // The deletion of the last mailbox itself delivers what that sends to itself.
            if (destinations.isEmpty() || remaining.size() == 1 || roundNumber == MAX_WAIT_ROUNDS) {
                onIdle.run();
            } else if (roundNumber < MAX_UNPAUSED_ROUNDS) {
                nextRound.run();
            } else {
                Set<String> activeNames = order.findSenders(destinations);
                activeNames.addAll(destinations);
                pauseInputs(activeNames, _ -> nextRound.run());
            }
        });
    }

    private void awaitMailbox(BulkRun<OperationResult>.Item item) {
        item.executeOperation(new Operation.PrepareDeletion(previewsDetach), result -> {
            if (result instanceof OperationResult.Handled) {
                // The location keeps later steps from acting on a new mailbox of this name.
                remaining.put(item.getName(), new SelectedMailbox(item.getName(), item.getLocation(), true));
            }
            item.succeed(result);
        });
    }

    /** Returns the remaining mailboxes that may have received something during the round. */
    private Set<String> recordResults(Map<String, OperationResult> results) {
        Set<String> destinations = new LinkedHashSet<>();
        int previousCount = remaining.size();
        results.forEach((name, result) -> {
            if (result instanceof OperationResult.Handled state) {
                destinations.addAll(order.recordState(name, state));
            } else {
                remaining.remove(name);
                pauser.removeMailbox(name);
                deleted.put(name, result);
            }
        });
        // The last destinations of a mailbox that another party has deleted are unknown.
        return new LinkedHashSet<>(
                filterRemaining(remaining.size() < previousCount ? remaining.keySet() : destinations));
    }

    /** Runs {@code action} for those of {@code names} that remain, and skips the mailboxes that do not exist. */
    private void runStep(
            Collection<String> names,
            Consumer<BulkRun<OperationResult>.Item> action,
            Consumer<Map<String, OperationResult>> onSucceeded) {
        BulkRun<OperationResult> run = createRun(names, onSucceeded);
        run.setExceptionMapper(this::extendException);
        run.startItems(action);
    }

    private BulkRun<OperationResult> createRun(
            Collection<String> names, Consumer<Map<String, OperationResult>> onSucceeded) {
        List<SelectedMailbox> mailboxes = filterRemaining(names).stream()
                .map(name -> new SelectedMailbox(name, getMailbox(name).location(), true))
                .toList();
        return new BulkRun<>(router, sessions, call, mailboxes, onSucceeded);
    }

    /** An unanswered pause deletes nothing, and the failure of the call ends it. */
    private static BulkException removeDoubt(BulkException exception) {
        Map<String, PostriderException> failed = new LinkedHashMap<>(exception.getFailed());
        exception
                .getUnknown()
                .forEach((name, error) -> failed.put(
                        name, new PostriderException(new Failure(error.getCode(), error.getMessage()), false)));
        return new BulkException(exception.getCode(), exception.getMessage(), Map.of(), failed, Map.of());
    }

    private List<String> filterRemaining(Collection<String> names) {
        return names.stream().filter(remaining::containsKey).toList();
    }

    private void deleteStage(List<String> names) {
        Operation.Delete operation = new Operation.Delete(false, true);
        List<SelectedMailbox> mailboxes = names.stream().map(this::getMailbox).toList();
        names.forEach(remaining::remove);
        BulkRun<OperationResult> run = new BulkRun<>(router, sessions, call, mailboxes, results -> {
            deleted.putAll(results);
            waitUntilIdle(order.findReceivers(names, remaining.keySet()), 1, this::prepareStage);
        });
        run.setExceptionMapper(exception -> {
            deleted.putAll(exception.getPartialResults());
            return extendException(exception);
        });
        run.startItems(item -> {
            Consumer<OperationResult> onDeleted = result -> {
                pauser.removeMailbox(item.getName());
                item.succeed(result);
            };
            if (totalCount == 1 && mailboxes.getFirst().location() != null) {
                deleteOnlyMailbox(item, operation, onDeleted);
            } else {
                item.executeDeletion(operation, onDeleted);
            }
        });
    }

    /** A single mailbox has had no check, so its sinks and subscribers get their time after the first refusal. */
    private void deleteOnlyMailbox(
            BulkRun<OperationResult>.Item item, Operation.Delete operation, Consumer<OperationResult> onDeleted) {
        item.attemptOperation(operation, result -> {
            if (!(result instanceof Failure failure)) {
                onDeleted.accept(result);
            } else if (failure.pending()) {
                item.fail(failure);
            } else {
                awaitSubscribers(item, failure, 0, _ -> item.executeOperation(operation, onDeleted));
            }
        });
    }

    /** Adds the mailboxes of the earlier and later stages to the exception of one step. */
    private BulkException extendException(BulkException exception) {
        Map<String, PostriderException> failed = new LinkedHashMap<>(exception.getFailed());
        PostriderException skipped = new PostriderException(
                new Failure(exception.getCode(), "not attempted after this failure: " + exception.getMessage()), false);
        remaining.keySet().forEach(name -> failed.putIfAbsent(name, skipped));
        failed.keySet().removeAll(exception.getUnknown().keySet());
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
