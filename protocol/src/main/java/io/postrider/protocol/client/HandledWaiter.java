package io.postrider.protocol.client;

import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.HandlerError;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.routing.Router;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Runs {@code waitUntilHandled}.
 *
 * <p>A transitive wait proceeds in rounds: each waits for the destinations of the mailboxes that handled something new
 * in the round before. A cycle that never becomes idle ends in a timeout, since repeated rounds are not progress.
 */
final class HandledWaiter {
    /** More consecutive rounds than this without a new mailbox are taken as a cycle, however many mailboxes there are. */
    private static final int MAX_CHAIN_LENGTH = 256;

    private final Router router;
    private final SessionPool sessions;
    private final Call<List<SuspendedGroup>> call;
    private final WaitOptions options;
    private final Map<String, OperationResult.Handled> lastResults = new LinkedHashMap<>();
    private long lastDiscoveryAtNs;
    private int roundsSinceDiscovery;

    HandledWaiter(Router router, SessionPool sessions, Call<List<SuspendedGroup>> call, WaitOptions options) {
        this.router = router;
        this.sessions = sessions;
        this.call = call;
        this.options = options;
    }

    void runRound(List<SelectedMailbox> mailboxes) {
        Operation operation = new Operation.WaitUntilHandled();
        BulkRun<OperationResult.Handled> run = new BulkRun<>(router, sessions, call, mailboxes, this::finishRound);
        run.startItems(item -> item.executeOperation(operation, result -> {
            OperationResult.Handled handled = (OperationResult.Handled) result;
            if (handled.suspended().isEmpty() || options.reportSuspended()) {
                item.succeed(handled);
            } else {
                item.fail(describeSuspension(item.getName(), handled.suspended().getFirst()));
            }
        }));
    }

    private void finishRound(Map<String, OperationResult.Handled> results) {
        long nowNs = call.getLoop().getNanoTime();
        Set<String> destinations = new LinkedHashSet<>();
        results.forEach((name, handled) -> {
            OperationResult.Handled previous = lastResults.put(name, handled);
            if (previous == null) {
                lastDiscoveryAtNs = nowNs;
                roundsSinceDiscovery = 0;
            }
            if (options.transitive() && (previous == null || previous.nextOffset() != handled.nextOffset())) {
                destinations.addAll(handled.destinations());
            }
        });
        long timeoutMs = call.getOptions().timeoutMs();
        if (destinations.isEmpty()) {
            List<SuspendedGroup> suspended = new ArrayList<>();
            lastResults.forEach((name, handled) ->
                    handled.suspended().forEach(group -> suspended.add(new SuspendedGroup(name, group))));
            call.complete(suspended);
        } else if (roundsSinceDiscovery++ > Math.min(lastResults.size(), MAX_CHAIN_LENGTH)
                && TimeUnit.NANOSECONDS.toMillis(nowNs - lastDiscoveryAtNs) > timeoutMs) {
            String message = "mailbox '" + destinations.iterator().next()
                    + "' still receives messages from handlers after timeoutMs " + timeoutMs;
            call.abort(new Failure(ErrorCode.TIMEOUT, message));
        } else {
            runRound(destinations.stream()
                    .map(name -> new SelectedMailbox(name, null, true))
                    .toList());
        }
    }

    private static Failure describeSuspension(String mailbox, MailboxDescription.Group group) {
        HandlerError error = group.error();
        return new Failure(
                ErrorCode.GROUP_SUSPENDED,
                "group '" + group.name() + "' of mailbox '" + mailbox + "' is suspended"
                        + (error == null ? "" : " at offset " + error.offset() + ": " + error.message()));
    }
}
