package io.postrider.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client's memory bounds, cancellation and closing while no node responds. */
class ClientOutageTest extends ClientFixture {
    private static final long LIMIT_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 16, 256L << 20);

    private Sender sender;

    @BeforeEach
    void openSender() {
        createMailbox(mailbox, RECORDER);
        sender = client.openSender().join();
    }

    @AfterEach
    void resumeCluster() {
        IntStream.range(0, 3).forEach(cluster::resumeMachine);
    }

    @Test
    void smallCallsCountWithTheirOverhead() {
        pauseCluster();
        CompletableFuture<Void> last = client.sendMessage(mailbox, 1);
        for (int count = 0; count < LIMIT_BYTES / 500 && !last.isDone(); count++) {
            last = client.sendMessage(mailbox, 1);
        }

        assertThat(last).isDone();
        assertFailsWith(ErrorCode.UNAVAILABLE, last);
        client.abort();
    }

    @Test
    void bufferedMessagesOfEndedCallsCountUntilTheyAreReleased() {
        pauseCluster();
        CompletableFuture<Void> first = client.sendMessage(mailbox, 1);
        byte[] body = new byte[500_000];
        ErrorCode code = ErrorCode.TIMEOUT;
        for (int count = 0; count < LIMIT_BYTES / body.length + 5 && code == ErrorCode.TIMEOUT; count++) {
            code = client.sendMessage(mailbox, body, CallOptions.DEFAULT.withTimeoutMs(1))
                    .handle((_, failure) -> ((PostriderException) failure).getCode())
                    .join();
        }
        assertThat(code).isEqualTo(ErrorCode.UNAVAILABLE);

        resumeCluster();
        first.join();
        sendMessages(mailbox, 2);
        assertThat(awaitBriefcase(mailbox, "recorder")).isEqualTo(List.of(1, 2));
    }

    @Test
    void cancelledCallIsNotTransmitted() {
        pauseCluster();
        List<CompletableFuture<Void>> calls = IntStream.range(0, 5)
                .mapToObj(body -> client.sendMessage(mailbox, body))
                .toList();
        waitForEventLoop();
        List.of(0, 2, 4).forEach(index -> calls.get(index).cancel(false));
        waitForEventLoop();

        resumeCluster();
        sendMessages(mailbox, 5);

        assertThat(List.of(calls.get(1), calls.get(3)))
                .allMatch(call -> call.isDone() && !call.isCompletedExceptionally());
        assertThat(awaitBriefcase(mailbox, "recorder")).isEqualTo(List.of(1, 3, 5));
    }

    @Test
    void cancelledCallThatWasTransmittedKeepsItsSequence() throws InterruptedException {
        sendMessages(mailbox, 0);
        pauseCluster();
        CompletableFuture<Void> transmitted = client.sendMessage(mailbox, 1);
        Thread.sleep(200);
        CompletableFuture<Void> second = client.sendMessage(mailbox, 2);
        waitForEventLoop();
        transmitted.cancel(false);
        CompletableFuture<Void> third = client.sendMessage(mailbox, 3);
        Thread.sleep(200);

        resumeCluster();
        CompletableFuture.allOf(second, third).join();

        assertThat(awaitBriefcase(mailbox, "recorder")).isIn(List.of(0, 1, 2, 3), List.of(0, 2, 3));
    }

    @Test
    void refusalsOfEndedThreadsAreReleased() {
        Sender full = client.openSender().join();
        pauseCluster();
        while (full.trySend(mailbox, new byte[100_000])) {}
        long initialBytes = measureHeapBytes();

        for (int round = 0; round < 100; round++) {
            try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
                IntStream.range(0, 2000).forEach(_ -> executor.execute(() -> full.trySend(mailbox, 1)));
            }
        }

        assertThat(measureHeapBytes() - initialBytes).isLessThan(15 << 20);
        client.abort();
    }

    @Test
    void closeRefusesLaterCallsAndAwaitsEarlierOnes() throws InterruptedException {
        pauseCluster();
        CompletableFuture<Void> earlier = client.sendMessage(mailbox, 1);
        CompletableFuture<Void> closure = closeInThread(client);

        CompletableFuture<Void> later = new CompletableFuture<>();
        for (int count = 0; count < 200 && !later.isDone(); count++) {
            later = client.sendMessage(mailbox, 2);
            Thread.sleep(50);
        }

        assertThat(later).isDone();
        assertFailsWith(ErrorCode.CANCELLED, later);
        resumeCluster();
        closure.join();
        assertThat(earlier).isCompleted();
    }

    @Test
    void concurrentClosesBothSucceed() {
        for (int trial = 0; trial < 20; trial++) {
            PostriderClient other = connectClient();
            other.openSender().join().send(mailbox, trial);

            CompletableFuture.allOf(closeInThread(other), closeInThread(other)).join();
        }

        assertThat(awaitBriefcase(mailbox, "recorder"))
                .isEqualTo(IntStream.range(0, 20).boxed().toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"thenCompose and orTimeout", "thenCompose and get", "handle and get"})
    void failureAfterATimeoutIsThrownByTheNextFlush(String form) {
        pauseCluster();
        sender.send(getChild("missing"), 1);
        CompletableFuture<Void> flush = sender.flush();
        CompletableFuture<?> stage = form.startsWith("handle")
                ? flush.handle((_, failure) -> failure)
                : CompletableFuture.completedFuture(1).thenCompose(_ -> flush);
        if (form.endsWith("get")) {
            assertThatThrownBy(() -> stage.get(1, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        } else {
            assertThatThrownBy(stage.orTimeout(1, TimeUnit.MILLISECONDS)::join)
                    .hasCauseInstanceOf(TimeoutException.class);
        }

        resumeCluster();
        CompletableFuture.allOf(flush).exceptionally(_ -> null).join();

        assertFailsWith(ErrorCode.MAILBOX_NOT_FOUND, sender.flush());
        sender.flush().join();
    }

    private void pauseCluster() {
        IntStream.range(0, 3).forEach(cluster::pauseMachine);
    }

    /** A flush without messages needs no node. */
    private void waitForEventLoop() {
        sender.flush().join();
    }

    private long measureHeapBytes() {
        waitForEventLoop();
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static CompletableFuture<Void> closeInThread(PostriderClient target) {
        return CompletableFuture.runAsync(target::close, Thread.ofPlatform()::start);
    }
}
