package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Message;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.environment.Endpoint;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdleSubscriptionTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final MailboxHistory mailbox = scenario.createMailbox("commands", scenario.getMachine(0));
    private final SendStream stream = scenario.openStream("commands");
    private CompletableFuture<List<Message>> poll;
    private Endpoint subscriber;
    private int requestCount;

    @BeforeEach
    void pollUntilIdle() {
        scenario.cluster.getNetwork().addFilter((source, _, type, bytes, _) -> {
            if (type == FrameType.REQUEST) {
                RequestFrame frame = RequestFrame.CODEC.decode(bytes);
                subscriber = subscriber == null && frame.request() instanceof DataRequest.Execute ? source : subscriber;
                requestCount += source.equals(subscriber) && frame.shardId() == mailbox.shardId ? 1 : 0;
            }
            return true;
        });
        poll = scenario.cluster.await(scenario.operator.openTail("commands")).poll(60_000);
        scenario.scheduler.runFor(6000);
        requestCount = 0;
    }

    @Test
    void sendsOneRequestEveryTwoSecondsAndGetsTheNextMessageAtOnce() {
        scenario.scheduler.runFor(20_000);
        assertThat(requestCount).isEqualTo(10);
        scenario.sendMessages(stream, 1);
        scenario.scheduler.runFor(2);
        assertThat(poll.resultNow()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 500, 1000, 1500})
    void followsTheSuccessorOfAFrozenLeader(int delayMs) {
        scenario.scheduler.runFor(delayMs);
        scenario.getMachine(0).pause();
        stream.sendMessage(20);
        assertThat(scenario.scheduler.runUntil(() -> stream.getUnansweredCount() == 0, 2950))
                .isTrue();
        scenario.scheduler.runFor(50);
        assertThat(poll.resultNow()).hasSize(1);
    }
}
