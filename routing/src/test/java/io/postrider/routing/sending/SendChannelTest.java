package io.postrider.routing.sending;

import static io.postrider.routing.ModelCluster.getDataShard;
import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.ModelCluster;
import io.postrider.routing.ModelShards.ModelMailbox;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All durations are in virtual time, with a round trip of 1 ms. */
class SendChannelTest {
    private ModelCluster cluster = new ModelCluster(1);

    @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
    void deliversOnceAndInOrderUnderFaultsMovesAndFailovers(@ForAll long seed) {
        cluster = new ModelCluster(seed);
        RandomGenerator random = new SplittableRandom(~seed);
        cluster.lossProbability = random.nextBoolean() ? 0 : random.nextDouble(0.2);
        cluster.duplicationProbability = random.nextDouble(0.2);
        cluster.maxJitterMicros = 1 << random.nextInt(17);
        List<ModelMailbox> mailboxes = IntStream.range(0, 3)
                .mapToObj(index -> cluster.shards.createMailbox("box" + index, getDataShard(index)))
                .toList();
        List<RecordingChannel> channels = IntStream.range(0, 6)
                .mapToObj(index -> new RecordingChannel(createSession(), "box" + index % 3))
                .toList();
        for (int step = 0; step < 300; step++) {
            ModelMailbox mailbox = mailboxes.get(random.nextInt(3));
            switch (random.nextInt(16)) {
                case 0, 1 -> cluster.shards.moveMailbox(mailbox, getDataShard(random.nextInt(3)));
                case 2 -> cluster.setLeader(random.nextInt(getDataShard(3)), random.nextInt(3));
                case 3 -> mailbox.full = random.nextInt(4) == 0;
                case 4 -> cluster.nodes.get(random.nextInt(3)).frozen = random.nextInt(6) == 0;
                case 5 -> cluster.nodes.get(random.nextInt(3)).crashed = random.nextInt(6) == 0;
                default -> channels.get(random.nextInt(6)).sendValues(1 + random.nextInt(8), 4 << random.nextInt(13));
            }
            cluster.loop.runFor(1L << random.nextInt(21), TimeUnit.MICROSECONDS);
        }
        cluster.lossProbability = 0;
        mailboxes.forEach(mailbox -> mailbox.full = false);
        cluster.nodes.forEach(node -> node.frozen = node.crashed = false);

        waitUntilIdle();

        for (RecordingChannel channel : channels) {
            assertThat(channel.acknowledgedSequence).isEqualTo(channel.sentCount);
            assertThat(channel.getSavedValues())
                    .isEqualTo(
                            IntStream.rangeClosed(1, channel.sentCount).boxed().toList());
        }
    }

    @Test
    void sendsLoneMessageAtOnce() {
        RecordingChannel channel = openWarmChannel("box", 1);

        assertThat(channel.sendAndAwait()).isEqualTo(1);
    }

    @Test
    void reportsOnlyTheFirstThrottlingOfAMessage() {
        RecordingChannel channel = openWarmChannel("box", 1);
        for (int expectedCount = 1; expectedCount <= 2; expectedCount++) {
            channel.mailbox.isThrottled = true;
            channel.sendValues(1, 4);
            cluster.loop.runFor(1, TimeUnit.SECONDS);
            channel.mailbox.isThrottled = false;
            channel.awaitAcknowledgement();

            assertThat(channel.throttlingCount).isEqualTo(expectedCount);
        }
    }

    @Test
    void throttledChannelRetriesWithOneMessage() {
        RecordingChannel channel = openWarmChannel("box", 1);
        channel.mailbox.isThrottled = true;
        channel.sendValues(100, 100);
        cluster.loop.runFor(100, TimeUnit.MILLISECONDS);
        cluster.requests.clear();
        cluster.loop.runFor(1, TimeUnit.SECONDS);

        assertThat(cluster.requests)
                .filteredOn(DataRequest.Append.class::isInstance)
                .isNotEmpty()
                .allMatch(request -> ((DataRequest.Append) request).runs().length() < 200);
        channel.mailbox.isThrottled = false;
        channel.awaitAcknowledgement();
    }

    @Test
    void batchesAcrossSendersAtHighRates() {
        List<RecordingChannel> channels = IntStream.range(0, 50)
                .mapToObj(index -> openWarmChannel("box" + index, 1))
                .toList();

        for (int index = 0; index < 10_000; index++) {
            channels.get(index % 50).sendValues(1, 100);
            cluster.loop.runFor(10, TimeUnit.MICROSECONDS);
        }
        channels.forEach(RecordingChannel::awaitAcknowledgement);

        assertThat(cluster.countRequests(DataRequest.Append.class)).isLessThan(60);
    }

