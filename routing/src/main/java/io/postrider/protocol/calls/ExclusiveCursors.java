package io.postrider.protocol.calls;

import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.routing.access.Router;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Creates, advances and deletes the cursors of an exclusive subscription. */
final class ExclusiveCursors {
    final Selector selector;
    final String name;
    final ReaderSettings settings;

    /** Whether the opening has left out mailboxes, whose controllers the leaders must then ask. */
    boolean needsAdmission;

    private final Router router;
    private final CallRunner runner;
    private final SessionPool sessions;
    private final CallOptions options;
    private final Operation.OpenSubscription opening;

    /** The mailboxes that are being opened or have refused, which leaders may offer again. */
    private final Set<Long> attemptedIds = new HashSet<>();

    ExclusiveCursors(
            Router router,
            CallRunner runner,
            SessionPool sessions,
            CallOptions options,
            Selector selector,
            Operation.OpenSubscription opening,
            ReaderSettings settings) {
        this.settings = settings;
        this.router = router;
        this.runner = runner;
        this.sessions = sessions;
        this.options = options;
        this.selector = selector;
        this.opening = opening;
        name = opening.name();
    }

    void openExisting(Call<?> call, Runnable onOpened) {
        createGlobCalls().openSubscription(call, isComplete -> {
            needsAdmission = !isComplete;
            onOpened.run();
        });
    }

    /** {@code onInterrupted} runs if some of {@code offers} need another attempt. */
    void openOffered(List<DirectoryRequest.NamedLocation> offers, Consumer<Failure> onRefused, Runnable onInterrupted) {
        List<SelectedMailbox> mailboxes = offers.stream()
                .filter(offer -> attemptedIds.add(offer.location().mailboxId()))
                .map(offer -> new SelectedMailbox(offer.name(), offer.location(), true))
                .toList();
        if (mailboxes.isEmpty()) {
            return;
        }
        Set<String> refusedNames = new HashSet<>();
        // The application does not wait for this call, so it must not count as blocked.
        CompletableFuture<Void> result = runner.runCall(
                "openSubscription",
                CallOptions.DEFAULT,
                new CompletableFuture<>(),
                call -> new BulkRun<OperationResult>(router, sessions, call, mailboxes, _ -> call.complete(null))
                        .startItems(item -> item.attemptOperation(opening, outcome -> {
                            if (!(outcome instanceof Failure failure)) {
                                item.succeed(outcome);
                                return;
                            }
                            if (!failure.code().isRetryable() && failure.code() != ErrorCode.MAILBOX_NOT_FOUND) {
                                refusedNames.add(item.getName());
                                onRefused.accept(new Failure(
                                        failure.code(),
                                        "mailbox '" + item.getName() + "' is not read: " + failure.message()));
                            }
                            item.fail(failure);
                        })));
        var _ = result.whenComplete((_, error) -> {
            for (SelectedMailbox mailbox : mailboxes) {
                if (mailbox.location() != null && !refusedNames.contains(mailbox.name())) {
                    attemptedIds.remove(mailbox.location().mailboxId());
                }
            }
            if (error != null) {
                onInterrupted.run();
            }
        });
    }

    void acknowledgeOffsets(
            Call<Void> call, List<SelectedMailbox> mailboxes, Map<String, Operation.Acknowledge> operationsByMailbox) {
        new BulkRun<OperationResult>(router, sessions, call, mailboxes, _ -> call.complete(null))
                .startItems(item -> item.executeOperation(
                        Objects.requireNonNull(operationsByMailbox.get(item.getName())), item::succeed));
    }

    CompletableFuture<Void> deleteCursors() {
        return runner.runCall(
                "deleteSubscription", options.withAllowEmpty(true), createGlobCalls()::deleteSubscription);
    }

    private GlobSubscriptionCalls createGlobCalls() {
        return new GlobSubscriptionCalls(router, runner, sessions, selector, opening, settings.token());
    }
}
