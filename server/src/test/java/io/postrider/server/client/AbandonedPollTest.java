package io.postrider.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.postrider.protocol.client.ExclusiveSubscription;
import io.postrider.protocol.client.LeasedMessage;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A page that the application has not received goes to a later poll, however its future was abandoned. */
class AbandonedPollTest extends ClientFixture {
    interface Abandonment extends Consumer<CompletableFuture<? extends List<?>>> {}

    static Stream<Arguments> listCases() {
        return Stream.<Named<Abandonment>>of(
                        named("no reader", _ -> {}),
                        named("orTimeout on a stage", poll -> expireStage(poll.thenAccept(List::copyOf))),
                        named(
                                "orTimeout on a second stage",
                                poll -> expireStage(poll.thenApply(List::copyOf).thenAccept(_ -> {}))),
                        named(
                                "completeOnTimeout on a stage",
                                poll -> poll.thenApply(List::size)
                                        .completeOnTimeout(0, 1, TimeUnit.MILLISECONDS)
                                        .join()),
                        named(
                                "cancel on a stage",
                                poll -> poll.thenApply(List::size).cancel(false)),
                        named("get on a stage", poll -> expireGet(poll.thenApply(List::copyOf))),
                        named("get on allOf", poll -> expireGet(CompletableFuture.allOf(poll))),
                        named(
                                "anyOf",
                                poll -> CompletableFuture.anyOf(poll, CompletableFuture.completedFuture(1))
                                        .join()),
                        named(
                                "orTimeout after thenCompose",
                                poll -> expireStage(
                                        CompletableFuture.completedFuture(1).thenCompose(_ -> poll))))
                .flatMap(abandonment -> Stream.of(arguments(abandonment, false), arguments(abandonment, true)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void laterPollsReturnEachMessageOnce(Abandonment abandonment, boolean isExclusive) {
        createMailbox(mailbox);
        Supplier<CompletableFuture<? extends List<?>>> poller;
        if (isExclusive) {
            ExclusiveSubscription subscription =
                    client.openExclusiveSubscription(selector, "reader").join();
            poller = () -> subscription.poll(60_000);
        } else {
            Subscription subscription =
                    client.openSubscription(mailbox, "reader").join();
            poller = () -> subscription.poll(60_000);
        }
        CompletableFuture<? extends List<?>> abandoned = poller.get();
        abandonment.accept(abandoned);
        sendMessages(mailbox, 1);
        CompletableFuture.allOf(abandoned).join();
        sendMessages(mailbox, 2);

        List<Object> bodies = new ArrayList<>();
        while (!bodies.contains(2)) {
            bodies.addAll(decodeBodies(poller.get().join()));
        }

        assertThat(bodies).containsExactly(1, 2);
        assertThat(abandoned.join()).isEmpty();
    }

    @Test
    void pageThatAnotherFutureRelaysIsNotRepeatedOnceItIsRead() {
        createMailbox(mailbox);
        Subscription subscription = client.openSubscription(mailbox, "reader").join();
        sendMessages(mailbox, 1);
        List<Message> page = CompletableFuture.completedFuture(1)
                .thenCompose(_ -> subscription.poll(60_000))
                .join();
        assertThat(decodeBodies(page)).containsExactly(1);

        sendMessages(mailbox, 2);

        assertThat(decodeBodies(subscription.poll(60_000).join())).containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timeoutDuringAFunctionKeepsItsResult(boolean usesGet) throws Exception {
        createMailbox(mailbox);
        Subscription subscription = client.openSubscription(mailbox, "reader").join();
        CompletableFuture<Void> read = new CompletableFuture<>();
        CompletableFuture<List<Object>> stage = subscription.poll(60_000).thenApply(page -> {
            List<Object> bodies = decodeBodies(page);
            read.complete(null);
            IntStream.range(0, 100).forEach(_ -> LockSupport.parkNanos(1_000_000));
            return bodies;
        });
        var _ = client.sendMessage(mailbox, 1);
        read.join();

        assertThat(
                        usesGet
                                ? stage.get(1, TimeUnit.MILLISECONDS)
                                : stage.orTimeout(1, TimeUnit.MILLISECONDS).join())
                .containsExactly(1);
    }

    @Test
    void pagesThatAreReadOnlyAfterTheNextPollStillDeliver() {
        createMailbox(mailbox);
        Subscription subscription = client.openSubscription(mailbox, "reader").join();
        sendMessages(mailbox, 1);
        CompletableFuture<List<Message>> queued = subscription.poll(60_000);
        CompletableFuture.allOf(queued).join();

        List<Object> bodies = new ArrayList<>();
        for (int pollCount = 0; pollCount < 30 && bodies.isEmpty(); pollCount++) {
            CompletableFuture<List<Message>> next = subscription.poll(100);
            CompletableFuture.allOf(next).join();
            bodies.addAll(decodeBodies(queued.join()));
            queued = next;
        }

        assertThat(bodies).containsExactly(1);
        assertThat(queued.join()).isEmpty();
    }

    private static List<Object> decodeBodies(List<?> page) {
        return page.stream()
                .map(item -> item instanceof LeasedMessage leased ? leased.message() : (Message) item)
                .map(message -> message.body().decode())
                .toList();
    }

    private static void expireStage(CompletableFuture<?> stage) {
        assertThatThrownBy(stage.orTimeout(1, TimeUnit.MILLISECONDS)::join).hasCauseInstanceOf(TimeoutException.class);
    }

    private static void expireGet(CompletableFuture<?> stage) {
        assertThatThrownBy(() -> stage.get(1, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
    }
}