    @Test
    void findsSuccessorOfFrozenLeaderSoonAfterItsElection() {
        RecordingChannel channel = openWarmChannel("box", 1);
        cluster.nodes.get(1).frozen = true;
        channel.sendValues(1, 4);
        cluster.loop.runFor(1, TimeUnit.SECONDS);

        cluster.setLeader(getDataShard(1), 2);

        assertThat(channel.awaitAcknowledgement()).isLessThan(50);
    }

    @Test
    void reducesPingRateDuringLongOutage() {
        RecordingChannel channel = openWarmChannel("box", 1);
        cluster.nodes.get(1).crashed = true;
        channel.sendValues(1, 4);
        cluster.loop.runFor(1, TimeUnit.MINUTES);
        cluster.requests.clear();

        cluster.loop.runFor(1, TimeUnit.MINUTES);

        assertThat(cluster.requests).hasSizeBetween(100, 250);
    }

    @Test
    void doesNotResendLargeBatchToSlowLeader() {
        RecordingChannel channel = openWarmChannel("box", 1);
        cluster.appendDelayMs = 5000;

        channel.sendValues(1, 256 << 10);
        channel.awaitAcknowledgement();

        assertThat(cluster.countRequests(DataRequest.Append.class)).isEqualTo(1);
    }

    @Test
    void fullMailboxDoesNotDelayAnotherOnItsShard() {
        RecordingChannel blocked = openWarmChannel("blocked", 1);
        RecordingChannel other = openWarmChannel("other", 1);
        blocked.mailbox.full = true;
        blocked.sendValues(10_000, 1000);
        cluster.loop.runFor(100, TimeUnit.MILLISECONDS);

        assertThat(other.sendAndAwait()).isLessThan(5);
        assertThat(blocked.channel.getStallReason().code()).isEqualTo(ErrorCode.BACKLOG_FULL);

        blocked.mailbox.full = false;
        blocked.awaitAcknowledgement();
        assertThat(blocked.channel.getStallReason()).isNull();
    }

    @Test
    void resumesWithinRoundTripsOfArrival() {
        RecordingChannel channel = openWarmChannel("box", 1);

        cluster.shards.moveMailbox(channel.mailbox, getDataShard(2));

        assertThat(channel.sendAndAwait()).isLessThanOrEqualTo(5);
    }

    @Test
    void followsMailboxThatLeftAnUnreachableShard() {
        RecordingChannel channel = openWarmChannel("box", 1);
        cluster.shards.moveMailbox(channel.mailbox, getDataShard(2));
        cluster.nodes.get(1).frozen = true;

        assertThat(channel.sendAndAwait()).isLessThan(5000);
        waitUntilIdle();
    }

    @Test
    void reportsRecreatedMailboxAsExpiredAndNotApplied() {
        RecordingChannel channel = openWarmChannel("box", 1);
        cluster.shards.deleteMailbox("box");
        ModelMailbox recreated = cluster.shards.createMailbox("box", getDataShard(1));

        assertThat(channel.sendAndAwaitFailure()).isEqualTo(ErrorCode.SENDER_EXPIRED);
        assertThat(channel.inDoubt).isFalse();
        assertThat(recreated.valuesBySender).isEmpty();
    }

    /** Without the doubt, {@code sendMessage} would send the message to the new mailbox. */
    @Test
    @ExpectedToFail(value = "K50", withExceptions = AssertionError.class)
    void reportsNoDoubtIfTheMailboxWasRecreatedBeforeARetransmittedSend() {
        RecordingChannel channel = openWarmChannel("box", 1);
        cluster.shards.deleteMailbox("box");
        cluster.shards.createMailbox("box", getDataShard(2));
        cluster.nodes.get(1).frozen = true;

        channel.sendAndAwaitFailure();

        assertThat(channel.inDoubt).isFalse();
    }

    @Test
    void reportsNoDoubtIfTheDirectoryAnswersBeforeTheLastRefusal() {
        RecordingChannel channel = openWarmChannel("box", 1);
        cluster.shards.deleteMailbox("box");
        cluster.shards.createMailbox("box", getDataShard(2));
        cluster.appendDelayMs = 50;
        channel.sendValues(1, 4);
        cluster.loop.runFor(30, TimeUnit.MILLISECONDS);

        assertThat(channel.sendAndAwaitFailure()).isEqualTo(ErrorCode.SENDER_EXPIRED);

        assertThat(cluster.countRequests(DataRequest.Append.class)).isEqualTo(2);
        assertThat(channel.inDoubt).isFalse();
    }

