package io.postrider.core.context;

import io.postrider.protocol.client.Message;
import io.postrider.protocol.model.Webhook;
import io.postrider.protocol.runtime.Cancellable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Posts the messages of sinks for one event loop. */
public interface WebhookClient {
    /** For shards that have no sinks. */
    WebhookClient NONE = (_, _) -> Cancellable.NONE;

    /** All attempts of one sink for one message have the same {@code idempotencyKey}. */
    record Post(Webhook webhook, String idempotencyKey, String mailbox, String sink, Message message) {}

    /** Makes one attempt with a timeout. Later, on the loop, it reports null for a success and otherwise the cause. */
    Cancellable postMessage(Post post, Consumer<@Nullable String> callback);
}
