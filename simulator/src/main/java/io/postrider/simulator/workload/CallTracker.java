package io.postrider.simulator.workload;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.history.MailboxHistory;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Waits for client calls, and checks that each error has a documented cause. */
final class CallTracker {
    private static final Pattern REPLAY_REFUSAL =
            Pattern.compile("has no retention|is replaying its history|cannot replay from");

    /** The only reasons for an expected {@code INVALID_ARGUMENT} or {@code GROUP_CONFLICT} of these calls. */
    private static final Map<String, String> REASONS_BY_CALL = Map.of(
            "readMessages", "has no retention",
            "setRetention", "is replaying its history",
            "setParams", "is still replaying");

    private final CheckedCluster checked;
    private final Scheduler scheduler;
    private final Set<String> pendingCalls = new LinkedHashSet<>();
    private int callCount;

    CallTracker(CheckedCluster checked) {
        this.checked = checked;
        scheduler = checked.cluster().getScheduler();
    }

    @Nullable
    String findPendingCall() {
        return pendingCalls.isEmpty() ? null : pendingCalls.iterator().next() + " has not returned";
    }

    void trackCall(String name, String mailbox, CompletableFuture<?> future, ErrorCode... expectedCodes) {
        trackCall(name, mailbox, future, _ -> {}, expectedCodes);
    }

    /** The checks run in an event of their own, because a future would absorb their violations. */
    <T> void trackCall(
            String name,
            String mailbox,
            CompletableFuture<T> future,
            Consumer<T> onSuccess,
            ErrorCode... expectedCodes) {
        String call = "call " + callCount++ + " (" + name + " " + mailbox + ")";
        MailboxHistory expected = checked.history().findConfirmedMailbox(mailbox);
        pendingCalls.add(call);
        scheduler.trace(() -> call + " starts");
        runAfterCompletion(future, () -> {
            pendingCalls.remove(call);
            if (future.isCompletedExceptionally()) {
                scheduler.trace(() -> call + " fails: " + future.exceptionNow());
                List<ErrorCode> codes = new ArrayList<>(List.of(expectedCodes));
                String reason = REASONS_BY_CALL.getOrDefault(name.split(" ", 2)[0], "");
                if (!String.valueOf(future.exceptionNow().getMessage()).contains(reason)) {
                    codes.removeAll(List.of(ErrorCode.INVALID_ARGUMENT, ErrorCode.GROUP_CONFLICT));
                }
                checkError(call, future.exceptionNow(), expected, codes);
            } else {
                scheduler.trace(() -> call + " returns");
                onSuccess.accept(future.join());
            }
        });
    }

    void runAfterCompletion(CompletableFuture<?> future, Runnable task) {
        var _ = future.handle((_, _) -> scheduler.scheduleMs(0, task));
    }

    void checkError(String call, Throwable error, @Nullable MailboxHistory expected, List<ErrorCode> expectedCodes) {
        if (!(error instanceof PostriderException exception) || exception.getCode() == ErrorCode.INTERNAL) {
            throw new AssertionError(call + " threw " + error, error);
        }
        ErrorCode code = exception.getCode();
        checked.cluster().getCoverage().count("call failure " + code);
        boolean isJustified = switch (code) {
            case MAILBOX_NOT_FOUND, NO_MATCH -> expected == null || expected.isDeletionStarted();
            case INVALID_ARGUMENT ->
                String.valueOf(error.getMessage()).contains(RandomHandlers.COMPILE_ERROR)
                        || (expectedCodes.contains(code)
                                && REPLAY_REFUSAL
                                        .matcher(String.valueOf(error.getMessage()))
                                        .find());
            case LIMIT_EXCEEDED ->
                expectedCodes.contains(code)
                        || (checked.cluster().getSpec().hasSmallHeap()
                                && String.valueOf(error.getMessage()).contains("; a move can take "))
                        || (String.valueOf(error.getMessage()).contains("MiB of live data")
                                && (checked.cluster().getSpec().hasSmallHeap()
                                        || checked.cluster().getCoverage().getCount(RandomFaults.HEAP_SHORTAGE) > 0));
            case VETOED -> checked.cluster().getHandlers().hasVetoed();
            default -> code.isRetryable() || expectedCodes.contains(code);
        };
        checked.require(
                Property.OPERATIONS,
                isJustified,
                () -> call + " failed without a cause: " + code + ", " + error.getMessage());
    }
}
