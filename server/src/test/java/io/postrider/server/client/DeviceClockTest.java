package io.postrider.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.protocol.model.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A buffered device whose wall clock is wrong or steps. */
class DeviceClockTest extends ClientFixture {
    @ParameterizedTest
    @ValueSource(longs = {-600_000, 50_000})
    void defaultTimeIgnoresAStep(long stepMs) {
        createMailbox(mailbox, PostriderClient.defineGroup("times", """
                {
                  createBriefcase: () => [],
                  onMessage(message, ctx) { ctx.briefcase.push(message.sentAtMs); },
                }
                """));
        Sender sender = client.openSender().join();
        long startMs = System.currentTimeMillis();
        sender.send(mailbox, 1, startMs);

        shiftClock(stepMs);
        sender.send(mailbox, 2);
        long endMs = System.currentTimeMillis();

        sender.close().join();
        assertThat((Long) ((List<?>) awaitBriefcase(mailbox, "times")).getLast())
                .isBetween(startMs, endMs + 2);
    }

    @Test
    void timeAheadOfTheClusterIsRefusedAndTheSenderStaysUsable() {
        createMailbox(mailbox, RECORDER);
        Sender sender = client.openSender().join();
        shiftClock(600_000);

        assertThat(assertThrowsWith(
                        ErrorCode.INVALID_ARGUMENT,
                        () -> sender.send(mailbox, 1, System.currentTimeMillis() + 580_000)))
                .hasMessageContaining("ahead of the cluster's clock");

        sender.send(mailbox, 2, System.currentTimeMillis());
        sender.close().join();
        assertThat(awaitBriefcase(mailbox, "recorder")).isEqualTo(List.of(2));
    }

    private void shiftClock(long offsetMs) {
        client.getClock().setSource(() -> System.currentTimeMillis() + offsetMs);
    }
}
