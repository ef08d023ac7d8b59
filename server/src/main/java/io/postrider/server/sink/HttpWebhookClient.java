package io.postrider.server.sink;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.postrider.core.context.WebhookClient;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.value.JsonValues;
import io.postrider.server.view.Trees;
import io.postrider.server.view.Views;
import java.io.IOException;
import java.net.ConnectException;
import java.net.ProtocolException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.UnresolvedAddressException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Posts a message as JSON. Each attempt has a virtual thread, so that encoding, DNS and TLS never delay the event loop. */
public final class HttpWebhookClient implements WebhookClient {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    /** A large message extends the timeout by the time that it needs at this rate. */
    private static final int MIN_BYTES_PER_MS = 100;

    private final Executor loop;
    private final Duration timeout;

    /** A node without sinks loads no HTTP client. It follows no redirect, which would pass the headers to another server. */
    private static final class Shared {
        static final HttpClient CLIENT =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        static final ObjectMapper MAPPER = new ObjectMapper();
    }

    public HttpWebhookClient(Executor loop, Duration timeout) {
        this.loop = loop;
        this.timeout = timeout;
    }

    @Override
    public Cancellable postMessage(Post post, Consumer<@Nullable String> callback) {
        Thread thread = Thread.ofVirtual().name("sink").start(() -> {
            try {
                String error = sendRequest(post);
                loop.execute(() -> callback.accept(error));
            } catch (InterruptedException _) {
                // The caller has cancelled the attempt.
            }
        });
        return thread::interrupt;
    }

    private @Nullable String sendRequest(Post post) throws InterruptedException {
        long timeoutMs = timeout.toMillis() + post.message().body().bytes().length() / MIN_BYTES_PER_MS;
        CompletableFuture<HttpResponse<Void>> exchange = null;
        try {
            exchange = Shared.CLIENT.sendAsync(createRequest(post), HttpResponse.BodyHandlers.discarding());
            // The timeout of a request would not cover the response's body.
            int status = exchange.get(timeoutMs, TimeUnit.MILLISECONDS).statusCode();
            return status / 100 == 2 ? null : "the server answered with status " + status;
        } catch (TimeoutException _) {
            return "no response within " + timeoutMs + " ms";
        } catch (ExecutionException exception) {
            return describeFailure(exception.getCause());
        } catch (IOException | RuntimeException exception) {
            return "the message cannot be sent as JSON: " + exception.getMessage();
        } finally {
            if (exchange != null) {
                exchange.cancel(true);
            }
        }
    }

    private static HttpRequest createRequest(Post post) throws JsonProcessingException {
        Map<String, @Nullable Object> view = Trees.createObject("mailbox", post.mailbox(), "sink", post.sink());
        view.putAll(Views.describeMessage(post.message()));
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(post.webhook().url()))
                .header("Content-Type", "application/json")
                .header("Idempotency-Key", '"' + post.idempotencyKey() + '"')
                .POST(HttpRequest.BodyPublishers.ofByteArray(
                        Shared.MAPPER.writeValueAsBytes(JsonValues.toJson(Trees.encodeTree(view)))));
        post.webhook().headers().forEach(header -> request.header(header.name(), header.value()));
        return request.build();
    }

    /** The client's exceptions for failed connections have no message. */
    private static String describeFailure(@Nullable Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof UnresolvedAddressException) {
                return "the host name is unknown";
            }
            // Its message quotes the response, which can repeat the URL's path or a header.
            if (cause instanceof ProtocolException) {
                return "the response is not valid HTTP";
            }
        }
        return failure instanceof ConnectException ? "cannot connect" : String.valueOf(failure);
    }
}
