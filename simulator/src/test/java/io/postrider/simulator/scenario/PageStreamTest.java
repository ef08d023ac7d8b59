package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Message;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.replication.wire.Envelope;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader pushes the pages of a subscription, and the reader gets each message once whatever happens to that stream. */
class PageStreamTest {
    private static final String MAILBOX = "results";
    private static final int MESSAGE_INTERVAL_MS = 20;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedMachine owner = scenario.getMachine(0);
    private final MailboxHistory mailbox = scenario.createMailbox(MAILBOX, owner);
    private final SimulatedClient reader = cluster.addClient(Role.OPERATOR);
    private final Subscription subscription = cluster.await(reader.operations().openSubscription(MAILBOX, "reader"));
    private final SendStream stream = scenario.openStream(MAILBOX);
    private final List<Long> sequences = new ArrayList<>();
    private final CompletableFuture<Void> pollFailure = new CompletableFuture<>();
    private long sentCount = 1;
    private int fetchCount;
    private int heartbeatCount;
    private long pageBytes;

    @BeforeEach
    void countFrames() {
        cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            switch (type) {
                case REQUEST ->
                    fetchCount += RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Fetch ? 1 : 0;
                case RESPONSE -> {
                    if (ResponseFrame.CODEC.decode(frame).response() instanceof DataResponse.Page page) {
                        pageBytes += page.records().length();
                    }
                }
                case REPLICATION ->
                    heartbeatCount += (int) Envelope.decodeFrame(frame).stream()
                            .filter(envelope -> envelope.shardId() == mailbox.shardId
                                    && envelope.message() instanceof io.postrider.replication.wire.Message.Append
                                    && envelope.entries().isEmpty())
                            .count();
            }
            return true;
        });
        // Streams then have their full duration.
        scenario.scheduler.runFor(10_000);
    }

    @Test
    void pagesNeedNeitherRequestsNorHeartbeats() {
        pollContinuously();
        sendMessages(10);
        fetchCount = 0;
        heartbeatCount = 0;

        sendMessages(500);

        assertReceivedAll(MESSAGE_INTERVAL_MS);
        assertThat(fetchCount).isLessThanOrEqualTo(2);
        // Two followers get a periodic one every 300 ms.
        assertThat(heartbeatCount).isLessThan(80);
    }

    @Test
    void streamStopsWhenItsReaderDoes() {
        cluster.await(subscription.poll(1000));
        for (int index = 0; index < 80; index++) {
            stream.sendMessage(50_000);
            scenario.waitUntilAnswered(stream);
        }
        assertThat(pageBytes).isBetween(1L << 20, (2L << 20) + 100_000);

        sequences.add(1L);
        sentCount += 80;
        pollContinuously();
        assertReceivedAll(1000);
    }

    @Test
    void lostRepeatedAndDelayedPagesLeaveNoGap() {
        cluster.getNetwork().addFilter((_, _, type, frame, delivery) -> {
            if (type != FrameType.RESPONSE
                    || !(ResponseFrame.CODEC.decode(frame).response() instanceof DataResponse.Page)) {
                return true;
            }
            if (scenario.scheduler.drawChance(0.1)) {
                scenario.scheduler.scheduleMs(2 * MESSAGE_INTERVAL_MS, delivery);
            }
            return scenario.scheduler.drawChance(0.9);
        });
        pollContinuously();
        sendMessages(500);
        assertReceivedAll(10_000);
    }

    @Test
    void streamFollowsMoves() {
        pollContinuously();
        for (int index = 1; index <= 6; index++) {
            CompletableFuture<?> move = scenario.startMove(MAILBOX, scenario.getMachine(index % 3));
            sendMessages(20);
            cluster.await(move);
            assertReceivedAll(2 * MESSAGE_INTERVAL_MS);
        }
    }

    @Test
    void newLeaderContinuesAtTheReadersOffset() {
        pollContinuously();
        sendMessages(100);
        long bytesPerMessage = pageBytes / sentCount;

        owner.pause();
        sendMessages(40);

        assertReceivedAll(2 * MESSAGE_INTERVAL_MS);
        assertThat(pageBytes).isLessThan((sentCount + 10) * bytesPerMessage);
    }

    @Test
    void pagesPassThroughARelay() {
        pollContinuously();
        sendMessages(10);
        reader.host().blockFramesTo(owner.getHost());
        owner.getHost().blockFramesTo(reader.host());
        sendMessages(100);
        fetchCount = 0;

        sendMessages(100);

        assertReceivedAll(2 * MESSAGE_INTERVAL_MS);
        assertThat(scenario.getLeaderMachine(mailbox.shardId)).isSameAs(owner);
        assertThat(fetchCount).isLessThanOrEqualTo(2);
    }

    @Test
    void deletionEndsTheStream() {
        pollContinuously();
        sendMessages(10);
        cluster.await(scenario.operator.deleteMailbox(Selector.of(MAILBOX), true));
        scenario.assertFailure(pollFailure, ErrorCode.MAILBOX_NOT_FOUND, MAILBOX);
    }

    @Test
    void shortPollFindsASavedMessageWhosePageWasLost() {
        cluster.await(subscription.poll(1000));
        boolean[] hasDropped = {false};
        cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            boolean isDropped = !hasDropped[0]
                    && type == FrameType.RESPONSE
                    && DataResponse.Page.isPartialPage(
                            ResponseFrame.CODEC.decode(frame).response());
            hasDropped[0] |= isDropped;
            return !isDropped;
        });
        scenario.sendMessages(stream, 1);

        assertThat(cluster.await(subscription.poll(0)))
                .extracting(Message::sequence)
                .containsExactly(2L);
        assertThat(hasDropped[0]).isTrue();
    }

    @Test
    void entryFromBeforeTheRequestDoesNotConfirmTheLeader() {
        NodeInfo leader = cluster.findLeader(mailbox.shardId).getNode().getInfo();
        List<Runnable> heldFrames = new ArrayList<>();
        SimulatedNetwork.FrameFilter filter = (_, destination, type, _, delivery) ->
                type != FrameType.REPLICATION || destination.getNodeId() != leader.id() || !heldFrames.add(delivery);
        cluster.getNetwork().addFilter(filter);
        sendMessages(1);
        List<Runnable> earlierFrames = List.copyOf(heldFrames);
        CompletableFuture<Response> response = new CompletableFuture<>();
        var fetch = new DataRequest.Fetch(mailbox.id, "reader", "", 0, 1000, 0, 0);
        reader.router().callNode(leader, mailbox.shardId, fetch, 60_000, response::complete);
        scenario.scheduler.runFor(20);

        earlierFrames.forEach(Runnable::run);
        scenario.waitUntilAnswered(stream);
        scenario.scheduler.runFor(20);
        assertThat(response).isNotDone();

        cluster.getNetwork().removeFilter(filter);
        heldFrames.forEach(Runnable::run);
        assertThat(cluster.await(response)).isInstanceOf(DataResponse.Page.class);
    }

    @Test
    void statusReportsOnlyASubscriptionThatNobodyPolls() {
        cluster.await(subscription.poll(1000));
        scenario.scheduler.runFor(30_000);
        assertThat(cluster.await(scenario.operator.getStatus()).reasons()).isEmpty();

        sendMessages(1);
        scenario.scheduler.runFor(20_000);
        ClusterStatus status = cluster.await(scenario.operator.getStatus());
        assertThat(status.reasons())
                .singleElement()
                .asString()
                .contains(MAILBOX, "subscription 'reader' has not been read");
        assertThat(status.listLagging()).singleElement().matches(lag -> lag.oldestUnhandledAgeMs() > 50_000);

        pollContinuously();
        scenario.scheduler.runFor(1000);
        assertThat(cluster.await(scenario.operator.getStatus()).reasons()).isEmpty();
    }

    private void pollContinuously() {
        var _ = subscription.poll(60_000).whenComplete((messages, failure) -> {
            if (failure == null) {
                messages.forEach(message -> sequences.add(message.sequence()));
                pollContinuously();
            } else {
                pollFailure.completeExceptionally(failure);
            }
        });
    }

    private void sendMessages(int count) {
        for (int index = 0; index < count; index++, sentCount++) {
            stream.sendMessage(20);
            scenario.scheduler.runFor(MESSAGE_INTERVAL_MS);
        }
    }

    private void assertReceivedAll(long timeoutMs) {
        scenario.scheduler.runUntil(() -> sequences.size() >= sentCount, timeoutMs);
        assertThat(sequences)
                .isEqualTo(LongStream.rangeClosed(1, sentCount).boxed().toList());
    }
}