    @Test
    void reportsDoubtWhenAcknowledgementWasLost() {
        RecordingChannel channel = openWarmChannel("box", 1);
        cluster.appendDelayMs = 60_000;
        channel.sendValues(1, 4);
        cluster.loop.runUntil(() -> channel.getSavedValues().size() == 2);
        cluster.appendDelayMs = 0;
        cluster.shards.deleteMailbox("box");

        cluster.loop.runUntil(() -> channel.failure != null);

        assertThat(channel.failure.code()).isEqualTo(ErrorCode.MAILBOX_NOT_FOUND);
        assertThat(channel.inDoubt).isTrue();
    }

    @Test
    void distinguishesFencingFromExpiry() {
        cluster.shards.createMailbox("expired", getDataShard(1));
        cluster.shards.createMailbox("fenced", getDataShard(1));
        SenderSession session = openSession("device");
        RecordingChannel expired = new RecordingChannel(session, "expired");
        RecordingChannel fenced = new RecordingChannel(session, "fenced");
        expired.sendAndAwait();
        fenced.sendAndAwait();

        expired.mailbox.channels.clear();
        fenced.mailbox.channels.clear();
        fenced.mailbox.channels.put(99, new SenderIdentity(SenderIdentity.Kind.NAMED, "device", 99, ""));

        assertThat(expired.sendAndAwaitFailure()).isEqualTo(ErrorCode.SENDER_EXPIRED);
        assertThat(session.isFenced()).isFalse();
        assertThat(fenced.sendAndAwaitFailure()).isEqualTo(ErrorCode.SENDER_FENCED);
        assertThat(session.isFenced()).isTrue();
    }

    @Test
    void fencesEarlierInstanceOnSameLoopAtOnce() {
        cluster.shards.createMailbox("box", getDataShard(1));
        RecordingChannel channel = new RecordingChannel(openSession("device"), "box");
        channel.sendAndAwait();

        openSession("device");

        assertThat(channel.failure.code()).isEqualTo(ErrorCode.SENDER_FENCED);
    }

    private SenderSession createSession() {
        return SenderSession.createUnnamed(cluster.router.getSendContext(), "");
    }

    private SenderSession openSession(String name) {
        CompletableFuture<SenderSession> session = new CompletableFuture<>();
        SenderSession.open(
                cluster.router.getSendContext(),
                name,
                "",
                session::complete,
                failure -> session.completeExceptionally(new AssertionError(failure)));
        return cluster.loop.awaitResult(session);
    }

    /** The reporter would poll for ever. */
    private void waitUntilIdle() {
        cluster.router.getSendContext().reporter.close(() -> {});
        cluster.loop.runUntil(cluster.loop::isIdle);
    }

    private RecordingChannel openWarmChannel(String mailbox, int nodeIndex) {
        cluster.shards.createMailbox(mailbox, getDataShard(nodeIndex));
        RecordingChannel channel = new RecordingChannel(createSession(), mailbox);
        channel.sendAndAwait();
        waitUntilIdle();
        cluster.requests.clear();
        return channel;
    }

    /** Sends the values 1, 2, 3 and so on. */
    private final class RecordingChannel implements ClusterAccess.ChannelListener {
        final SenderSession session;
        final ModelMailbox mailbox;
        final SendChannel channel;
        int sentCount;
        int throttlingCount;
        long acknowledgedSequence;
        Failure failure;
        boolean inDoubt;

        RecordingChannel(SenderSession session, String name) {
            this.session = session;
            mailbox = cluster.shards.directory.get(name);
            channel = session.openChannel(name, this);
        }

        List<Integer> getSavedValues() {
            return mailbox.getValues(session.getIdentity());
        }

        void sendValues(int count, int bodyBytes) {
            byte[] body = new byte[bodyBytes];
            for (int index = 0; index < count; index++) {
                LittleEndian.putInt(body, 0, ++sentCount);
                channel.send(body);
            }
        }

        long awaitAcknowledgement() {
            return cluster.loop.runUntil(() -> acknowledgedSequence == sentCount);
        }

        long sendAndAwait() {
            sendValues(1, 4);
            return awaitAcknowledgement();
        }

        ErrorCode sendAndAwaitFailure() {
            sendValues(1, 4);
            cluster.loop.runUntil(() -> failure != null);
            return failure.code();
        }

        @Override
        public void onAcknowledged(long sequence) {
            assertThat(sequence)
                    .isGreaterThan(acknowledgedSequence)
                    .isLessThanOrEqualTo(getSavedValues().size());
            acknowledgedSequence = sequence;
        }

        @Override
        public void onFirstThrottling() {
            throttlingCount++;
        }

        @Override
        public void onFailed(Failure failure, boolean inDoubt) {
            this.failure = failure;
            this.inDoubt = inDoubt;
        }
    }
}
