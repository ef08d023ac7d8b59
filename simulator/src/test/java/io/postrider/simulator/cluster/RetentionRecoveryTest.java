package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.MessageHistory;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.history.HistoryGap;
import io.postrider.protocol.history.HistoryQuery;
import io.postrider.protocol.history.OffsetRange;
import io.postrider.protocol.history.Retention;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A forced recovery keeps the history that its surviving replicas have, and a read names the rest. */
final class RetentionRecoveryTest extends RecoveryTestBase {
    @BeforeEach
    void archiveFirstMessages() {
        fixture.await(fixture.getOperator().setRetention(Selector.of(NAME), Retention.ofBytes(1L << 40)));
        sendAndHandle(400);
    }

    @Test
    void lostMessagesLeaveNeitherAGapNorTheirOffsets() {
        loseChanges(() -> sendAndHandle(300), sourceShardId);
        sendAndHandle(200);
        MessageHistory history = readHistory();
        assertThat(history.gaps()).isEmpty();
        assertThat(listSequences(history)).isEqualTo(concatSequences(400, 200));
        assertThat(history.messages().get(400).offset()).isGreaterThan(700);
    }

    @Test
    void formerShardKeepsWhatItHasNotLost() {
        loseChanges(
                () -> {
                    sendAndHandle(300);
                    moveMailbox(destinationShardId);
                    sendAndHandle(200);
                },
                sourceShardId);
        // The source collects garbage meanwhile.
        fixture.runFor(30_000);
        MessageHistory history = readHistory();
        assertThat(listSequences(history)).isEqualTo(concatSequences(400, 200));
        assertThat(history.gaps()).containsExactly(new HistoryGap(new OffsetRange(400, 700), HistoryGap.Reason.LOST));
    }

    @Test
    void lostVisitToAnotherShardCostsOnlyItsArrivalEvent() {
        loseChanges(
                () -> {
                    moveMailbox(destinationShardId);
                    moveMailbox(sourceShardId);
                },
                destinationShardId);
        sendAndHandle(200);
        MessageHistory history = readHistory();
        assertThat(history.gaps()).containsExactly(new HistoryGap(new OffsetRange(400, 401), HistoryGap.Reason.LOST));
        assertThat(listSequences(history)).isEqualTo(concatSequences(400, 200));
    }

    private void sendAndHandle(int count) {
        sendMessages(count);
        fixture.await(fixture.getOperator().waitUntilHandled(Selector.of(NAME)));
    }

    private MessageHistory readHistory() {
        return fixture.await(fixture.getOperator().readMessages(NAME, HistoryQuery.ALL));
    }

    private static List<Long> listSequences(MessageHistory history) {
        return history.messages().stream().map(Message::sequence).toList();
    }

    private static List<Long> concatSequences(int... counts) {
        return IntStream.of(counts)
                .boxed()
                .flatMap(count -> LongStream.rangeClosed(1, count).boxed())
                .toList();
    }
}
