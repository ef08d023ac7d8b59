package io.postrider.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.model.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubscriptionTest extends ClientFixture {
    @Test
    void resumesAfterAcknowledgedOffsetAcrossMove() {
        createMailbox(mailbox);
        sendMessages(mailbox, "a", "b", "c");
        Subscription first = client.openSubscription(mailbox, "reader").join();
        List<Message> messages = pollMessages(first, 3);
        assertFailsWith(ErrorCode.INVALID_ARGUMENT, first.acknowledge(1000));
        var _ = first.acknowledge(messages.get(1).offset());
        first.close().join();
        client.moveMailbox(selector, getSite(1)).join();

        Subscription second = client.openSubscription(mailbox, "reader").join();

        assertThat(pollMessages(second, 1)).singleElement().satisfies(message -> {
            assertThat(message.offset()).isEqualTo(messages.get(2).offset());
            assertThat(message.body().decode()).isEqualTo("c");
            assertThat(message.sequence()).isEqualTo(3);
        });
        assertThat(second.poll(10).join()).isEmpty();
        second.delete().join();
        assertThat(describeMailbox(mailbox).subscriptions()).isEmpty();
        assertFailsWith(ErrorCode.CANCELLED, second.poll(10));
    }

    @Test
    void cancelledPollLosesNoMessage() {
        createMailbox(mailbox);
        Subscription subscription = client.openSubscription(mailbox, "reader").join();
        CompletableFuture<List<Message>> poll = subscription.poll(60_000);
        client.moveMailbox(selector, getSite(2)).join();

        poll.cancel(false);
        sendMessages(mailbox, 1);

        assertThat(pollMessages(subscription, 1).getFirst().body().decode()).isEqualTo(1);
    }

    @Test
    void tailDoesNotConsume() {
        createMailbox(mailbox);
        sendMessages(mailbox, 1);
        Subscription tail = client.openTail(mailbox).join();
        sendMessages(mailbox, 2);

        assertThat(pollMessages(tail, 1))
                .map(message -> message.body().decode())
                .containsExactly(2);
        tail.close().join();

        assertThat(describeMailbox(mailbox).subscriptions()).isEmpty();
        client.attachGroup(selector, RECORDER).join();
        assertThat(awaitBriefcase(mailbox, "recorder")).isEqualTo(List.of(1, 2));
    }

    @Test
    void tailThatFillsTheBacklogEndsInsteadOfBlockingSenders() {
        createMailbox(mailbox, PostriderClient.defineGroup("empty", "{ onMessage() {} }"));
        Subscription tail = client.openTail(mailbox).join();
        Sender sender = client.openSender().join();
        for (int index = 0; index < 20; index++) {
            sender.send(mailbox, new byte[MAX_BACKLOG_BYTES / 16]);
        }

        sender.flush().join();
        assertFailsWith(ErrorCode.SUBSCRIPTION_NOT_FOUND, tail.poll(60_000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pollWhoseGetTimedOutLeavesItsPageToTheNextPoll(boolean hasPageArrived) throws Exception {
        createMailbox(mailbox);
        Subscription subscription = client.openSubscription(mailbox, "reader").join();
        var abandoned = subscription.poll(60_000);
        assertThatThrownBy(() -> abandoned.get(1, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        if (hasPageArrived) {
            sendMessages(mailbox, 1);
            while (!abandoned.isDone()) {
                Thread.sleep(10);
            }
        }

        var next = subscription.poll(10_000);
        if (hasPageArrived) {
            sendMessages(mailbox, 2);
        } else {
            sendMessages(mailbox, 1, 2);
        }

        assertFirstTwoMessagesArrive(next.join(), subscription);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pollWhoseGetWasInterruptedLeavesItsPageToTheNextPoll(boolean hasTimeout) throws Exception {
        createMailbox(mailbox);
        Subscription subscription = client.openSubscription(mailbox, "reader").join();
        var abandoned = subscription.poll(60_000);
        Thread.currentThread().interrupt();
        assertThatThrownBy(hasTimeout ? () -> abandoned.get(1, TimeUnit.MINUTES) : abandoned::get)
                .isInstanceOf(InterruptedException.class);
        sendMessages(mailbox, 1);
        while (!abandoned.isDone()) {
            Thread.sleep(10);
        }

        var next = subscription.poll(10_000);
        sendMessages(mailbox, 2);

        assertFirstTwoMessagesArrive(next.join(), subscription);
    }

    /** A page is pushed after the acknowledgement, so the second message can join the first one's. */
    private static void assertFirstTwoMessagesArrive(List<Message> firstPage, Subscription subscription) {
        List<Message> secondPage =
                firstPage.size() == 1 ? subscription.poll(10_000).join() : List.of();
        assertThat(Stream.concat(firstPage.stream(), secondPage.stream()))
                .map(message -> message.body().decode())
                .containsExactly(1, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pollWhoseGetTimedOutGivesItsOtherReadersAnEmptyPage(boolean isComposedLater) throws Exception {
        createMailbox(mailbox);
        Subscription subscription = client.openSubscription(mailbox, "reader").join();
        var first = subscription.poll(60_000);
        var stage = isComposedLater ? null : first.thenApply(List::size);
        assertThatThrownBy(() -> first.get(1, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        sendMessages(mailbox, 1);

        var pageSize = stage != null
                ? stage
                : CompletableFuture.completedFuture(null)
                        .thenCompose(_ -> first)
                        .thenApply(List::size);

        assertThat(pageSize.join()).isZero();
        assertThat(subscription.poll(60_000).join())
                .map(message -> message.body().decode())
                .containsExactly(1);
    }

    @Test
    void timedOutGetsNeitherLoseNorRepeatAPage() throws Exception {
        createMailbox(mailbox);
        Subscription subscription = client.openSubscription(mailbox, "reader").join();
        List<Integer> expected = IntStream.range(0, 200).boxed().toList();
        var sending = CompletableFuture.runAsync(
                () -> expected.forEach(body -> client.sendMessage(mailbox, body).join()));

        List<Object> bodies = new ArrayList<>();
        while (!bodies.contains(expected.getLast())) {
            var poll = subscription.poll(60_000);
            try {
                poll.get(500, TimeUnit.MICROSECONDS)
                        .forEach(message -> bodies.add(message.body().decode()));
            } catch (TimeoutException _) {
                assertThat(poll.join()).isEmpty();
            }
        }

        sending.join();
        assertThat(bodies).isEqualTo(expected);
    }

    @Test
    void pollFailsWhenMailboxIsDeletedOrClientCloses() {
        List<String> names = createChildren(2);
        var polls = names.stream()
                .map(name -> client.openSubscription(name, "reader").join().poll(60_000))
                .toList();

        client.deleteMailbox(Selector.of(names.getFirst()), true).join();
        assertFailsWith(ErrorCode.MAILBOX_NOT_FOUND, polls.getFirst());

        client.close();
        assertFailsWith(ErrorCode.CANCELLED, polls.getLast());
        assertFailsWith(ErrorCode.CANCELLED, client.listNodes());
    }
}
