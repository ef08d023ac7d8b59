package io.postrider.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.postrider.protocol.codec.MalformedDataException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentedStreamTest {
    private final StreamPair pair = new StreamPair(1);

    /** Each pause checks that all bytes arrive without a later write. */
    @Test
    void deliversEachByteOnceAndInOrderOnAnyLink() {
        long datagramCount = 0;
        for (int seed = 0; seed < 1500; seed++) {
            StreamPair faulty = new StreamPair(seed);
            faulty.duplicateProbability = faulty.random.nextDouble(0.3);
            for (int round = 0; round < 30; round++) {
                faulty.lossProbability = faulty.random.nextInt(3) * faulty.random.nextDouble(0.3);
                faulty.maxDelayMs = 1 << faulty.random.nextInt(10);
                for (int count = faulty.random.nextInt(8); count >= 0; count--) {
                    (faulty.random.nextBoolean() ? faulty.client : faulty.server)
                            .sendBytes(1 + faulty.random.nextInt(1 << faulty.random.nextInt(12)));
                    faulty.runFor(faulty.random.nextInt(1 << faulty.random.nextInt(10)));
                }
                faulty.runFor(3000);

                assertThat(faulty.server.received.size()).as("seed %d", seed).isEqualTo(faulty.client.sent.size());
                assertThat(faulty.client.received.size()).as("seed %d", seed).isEqualTo(faulty.server.sent.size());
            }
            assertThat(faulty.server.received.toByteArray()).isEqualTo(faulty.client.sent.toByteArray());
            assertThat(faulty.client.received.toByteArray()).isEqualTo(faulty.server.sent.toByteArray());
            datagramCount += faulty.client.datagramCount;
        }
        assertThat(datagramCount).isGreaterThan(10_000);
    }

    @Test
    void sendsARareSmallCallAsTwoDatagrams() {
        makeCalls(10, 300, 200);
        resetCounts();

        assertThat(makeCalls(100, 300, 200)).isZero();
        assertThat(pair.client.socketWriteCount + pair.server.socketWriteCount).isZero();
        assertThat(pair.client.datagramCount + pair.server.datagramCount).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"300, 30", "1209, 200"})
    void sendsFrequentOrLargeCallsOnTheSocket(int requestBytes, int intervalMs) {
        makeCalls(100, requestBytes, intervalMs);

        assertThat(pair.client.datagramCount + pair.server.datagramCount).isZero();
    }

    @Test
    void delaysNoCallBehindAFirewall() {
        pair.lossProbability = 1;

        assertThat(makeCalls(3000, 300, 200)).isZero();
        assertThat(pair.client.datagramCount).isBetween(1, 10);
    }

    @Test
    void leavesALossyLinkToTheSocket() {
        pair.lossProbability = 0.03;

        assertThat(makeCalls(10_000, 300, 200)).isBetween(1, 20);
    }

    @Test
    void acknowledgesARequestWhoseResponseIsLate() {
        makeCalls(10, 300, 200);
        resetCounts();

        pair.client.sendBytes(300);
        pair.runFor(5000);

        assertThat(pair.client.socketWriteCount).isZero();
        assertThat(pair.server.datagramCount).isOne();
    }

    @ParameterizedTest
    @CsvSource({"-1, 0, 0", "1, 0, 0", "0, 1, 0", "0, 0, -1"})
    void refusesAnImpossibleSegment(long offset, long acknowledgement, int length) {
        assertThatThrownBy(() -> pair.server.stream.readSocketInput(Unpooled.buffer()
                        .writeLong(offset)
                        .writeLong(acknowledgement)
                        .writeInt(length)))
                .isInstanceOf(MalformedDataException.class);
    }

    @ParameterizedTest
    @CsvSource({"1, 0, 0, 1", "2, 0, 0, 0", "1, -1, 0, 0", "1, 1, 0, 0", "1, 0, 1, 0"})
    void ignoresAnImpossibleDatagram(long streamId, long offset, long acknowledgement, int expectedByteCount) {
        assertThat(pair.server.stream.readDatagram(Unpooled.buffer()
                        .writeLong(streamId)
                        .writeLong(offset)
                        .writeLong(acknowledgement)
                        .writeByte(7)))
                .isEqualTo(expectedByteCount);
    }

    /** Returns the number of calls that a loss delayed. */
    private int makeCalls(int callCount, int requestBytes, int intervalMs) {
        int delayedCount = 0;
        for (int index = 0; index < callCount; index++) {
            pair.client.sendBytes(requestBytes);
            boolean isDelayed = waitForBytes(pair.client, pair.server);
            pair.server.sendBytes(60);
            isDelayed |= waitForBytes(pair.server, pair.client);
            delayedCount += isDelayed ? 1 : 0;
            pair.runFor(intervalMs - 10);
        }
        return delayedCount;
    }

    private boolean waitForBytes(StreamPair.End sender, StreamPair.End receiver) {
        pair.runFor(5);
        boolean isDelayed = receiver.received.size() < sender.sent.size();
        pair.runFor(isDelayed ? 250 : 0);
        assertThat(receiver.received.size()).isEqualTo(sender.sent.size());
        return isDelayed;
    }

    private void resetCounts() {
        pair.client.socketWriteCount = 0;
        pair.server.socketWriteCount = 0;
        pair.client.datagramCount = 0;
        pair.server.datagramCount = 0;
    }
}
