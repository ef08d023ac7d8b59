package io.postrider.simulator.harness;

import io.postrider.core.context.WebhookClient;
import io.postrider.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The servers to which sinks post. */
public final class SimulatedWebhooks {
    private static final int MAX_RESPONSE_MICROS = 20_000;
    private static final int TIMEOUT_MS = 10_000;

    private final List<Consumer<WebhookClient.Post>> acceptanceListeners = new ArrayList<>();
    private Function<WebhookClient.Post, Outcome> behavior = _ -> Outcome.ACCEPTED;
    private LongSupplier delaySupplier = () -> 0;

    /** What a server does with a post. */
    public enum Outcome {
        ACCEPTED,
        REFUSED,
        REQUEST_LOST,
        RESPONSE_LOST
    }

    public void setBehavior(Function<WebhookClient.Post, Outcome> newBehavior) {
        behavior = newBehavior;
    }

    /** Adds milliseconds to the time of each answer, which may then miss the timeout. */
    public void setDelaySupplier(LongSupplier newDelaySupplier) {
        delaySupplier = newDelaySupplier;
    }

    public void addAcceptanceListener(Consumer<WebhookClient.Post> listener) {
        acceptanceListeners.add(listener);
    }

    WebhookClient createClient(EventLoop loop) {
        return (post, callback) -> {
            Outcome outcome = behavior.apply(post);
            if (outcome == Outcome.ACCEPTED || outcome == Outcome.RESPONSE_LOST) {
                acceptanceListeners.forEach(listener -> listener.accept(post));
            }
            long delayMs = delaySupplier.getAsLong();
            return switch (delayMs < TIMEOUT_MS ? outcome : Outcome.RESPONSE_LOST) {
                case ACCEPTED, REFUSED ->
                    loop.schedule(
                            1000 * delayMs + loop.getRandom().nextInt(MAX_RESPONSE_MICROS),
                            TimeUnit.MICROSECONDS,
                            () -> callback.accept(outcome == Outcome.ACCEPTED ? null : "refused"));
                case REQUEST_LOST, RESPONSE_LOST ->
                    loop.schedule(TIMEOUT_MS, TimeUnit.MILLISECONDS, () -> callback.accept("no response"));
            };
        };
    }
}
