package io.postrider.simulator.scenario;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Devices whose heartbeats follow paths of mailboxes to a watchdog, and a comparison of the alarms with their real silences. */
final class WatchdogOracle {
    static final int TIMEOUT_MS = 1000;
    /** A group with this name neither forwards heartbeats nor sets timers, unless it is a {@link Device#relayGroup}. */
    static final String PASSIVE_GROUP = "passive";

    private static final int PERIOD_MS = 100;
    /** The promised 100 ms, and the duration of a batch. */
    private static final int TOLERANCE_MS = 150;

    /** Runs before each handler. */
    Consumer<Run> runHook = _ -> {};

    TimerOrigin origin = TimerOrigin.EVENT;

    private final Scenario scenario;
    private final List<Device> devices = new ArrayList<>();
    private final Map<SentMessage, Hop> hops = new HashMap<>();

    private record Hop(Device device, Heartbeat heartbeat, int pathIndex) {}

    private static final class Heartbeat {
        long sentMs;
        final List<Run> runs = new ArrayList<>(1);
        int alarmCount;
        int uncertainAlarmCount;

        long getFirstRunMs() {
            return findFirstMs(Run::getStartMs);
        }

        long findFirstMs(ToLongFunction<Run> getTimeMs) {
            return runs.stream().mapToLong(getTimeMs).min().orElse(Long.MAX_VALUE);
        }
    }

    /** It never waits for an acknowledgement, so each of its pauses is a silence of its own. */
    final class Device {
        final SenderHistory sender = scenario.openSender(null);
        boolean isSending = true;
        /** If set, only this group handles the heartbeats in the first mailbox of the path. */
        String relayGroup;

        private final List<String> path;
        private final List<Heartbeat> heartbeats = new ArrayList<>();
        private Heartbeat lastCommitted;

        private Device(List<String> path) {
            this.path = path;
        }

        int countAlarms() {
            return heartbeats.stream()
                    .mapToInt(heartbeat -> heartbeat.alarmCount)
                    .sum();
        }

        void startSilence(long durationMs) {
            isSending = false;
            scenario.scheduler.scheduleMs(durationMs, () -> isSending = true);
        }

        private void sendHeartbeats() {
            if (isSending) {
                Heartbeat heartbeat = new Heartbeat();
                heartbeat.sentMs = scenario.scheduler.getNowMs();
                heartbeats.add(heartbeat);
                hops.put(sender.getStream(path.getFirst()).sendMessage(20), new Hop(this, heartbeat, 0));
            }
            scenario.scheduler.scheduleMs(PERIOD_MS, this::sendHeartbeats);
        }
    }

    WatchdogOracle(Scenario scenario) {
        this.scenario = scenario;
        scenario.cluster.getHandlers().setBehavior(this::runHandler);
        scenario.history.addListener(new HistoryListener() {
            @Override
            public void onRunCommitted(GroupHistory group, Run run) {
                Hop hop = findHop(run);
                if (run.getInvocation().handler() == Handler.TIMER && !devices.isEmpty()) {
                    Heartbeat last =
                            devices.get(Integer.parseInt(run.getInvocation().timerName())).lastCommitted;
                    last.alarmCount++;
                    last.uncertainAlarmCount += run.getInvocation().uncertainty() == Uncertainty.NONE ? 0 : 1;
                } else if (hop != null && hop.pathIndex == hop.device.path.size() - 1) {
                    hop.device.lastCommitted = hop.heartbeat;
                }
            }
        });
    }

    /** The last mailbox of {@code path} has the watchdog. */
    Device startDevice(String... path) {
        Device device = new Device(List.of(path));
        devices.add(device);
        device.sendHeartbeats();
        return device;
    }

    void setSenderHook(String sender, Consumer<Run> hook) {
        runHook = run -> {
            ReceivedMessage message = run.getInvocation().message();
            if (message != null && message.sender().equals(sender)) {
                hook.accept(run);
            }
        };
    }

    List<String> listFalseAlarms() {
        return listGaps((last, next) -> last.alarmCount > (next.sentMs - last.sentMs < TIMEOUT_MS - 100 ? 0 : 1));
    }

    /** A silence counts from the first run of the preceding heartbeat, because a device may await that run's reply. */
    List<String> listMissedAlarms() {
        return listMissedAlarms(Run::getStartMs);
    }

    /** A silence counts from the time that {@code getTimeMs} gives for that run. */
    List<String> listMissedAlarms(ToLongFunction<Run> getTimeMs) {
        return listGaps((last, next) ->
                last.alarmCount == 0 && next.sentMs - last.findFirstMs(getTimeMs) > TIMEOUT_MS + TOLERANCE_MS);
    }

    /** Judges by the send times alone. A gap that equals the timeout may have either verdict, and an uncertain alarm any gap. */
    List<String> listWrongVerdicts() {
        return listGaps((last, next) -> next.sentMs - last.sentMs > TIMEOUT_MS
                ? last.alarmCount != 1
                : next.sentMs - last.sentMs < TIMEOUT_MS && last.alarmCount > last.uncertainAlarmCount);
    }

    private List<String> listGaps(BiPredicate<Heartbeat, Heartbeat> condition) {
        List<String> gaps = new ArrayList<>();
        for (Device device : devices) {
            for (int index = 1; index < device.heartbeats.size(); index++) {
                Heartbeat last = device.heartbeats.get(index - 1);
                Heartbeat next = device.heartbeats.get(index);
                if (condition.test(last, next)) {
                    gaps.add("device %d %s: sent at %d and %d ms, run at %d and %d ms"
                            .formatted(
                                    devices.indexOf(device),
                                    device.path,
                                    last.sentMs,
                                    next.sentMs,
                                    last.getFirstRunMs(),
                                    next.getFirstRunMs()));
                }
            }
        }
        return gaps;
    }

    private Hop findHop(Run run) {
        ReceivedMessage message = run.getInvocation().message();
        Hop hop = message == null ? null : hops.get(scenario.history.identifyMessage(message.body()));
        String group = run.getInvocation().definition().name();
        if (hop != null && hop.pathIndex == 0 && hop.device.relayGroup != null) {
            return group.equals(hop.device.relayGroup) ? hop : null;
        }
        return group.equals(PASSIVE_GROUP) ? null : hop;
    }

    /** An expiration has no effect, so nothing but the runtime makes it commit. */
    private void runHandler(Run run) {
        runHook.accept(run);
        Hop hop = findHop(run);
        if (hop == null) {
            return;
        }
        int nextIndex = hop.pathIndex + 1;
        if (nextIndex < hop.device.path.size()) {
            hops.put(
                    scenario.history.emitMessage(run, hop.device.path.get(nextIndex), 0),
                    new Hop(hop.device, hop.heartbeat, nextIndex));
        } else {
            hop.heartbeat.runs.add(run);
            run.emitEffect(
                    new Effect.SetTimer(String.valueOf(devices.indexOf(hop.device)), TIMEOUT_MS, false, origin, 0));
        }
    }
}
