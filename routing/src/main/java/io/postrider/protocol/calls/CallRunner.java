package io.postrider.protocol.calls;

import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.routing.access.Router;
import io.postrider.routing.sending.ClientClock;
import io.postrider.routing.sending.Producer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Starts calls on the event loop for any thread, and fails the unfinished ones when the client closes. */
public final class CallRunner {
    private static final Failure CLOSED = new Failure(ErrorCode.CANCELLED, "the client is closed");

    /** These can wait by design. Only the cluster makes any other call slow, so that one blocks its thread. */
    private static final Set<String> WAITING_CALLS =
            Set.of("waitUntilHandled", "poll", "readLog", "readLogs", "drain", "recover", "abandonSite");

    final ReplyWaits replyWaits;

    private final EventLoop loop;
    private final ClientClock clock;
    private final Supplier<String> timeoutCause;

    private final Set<Call<?>> openCalls = new LinkedHashSet<>();

    private boolean closed;

    CallRunner(Router router) {
        loop = router.getLoop();
        timeoutCause = router::describeSilentSites;
        clock = router.getSendContext().clock;
        replyWaits = new ReplyWaits(router);
    }

    /** Runs {@code body} on the loop. An exception that it throws fails the call. */
    public <T> CompletableFuture<T> runCall(String name, CallOptions options, Consumer<Call<T>> body) {
        if (WAITING_CALLS.contains(name)) {
            return runCall(name, options, new CompletableFuture<>(), body);
        }
        Producer producer = clock.getProducer();
        long startMs = loop.getMonotonicMs();
        return runCall(name, options, new CompletableFuture<>(), call -> {
            call.setWait(clock.startWait(producer, startMs));
            body.accept(call);
        });
    }

    <T> CompletableFuture<T> runCall(
            String name, CallOptions options, CompletableFuture<T> future, Consumer<Call<T>> body) {
        Call<T> call = new Call<>(loop, name, options, future, timeoutCause);
        synchronized (openCalls) {
            if (closed) {
                return CompletableFuture.failedFuture(new PostriderException(CLOSED, false));
            }
            openCalls.add(call);
        }
        var _ = future.whenComplete((_, _) -> {
            synchronized (openCalls) {
                openCalls.remove(call);
            }
            // The caller may have cancelled or completed the future, or given it a timeout, on any thread.
            if (!call.hasEnded()) {
                loop.execute(() -> call.fail(new CancellationException()));
            }
        });
        loop.execute(() -> startCall(call, body));
        return future;
    }

    /** Fails all unfinished and later calls with {@code CANCELLED}. Runs on the loop. */
    public void abortCalls() {
        List<Call<?>> calls;
        synchronized (openCalls) {
            closed = true;
            calls = List.copyOf(openCalls);
        }
        calls.forEach(call -> call.abort(CLOSED));
        calls.forEach(Call::reportFailure);
    }

    private <T> void startCall(Call<T> call, Consumer<Call<T>> body) {
        if (call.future.isDone()) {
            return;
        }
        call.startTimeout();
        try {
            body.accept(call);
        } catch (RuntimeException exception) {
            call.fail(exception);
        }
    }
}
