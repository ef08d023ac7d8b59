package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A device that changes its site while the sites' uplinks carry more than they can. */
class OverloadedWatchdogTest {
    private static final int UPLINK_BYTES_PER_MS = 200;
    private static final int TIMEOUT_MS = 1000;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final Scheduler scheduler = scenario.scheduler;
    private final List<SenderHistory> sites = List.of(scenario.openSender(null), scenario.openSender(null));
    private final List<Long> alarmTimesMs = new ArrayList<>();
    private long maxQueueMs;

    OverloadedWatchdogTest() {
        scenario.createMailbox("rig", scenario.getMachine(0), "group");
        scenario.createMailbox("archive", scenario.getMachine(1), "group");
        scheduler.runFor(7000);
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.TIMER) {
                alarmTimesMs.add(scheduler.getNowMs());
            } else if (run.getInvocation().message() != null
                    && run.getInvocation().mailbox().equals("rig")) {
                run.emitEffect(new Effect.SetTimer("silence", TIMEOUT_MS, false));
            }
        });
    }

    @Test
    void deviceWithOpenChannelsAtBothSitesRaisesOnlyTheAlarmOfItsEnd() {
        scenario.sendMessages(sites.getLast().getStream("rig"), 1);
        checkChangeOfSite();
    }

    @Test
    @ExpectedToFail(value = "K15", withExceptions = AssertionError.class)
    void deviceThatOpensAChannelAtItsNewSiteRaisesOnlyTheAlarmOfItsEnd() {
        checkChangeOfSite();
    }

    private void checkChangeOfSite() {
        sites.forEach(site -> scenario.sendMessages(site.getStream("archive"), 1));
        scenario.sendMessages(sites.getFirst().getStream("rig"), 1);
        limitUplinks();
        for (int index = 0; index < 200; index++) {
            // The first site recovers when the device leaves it.
            for (SendStream archive : sites.stream()
                    .skip(index < 60 ? 0 : 1)
                    .map(site -> site.getStream("archive"))
                    .toList()) {
                archive.sendIncompressibleMessage(UPLINK_BYTES_PER_MS * 130);
            }
            sites.get(index < 100 ? 0 : 1).getStream("rig").sendMessage(20);
            scheduler.runFor(100);
        }
        long endMs = scheduler.getNowMs();
        scheduler.runFor(60_000);
        assertThat(maxQueueMs).isGreaterThan(TIMEOUT_MS);
        assertThat(alarmTimesMs).hasSize(1).allMatch(timeMs -> timeMs > endMs);
    }

    private void limitUplinks() {
        Map<Object, Long> queueEndsMs = new HashMap<>();
        scenario.cluster.getNetwork().addFilter((source, _, _, frame, delivery) -> {
            if (sites.stream().noneMatch(site -> site.client.endpoint() == source)) {
                return true;
            }
            long nowMs = scheduler.getNowMs();
            long queueMs =
                    Math.max(0, queueEndsMs.getOrDefault(source, 0L) - nowMs) + frame.length() / UPLINK_BYTES_PER_MS;
            queueEndsMs.put(source, nowMs + queueMs);
            maxQueueMs = Math.max(maxQueueMs, queueMs);
            scheduler.scheduleMs(queueMs, delivery);
            return false;
        });
    }
}
