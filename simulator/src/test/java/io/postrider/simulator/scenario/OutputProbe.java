package io.postrider.simulator.scenario;

import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** Makes handlers send an output for chosen messages, and measures the simulated time until a collector accepts it. */
final class OutputProbe implements HistoryListener {
    private final Scenario scenario;
    private final Map<SentMessage, Long> sendTimesNs = new HashMap<>();
    private final Map<SentMessage, SentMessage> causes = new HashMap<>();
    private LongSummaryStatistics latenciesMicros = new LongSummaryStatistics();

    OutputProbe(Scenario scenario, String collector) {
        this.scenario = scenario;
        scenario.history.addListener(this);
        scenario.cluster.getHandlers().setBehavior(run -> {
            ReceivedMessage received = run.getInvocation().message();
            SentMessage cause = received == null ? null : scenario.history.identifyMessage(received.body());
            if (sendTimesNs.containsKey(cause)) {
                causes.put(scenario.history.emitMessage(run, collector, 20), cause);
            }
        });
    }

    void sendMessage(SendStream stream) {
        sendTimesNs.put(stream.sendMessage(20), scenario.scheduler.getNowNanos());
    }

    void waitForOutputs() {
        scenario.cluster.waitUntil("all outputs are accepted", sendTimesNs::isEmpty);
    }

    /** Returns the latencies since the previous call. */
    LongSummaryStatistics takeLatenciesMicros() {
        LongSummaryStatistics result = latenciesMicros;
        latenciesMicros = new LongSummaryStatistics();
        return result;
    }

    @Override
    public void onMessageAccepted(SentMessage message, SentMessage.Acceptance acceptance) {
        Long sendTimeNs = sendTimesNs.remove(causes.remove(message));
        if (sendTimeNs != null) {
            latenciesMicros.accept((scenario.scheduler.getNowNanos() - sendTimeNs) / 1000);
        }
    }
}
