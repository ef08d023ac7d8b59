package io.postrider.protocol.calls;

import io.postrider.protocol.client.MailboxLog;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.routing.access.Router;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The calls that read {@code ctx.log} lines. */
final class LogCalls {
    private static final long POLL_INTERVAL_MS = 100;

    private final Router router;
    private final SessionPool sessions;

    LogCalls(Router router, SessionPool sessions) {
        this.router = router;
        this.sessions = sessions;
    }

    /** An empty result always rests on a response that arrived at least {@code waitMs} after {@code startedAtNs}. */
    void pollLog(
            Call<?> call,
            String mailbox,
            long mailboxId,
            long afterId,
            long startedAtNs,
            long waitMs,
            Consumer<MailboxLog> onRead) {
        call.setStep(router.execute(
                mailbox, mailboxId, RequestId.NONE, new Operation.ReadLog(afterId), (id, result) -> {
                    long elapsedMs =
                            TimeUnit.NANOSECONDS.toMillis(call.getLoop().getNanoTime() - startedAtNs);
                    if (!(result instanceof OperationResult.LogLines page)) {
                        call.finish((Failure) result);
                    } else if (!page.lines().isEmpty() || elapsedMs >= waitMs) {
                        onRead.accept(new MailboxLog(mailbox, id, page.lines()));
                    } else {
                        call.recordProgress();
                        long delayMs = Math.min(
                                Math.min(POLL_INTERVAL_MS, waitMs - elapsedMs),
                                call.getOptions().timeoutMs() / 2);
                        call.setStep(call.getLoop()
                                .schedule(
                                        delayMs,
                                        TimeUnit.MILLISECONDS,
                                        () -> pollLog(call, mailbox, id, afterId, startedAtNs, waitMs, onRead)));
                    }
                }));
    }

    /** Reads the lines of {@code matches}, which come from the directory, after the line ids in {@code afterIds}. */
    void readLogs(Call<List<MailboxLog>> call, List<SelectedMailbox> matches, Map<Long, Long> afterIds) {
        // Mailboxes with the same afterId share an operation, which a request then encodes once.
        Map<Long, Operation> operations = new HashMap<>();
        Map<String, Long> mailboxIds = new HashMap<>();
        matches.forEach(match -> mailboxIds.put(
                match.name(), Objects.requireNonNull(match.location()).mailboxId()));
        BulkRun<MailboxLog> run = new BulkRun<>(
                router,
                sessions,
                call,
                matches,
                logs -> call.complete(logs.values().stream()
                        .filter(log -> !log.lines().isEmpty())
                        .toList()));
        run.startItems(item -> {
            long mailboxId = Objects.requireNonNull(mailboxIds.get(item.getName()));
            item.executeOperation(
                    operations.computeIfAbsent(afterIds.getOrDefault(mailboxId, 0L), Operation.ReadLog::new),
                    result -> item.succeed(
                            new MailboxLog(item.getName(), mailboxId, ((OperationResult.LogLines) result).lines())));
        });
    }
}
