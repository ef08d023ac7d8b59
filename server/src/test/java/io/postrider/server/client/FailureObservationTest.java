package io.postrider.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import io.postrider.client.Sender;
import io.postrider.protocol.model.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A failed flush is reported once, whichever method of its future receives the failure. */
class FailureObservationTest extends ClientFixture {
    private static final Executor EXECUTOR = Runnable::run;

    /** Passes the failure of {@code flush} to {@code receiver}. */
    interface Observer
            extends BiFunction<CompletableFuture<Void>, Function<Throwable, Void>, CompletableFuture<Void>> {}

    static Stream<Named<Observer>> listObservers() {
        return Stream.of(
                named("handleAsync", (flush, receiver) -> flush.handleAsync((_, failure) -> receiver.apply(failure))),
                named(
                        "handleAsync with an executor",
                        (flush, receiver) -> flush.handleAsync((_, failure) -> receiver.apply(failure), EXECUTOR)),
                named(
                        "whenCompleteAsync",
                        (flush, receiver) -> flush.whenCompleteAsync((_, failure) -> receiver.apply(failure))),
                named(
                        "whenCompleteAsync with an executor",
                        (flush, receiver) ->
                                flush.whenCompleteAsync((_, failure) -> receiver.apply(failure), EXECUTOR)),
                named("exceptionallyAsync", CompletableFuture::exceptionallyAsync),
                named(
                        "exceptionallyAsync with an executor",
                        (flush, receiver) -> flush.exceptionallyAsync(receiver, EXECUTOR)),
                named(
                        "exceptionallyCompose",
                        (flush, receiver) ->
                                flush.exceptionallyCompose(receiver.andThen(CompletableFuture::completedFuture))),
                named(
                        "exceptionallyComposeAsync",
                        (flush, receiver) ->
                                flush.exceptionallyComposeAsync(receiver.andThen(CompletableFuture::completedFuture))),
                named(
                        "exceptionallyComposeAsync with an executor",
                        (flush, receiver) -> flush.exceptionallyComposeAsync(
                                receiver.andThen(CompletableFuture::completedFuture), EXECUTOR)));
    }

    @ParameterizedTest
    @MethodSource("listObservers")
    void receivedFailureIsNotThrownAgain(Observer observer) {
        Sender sender = sendToMissingMailbox();
        CompletableFuture<Void> received = new CompletableFuture<>();

        var _ = observer.apply(sender.flush(), failure -> {
            received.completeExceptionally(failure);
            return null;
        });

        assertFailsWith(ErrorCode.MAILBOX_NOT_FOUND, received);
        assertFlushSucceeds(sender);
    }

    @Test
    void failureThatAnotherFutureHasRelayedIsNotThrownAgain() {
        Sender sender = sendToMissingMailbox();

        assertFailsWith(
                ErrorCode.MAILBOX_NOT_FOUND,
                CompletableFuture.completedFuture(null).thenCompose(_ -> sender.flush()));

        assertFlushSucceeds(sender);
    }

    @Test
    void failureOfAMinimalStageIsNotThrownAgain() {
        Sender sender = sendToMissingMailbox();

        assertFailsWith(
                ErrorCode.MAILBOX_NOT_FOUND,
                sender.flush().minimalCompletionStage().toCompletableFuture());

        assertFlushSucceeds(sender);
    }

    private Sender sendToMissingMailbox() {
        Sender sender = client.openSender().join();
        sender.send(mailbox, 1);
        return sender;
    }

    private static void assertFlushSucceeds(Sender sender) {
        assertThat(sender.flush().handle((_, failure) -> failure).join()).isNull();
    }
}
