package io.postrider.protocol.calls;

import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.routing.sending.ClientClock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Starts calls on the event loop for any thread, and fails the unfinished ones when the client closes. */
public final class CallRunner {
    private static final Failure CLOSED = new Failure(ErrorCode.CANCELLED, "the client is closed");

    /** Only a delay of the cluster makes these slow, so the client's clock stops during them. Other calls can wait by design. */
    private static final Set<String> PROMPT_CALLS = Set.of(
            "openSender",
            "openChannel",
            "openChannels",
            "sendMessage",
            "flush",
            "close",
            "getLastSequence",
            "getBriefcase",
            "describeMailbox");

    private final EventLoop loop;
    private final ClientClock clock;

    /** With the times since which the application waits for them. */
    private final Map<Call<?>, Long> openCalls = new LinkedHashMap<>();

    private boolean closed;

    CallRunner(EventLoop loop, ClientClock clock) {
        this.clock = clock;
        clock.callStartSource = this::findFirstStartMs;
        this.loop = loop;
    }

    /** Runs {@code body} on the loop. An exception that it throws fails the call. */
    public <T> CompletableFuture<T> runCall(String name, CallOptions options, Consumer<Call<T>> body) {
        long startMs = PROMPT_CALLS.contains(name) ? loop.getMonotonicMs() : ClientClock.NOT_WAITING;
        return runCall(name, options, new CompletableFuture<>(), startMs, body);
    }

    /** Runs a call that can wait for the reply of a handler. */
    <T> CompletableFuture<T> runPoll(CallOptions options, CompletableFuture<T> future, Consumer<Call<T>> body) {
        clock.endEventTimes();
        return runCall("poll", options, future, ClientClock.NOT_WAITING, body);
    }

    private long findFirstStartMs() {
        synchronized (openCalls) {
            return openCalls.values().stream()
                    .filter(startMs -> startMs != ClientClock.NOT_WAITING)
                    .findFirst()
                    .orElse(ClientClock.NOT_WAITING);
        }
    }

    private <T> CompletableFuture<T> runCall(
            String name, CallOptions options, CompletableFuture<T> future, long startMs, Consumer<Call<T>> body) {
        Call<T> call = new Call<>(loop, name, options, future);
        synchronized (openCalls) {
            if (closed) {
                return CompletableFuture.failedFuture(new PostriderException(CLOSED, false));
            }
            openCalls.put(call, startMs);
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
        loop.execute(() -> startCall(name, call, body));
        return future;
    }

    /** Fails all unfinished and later calls with {@code CANCELLED}. Runs on the loop. */
    public void abortCalls() {
        List<Call<?>> calls;
        synchronized (openCalls) {
            closed = true;
            calls = List.copyOf(openCalls.keySet());
        }
        calls.forEach(call -> call.abort(CLOSED));
        calls.forEach(Call::reportFailure);
    }

    private <T> void startCall(String name, Call<T> call, Consumer<Call<T>> body) {
        if (call.future.isDone()) {
            return;
        }
        if (name.equals("waitUntilHandled") && clock.hasStampedMessage()) {
            clock.endEventTimes();
        }
        clock.startChecks();
        call.startTimeout();
        try {
            body.accept(call);
        } catch (RuntimeException exception) {
            call.fail(exception);
        }
    }
}
