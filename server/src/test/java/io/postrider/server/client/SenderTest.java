package io.postrider.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.client.DeviceWait;
import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.value.Values;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SenderTest extends ClientFixture {
    @Test
    void carriesEveryValueType() {
        createMailbox(mailbox, RECORDER);
        List<Object> body = Arrays.asList(
                null,
                true,
                1.5,
                Double.NaN,
                BigInteger.TEN.pow(30),
                "é😀",
                Instant.ofEpochMilli(5),
                Set.of(1),
                Map.of("key", List.of()));

        sendMessages(mailbox, body);

        assertThat(awaitBriefcase(mailbox, "recorder")).isEqualTo(List.of(body));
    }

    @Test
    void waitOfADeviceBlocksOnlyItsOwnSender() throws InterruptedException {
        GroupSpec watchdog = PostriderClient.defineGroup("watchdog", """
                {
                  createBriefcase: () => [],
                  onMessage({ body }, ctx) { body === 'end' ? ctx.cancelTimer('silence') : ctx.setTimer('silence', 3000); },
                  onTimer(name, ctx) { ctx.briefcase.push(name); },
                }
                """);
        List<String> names = createChildren(2, watchdog);
        List<Sender> senders =
                names.stream().map(name -> client.openSender(name).join()).toList();
        senders.forEach(Sender::representDevice);
        senders.forEach(sender -> sender.send(sender.getName(), "heartbeat"));
        DeviceWait wait = senders.getFirst().startDeviceWait();
        Thread.sleep(4500);
        wait.end();
        senders.forEach(sender -> sender.send(sender.getName(), "end"));
        senders.forEach(sender -> sender.close().join());

        assertThat(awaitBriefcase(names.getFirst(), "watchdog")).isEqualTo(List.of());
        assertThat(awaitBriefcase(names.getLast(), "watchdog")).isEqualTo(List.of("silence"));
    }

    @Test
    void namedSenderFencesEarlierInstanceAndContinuesNumbering() {
        createMailbox(mailbox, RECORDER);
        Sender first = client.openSender(mailbox).join();
        assertThat(first.getLastSequence(mailbox).join()).isZero();
        first.send(mailbox, "a");
        first.send(mailbox, "b");
        first.flush().join();
        AtomicLong acknowledgedSequence = new AtomicLong();

        try (PostriderClient rebooted = connectClient()) {
            Sender second = rebooted.openSender(mailbox).join();
            assertThat(second.getLastSequence(mailbox).join()).isEqualTo(2);
            first.send(mailbox, "stale");
            assertFailsWith(ErrorCode.SENDER_FENCED, first.flush());
            second.getChannel(mailbox).setListener(acknowledgedSequence::set);
            second.send(mailbox, "c");
        }

        assertThrowsWith(ErrorCode.SENDER_FENCED, () -> first.send(mailbox, "stale"));
        assertThat(acknowledgedSequence).hasValue(3);
        assertThat(awaitBriefcase(mailbox, "recorder")).isEqualTo(List.of("a", "b", "c"));
    }

    @Test
    void fencesAtOnceWithinOneClient() {
        createMailbox(mailbox);
        Sender first = client.openSender(mailbox).join();
        first.send(mailbox, 1);
        first.flush().join();

        client.openSender(mailbox).join();

        assertThrowsWith(ErrorCode.SENDER_FENCED, () -> first.send(getChild("unused"), 1));
        // The fenced instance lost no message, so closing it is not an error.
        client.close();
    }

    @Test
    void reportsRecreatedMailboxBeforeSendingToIt() {
        createMailbox(mailbox);
        Sender sender = client.openSender().join();
        sender.openChannels(List.of(mailbox)).join();
        sendMessages(mailbox, "old");
        client.deleteMailbox(selector, true).join();
        createMailbox(mailbox, RECORDER);

        sender.send(mailbox, "refused");
        PostriderException exception = assertFailsWith(ErrorCode.SENDER_EXPIRED, sender.flush());
        sendMessages(mailbox, "single");
        sender.send(mailbox, "reopened");
        sender.flush().join();

        assertThat(exception.getOutcome()).isEqualTo(PostriderException.Outcome.NOT_APPLIED);
        assertThat(awaitBriefcase(mailbox, "recorder")).isEqualTo(List.of("single", "reopened"));
    }

    @Test
    void failureThatNoCallerHasSeenIsReportedAgain() throws InterruptedException {
        PostriderClient other = connectClient();
        Sender sender = other.openSender().join();
        sender.send(getChild("missing"), 1);
        waitUntilDone(sender.flush());
        assertFailsWith(ErrorCode.MAILBOX_NOT_FOUND, sender.flush());
        sender.flush().join();

        sender.send(getChild("missing"), 2);
        waitUntilDone(sender.close());
        assertThrowsWith(ErrorCode.MAILBOX_NOT_FOUND, other::close);
    }

    @Test
    void onlyAStageThatReceivesTheFailureCountsAsItsReport() throws InterruptedException {
        Sender sender = client.openSender().join();
        sender.send(getChild("missing"), 1);
        waitUntilDone(sender.flush().thenRun(() -> {}).orTimeout(1, TimeUnit.HOURS));
        waitUntilDone(sender.flush().completeOnTimeout(null, 1, TimeUnit.HOURS));
        assertFailsWith(ErrorCode.MAILBOX_NOT_FOUND, sender.flush().thenRun(() -> {}));
        sender.flush().join();

        sender.send(getChild("missing"), 2);
        sender.flush().exceptionally(_ -> null).join();
        sender.flush().join();
    }

    @Test
    void clientReportsTheFailureOfACloseThatTheCallerCompleted() {
        PostriderClient other = connectClient();
        Sender sender = other.openSender().join();
        sender.send(getChild("missing"), 1);
        sender.close().complete(null);
        assertThrowsWith(ErrorCode.MAILBOX_NOT_FOUND, other::close);
    }

    @Test
    void handlerThatReceivesOnlyATimeoutIsNoReport() throws InterruptedException {
        Sender sender = fillBacklog(client);
        CompletableFuture<Void> flush = sender.flush();
        flush.thenRun(() -> {})
                .orTimeout(1, TimeUnit.MILLISECONDS)
                .exceptionally(_ -> null)
                .join();
        client.openSender(sender.getName()).join();
        waitUntilDone(flush);
        assertFailsWith(ErrorCode.SENDER_FENCED, sender.flush());
    }

    @Test
    void clientReportsTheMessagesThatACancelledCloseDiscarded() throws InterruptedException {
        PostriderClient other = connectClient();
        Sender sender = fillBacklog(other);
        CompletableFuture<Void> close = sender.close();
        // The loop runs calls in order, so the close has begun after this one, and has ended after the next.
        other.openSender().join();
        close.cancel(false);
        other.openSender().join();
        assertThrowsWith(ErrorCode.CANCELLED, other::close);
    }

    @Test
    void blockedFlushAfterSetControllerIsNoSilenceOfSendMessage() {
        String watched = getChild("watched");
        createMailbox(watched, PostriderClient.defineGroup("watchdog", """
                { createBriefcase: () => [],
                  onMessage(message, ctx) { ctx.briefcase.push(message.body); ctx.setTimer('silence', 3000); },
                  onTimer(name, ctx) { ctx.briefcase.push(name); } }"""));
        PostriderClient other = connectClient();
        Sender sender = fillBacklog(other);
        other.sendMessage(watched, 1).join();
        other.setController(ControllerScope.ofMailbox(mailbox), null).join();
        assertFailsWith(ErrorCode.BACKLOG_FULL, sender.flush(CallOptions.DEFAULT.withTimeoutMs(4000)));
        other.sendMessage(watched, 2).join();
        other.abort();

        assertThat(awaitBriefcase(watched, "watchdog").toString()).startsWith("[1, 2");
    }

    private Sender fillBacklog(PostriderClient owner) {
        createMailbox(mailbox);
        Sender sender = owner.openSender(mailbox).join();
        for (int index = 0; index < MAX_BACKLOG_BYTES / 100_000 + 3; index++) {
            sender.send(mailbox, new byte[100_000]);
        }
        return sender;
    }

    private static void waitUntilDone(Future<?> future) throws InterruptedException {
        while (!future.isDone()) {
            Thread.sleep(10);
        }
    }

    @Test
    void closeFlushesAndReleasesChannels() {
        createMailbox(mailbox, RECORDER);
        Sender sender;
        try (PostriderClient other = connectClient()) {
            sender = other.openSender().join();
            sender.send(mailbox, 1);
            var _ = other.sendMessage(mailbox, 1);
        }

        assertThat(awaitBriefcase(mailbox, "recorder")).isEqualTo(List.of(1, 1));
        assertThat(describeMailbox(mailbox).channelCount()).isZero();
        assertThrowsWith(ErrorCode.CANCELLED, () -> sender.send(mailbox, 2));
    }

    @Test
    void closeReportsUndeliveredMessages() {
        assertFailsWith(ErrorCode.MAILBOX_NOT_FOUND, client.sendMessage(mailbox, 1));
        client.openSender().join().send(mailbox, 1);

        assertThat(assertThrowsWith(ErrorCode.MAILBOX_NOT_FOUND, client::close)).hasMessageContaining(mailbox);
    }

    @Test
    void fullBacklogBlocksOnlyItsMailboxAndLosesNothing() {
        createMailbox(mailbox);
        createMailbox(getChild("other"));
        Sender sender = client.openSender().join();
        byte[] body = new byte[MAX_BACKLOG_BYTES / 16];
        int sentCount = 0;
        for (; sentCount < 16; sentCount++) {
            sender.send(mailbox, body);
        }
        sender.flush().join();
        while (sender.trySend(mailbox, body)) {
            sentCount++;
        }

        PostriderException refusal = assertFailsWith(ErrorCode.BACKLOG_FULL, client.sendMessage(mailbox, 1));
        assertThat(refusal.isRetryable()).isTrue();
        assertThat(refusal).hasMessageContaining("maxBacklogBytes is " + MAX_BACKLOG_BYTES);
        assertFailsWith(ErrorCode.BACKLOG_FULL, sender.flush(CallOptions.DEFAULT.withTimeoutMs(100)));
        Thread.currentThread().interrupt();
        assertThrowsWith(ErrorCode.CANCELLED, () -> sender.send(mailbox, body));
        assertThat(Thread.interrupted()).isTrue();
        sender.send(getChild("other"), 1);
        pollMessages(client.openSubscription(getChild("other"), "reader").join(), 1);

        String source = "{ createBriefcase: () => [0], onMessage(message, ctx) { ctx.briefcase[0]++; } }";
        client.attachGroup(selector, PostriderClient.defineGroup("counter", source))
                .join();
        sender.send(mailbox, body);
        sender.close().join();
        assertThat(awaitBriefcase(mailbox, "counter")).isEqualTo(List.of(sentCount + 1));
    }

    @Test
    void checksLimitsBeforeSending() {
        createMailbox(mailbox);
        Sender sender = client.openSender().join();
        int maxBytes = client.getLimits().maxMessageBytes();
        int overheadBytes = Values.encode(new byte[maxBytes]).length - maxBytes;
        Object nested = 1;
        for (int depth = 0; depth < 64; depth++) {
            nested = List.of(nested);
        }

        sender.send(mailbox, new byte[maxBytes - overheadBytes]);
        sender.send(mailbox, nested);

        assertThat(assertThrowsWith(
                        ErrorCode.LIMIT_EXCEEDED, () -> sender.send(mailbox, new byte[maxBytes - overheadBytes + 1])))
                .hasMessageContainingAll(maxBytes + 1 + " bytes", "maxMessageBytes");
        assertFailsWith(ErrorCode.LIMIT_EXCEEDED, client.sendMessage(mailbox, List.of(nested)));
        assertThrowsWith(ErrorCode.LIMIT_EXCEEDED, () -> sender.send("é".repeat(129), 1));
        assertThrowsWith(ErrorCode.INVALID_ARGUMENT, () -> sender.send(mailbox, new Object()));
        assertThrowsWith(ErrorCode.INVALID_ARGUMENT, () -> sender.send(getChild("*"), 1));
        assertThrowsWith(
                ErrorCode.INVALID_ARGUMENT, () -> sender.getChannel(mailbox).send(new byte[0], 0, 0));
        sender.flush().join();
        assertThat(sender.getLastSequence(mailbox).join()).isEqualTo(2);
    }

    @Test
    void sendMessageAfterARecreationDoesNotShareTheRefusalOfAnEarlierCall() {
        try (PostriderClient device = connectClient()) {
            Thread testThread = Thread.currentThread();
            for (String name : createChildren(20)) {
                CompletableFuture<Void> paused = new CompletableFuture<>();
                CompletableFuture<Void> resumed = new CompletableFuture<>();
                var _ = device.sendMessage(name, "first");
                // Blocks the device's event loop while its channel opens.
                var _ = device.describeMailbox("absent").thenRun(() -> {
                    paused.complete(null);
                    if (Thread.currentThread() != testThread) {
                        resumed.completeOnTimeout(null, 1, TimeUnit.MINUTES).join();
                    }
                });
                paused.join();
                client.deleteMailbox(Selector.of(name), true).join();
                createMailbox(name);
                CompletableFuture<Void> second = device.sendMessage(name, "second");
                resumed.complete(null);
                assertThat(second).succeedsWithin(1, TimeUnit.MINUTES);
            }
        }
    }
}
