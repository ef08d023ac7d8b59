package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.SendStream;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway forwards messages that end silences to a service with timers, which replies. Each defers messages and awaits the other. */
class ReplyCycleTest {
    private Scheduler scheduler;
    private SplittableRandom random;
    private long maxLatencyMs;

    @ParameterizedTest
    @CsvSource({"19, 0", "21, 0", "40, 0", "1, 120", "11, 120"})
    void deferredMessagesDoNotWaitForEachOther(long seed, int queryDelayMs) {
        Scenario scenario = new Scenario(seed, ClusterSpec.ofMachines(3));
        scheduler = scenario.scheduler;
        random = new SplittableRandom(seed);
        scenario.createMailbox("gateway", scenario.getMachine(0), "group");
        scenario.createMailbox("service", scenario.getMachine(1), "group");
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message != null && message.sender().equals("gateway")) {
                run.emitEffect(new Effect.SetTimer("request " + message.offset(), 500, false));
                scenario.history.emitMessage(run, "gateway", 0);
            } else if (message != null && !message.sender().equals("service")) {
                scenario.history.emitMessage(run, "service", 0);
            }
        });
        scenario.cluster.getNetwork().addFilter((source, destination, type, frame, delivery) -> {
            boolean isDelayed = queryDelayMs > 0
                    && type == FrameType.REQUEST
                    && source != destination
                    && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Execute;
            if (isDelayed) {
                scheduler.scheduleMs(queryDelayMs, delivery);
            }
            return !isDelayed;
        });
        for (int count = 0; count < 3; count++) {
            sendMessage(scenario.openStream("gateway"));
        }
        for (int count = 0; count < 8; count++) {
            scheduler.runFor(6000);
            SimulatedMachine machine = scenario.getMachine(count % 2);
            machine.pause();
            scheduler.runFor(250);
            machine.resume();
        }
        scheduler.runFor(11_000);
        // A deadlock would last until the deferrals end after 10 s.
        assertThat(maxLatencyMs).isLessThan(6000);
    }

    private void sendMessage(SendStream stream) {
        stream.sendMessage(20);
        awaitAcknowledgement(stream, scheduler.getNowMs());
    }

    private void awaitAcknowledgement(SendStream stream, long sentMs) {
        maxLatencyMs = Math.max(maxLatencyMs, scheduler.getNowMs() - sentMs);
        if (stream.getUnansweredCount() == 0) {
            scheduler.scheduleMs(random.nextInt(200, 1500), () -> sendMessage(stream));
        } else {
            scheduler.scheduleMs(5, () -> awaitAcknowledgement(stream, sentMs));
        }
    }
}
