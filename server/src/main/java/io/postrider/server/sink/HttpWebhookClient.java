package io.postrider.server.sink;

import io.postrider.core.context.WebhookClient;
import io.postrider.core.heap.HeapBudget;
import io.postrider.core.heap.HeapLevel;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.value.JsonValues;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.SocketException;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.NoHttpResponseException;
import org.jspecify.annotations.Nullable;

/**
 * Posts a message as JSON. Each attempt has a virtual thread, so that encoding, DNS and TLS never delay the event loop.
 */
public final class HttpWebhookClient implements WebhookClient {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    /** A large post extends the timeout by the time that it needs at this rate. */
    private static final int MIN_BYTES_PER_SECOND = 100_000;

    /** The status decides. A body is read only if that is cheaper than a new connection. */
    private static final int MAX_RESPONSE_BODY_BYTES = 16 << 10;

    private static final int RESPONSE_BODY_TIMEOUT_MS = 200;
    private static final int MAX_RESERVATION_DELAY_MS = 100;

    private final Executor loop;
    private final HeapBudget budget;
    private final Duration timeout;

    public HttpWebhookClient(Executor loop, HeapBudget budget, Duration timeout) {
        this.loop = loop;
        this.budget = budget;
        this.timeout = timeout;
    }

    @Override
    public Cancellable postMessage(Post post, Consumer<@Nullable String> callback) {
        Thread thread = Thread.ofVirtual().name("sink").start(() -> {
            try {
                String error = convertAndSend(post);
                if (!Thread.currentThread().isInterrupted()) {
                    loop.execute(() -> callback.accept(error));
                }
            } catch (InterruptedException _) {
                // The caller has cancelled the attempt.
            }
        });
        // This closes the socket of a virtual thread.
        return thread::interrupt;
    }

    private @Nullable String convertAndSend(Post post) throws InterruptedException {
        Cancellable reservation = null;
        try {
            long heapBytes = JsonValues.estimateHeapBytes(post.message().body().bytes());
            reservation = awaitReservation(post.webhook().getOrigin(), heapBytes);
            if (reservation == null) {
                return "the JSON form of the message at offset "
                        + post.message().offset() + " needs about " + heapBytes
                        + " bytes of heap, which this node does not have; a script or the Java client can read it";
            }
            return sendRequest(post, new PostEntity(post, reservation));
        } catch (IOException | RuntimeException exception) {
            return "the message cannot be sent as JSON: " + exception.getMessage();
        } finally {
            if (reservation != null) {
                reservation.cancel();
            }
        }
    }

    /** Returns null after the timeout, or at once if the end of other requests cannot free enough. */
    private @Nullable Cancellable awaitReservation(String origin, long heapBytes) throws InterruptedException {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        for (long delayMs = 1; ; delayMs = Math.min(2 * delayMs, MAX_RESERVATION_DELAY_MS)) {
            Cancellable reservation = budget.postedTrees.tryReserve(origin, heapBytes);
            if (reservation != null
                    || heapBytes > budget.getFreeBytes(HeapLevel.TRANSIENT)
                    || System.nanoTime() - deadlineNs > 0) {
                return reservation;
            }
            Thread.sleep(delayMs);
        }
    }

    private @Nullable String sendRequest(Post post, PostEntity entity) {
        HttpPost request = new HttpPost(URI.create(post.webhook().url()).toASCIIString());
        request.addHeader("Idempotency-Key", '"' + post.idempotencyKey() + '"');
        post.webhook().headers().forEach(header -> request.addHeader(header.name(), header.value()));
        request.setEntity(entity);
        long timeoutMs = timeout.plusSeconds(entity.getContentLength() / MIN_BYTES_PER_SECOND)
                .toMillis();
        Cancellable timer = scheduleAbort(request, timeoutMs);
        try {
            ClassicHttpResponse response = SharedHttpClient.CLIENT.executeOpen(null, request, null);
            discardBody(request, response.getEntity());
            return checkStatus(response.getCode());
        } catch (IOException | RuntimeException exception) {
            if (request.isCancelled()) {
                return "no response within " + timeoutMs + " ms";
            }
            int status = SharedHttpClient.LAST_STATUS.get();
            return status >= 200 ? checkStatus(status) : describeFailure(exception);
        } finally {
            timer.cancel();
            // Closes the connection, unless the end of the response has returned it to the pool.
            request.cancel();
        }
    }

    private static @Nullable String checkStatus(int status) {
        return status / 100 == 2 ? null : "the server answered with status " + status;
    }

    private static void discardBody(HttpPost request, @Nullable HttpEntity body) {
        if (body == null) {
            return;
        }
        Cancellable timer = scheduleAbort(request, RESPONSE_BODY_TIMEOUT_MS);
        try {
            // Closing the stream would read it to its end.
            InputStream content = body.getContent();
            var _ = content.readNBytes(MAX_RESPONSE_BODY_BYTES);
        } catch (IOException | RuntimeException _) {
            // The status stands.
        } finally {
            timer.cancel();
        }
    }

    private static Cancellable scheduleAbort(HttpPost request, long delayMs) {
        CompletableFuture<Boolean> isDue =
                new CompletableFuture<Boolean>().completeOnTimeout(true, delayMs, TimeUnit.MILLISECONDS);
        var _ = isDue.thenAccept(mustAbort -> {
            if (mustAbort) {
                // Closing a TLS socket can block, and the JVM's timers share one thread.
                Thread.startVirtualThread(request::cancel);
            }
        });
        return () -> isDue.complete(false);
    }

    private static String describeFailure(Exception failure) {
        return switch (failure) {
            case UnknownHostException _ -> "the host name is unknown";
            case ConnectException _, ConnectTimeoutException _ -> "cannot connect";
            case NoHttpResponseException _ -> "the server closed the connection without a response";
            case SocketException _, SSLException _ -> failure.toString();
            // The message may quote the response, which can repeat the URL's path or a header.
            default -> "the response is not valid HTTP";
        };
    }
}
