package io.postrider.simulator.verdict;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.TimerOrigin;
import io.postrider.simulator.engine.HandlerBehavior;
import io.postrider.simulator.engine.ReceivedMessage;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.SentMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The handlers that forward each heartbeat along its device's path, and reset that device's timer at the end. */
final class Watchdogs implements HandlerBehavior, HistoryListener {
    static final String GROUP_NAME = "watchdog";
    static final int TIMEOUT_MS = 2000;

    private static final int SLOW_RUN_MS = 150;

    @Nullable
    String slowMailbox;

    private final History history;
    private final Map<SentMessage, Hop> hops = new HashMap<>();
    private final Map<String, Heartbeat> lastHeartbeatsByTimer = new HashMap<>();

    private record Hop(Heartbeat heartbeat, int pathIndex) {
        boolean isLast() {
            return pathIndex == heartbeat.device.path.size() - 1;
        }
    }

    Watchdogs(History history) {
        this.history = history;
    }

    void recordSend(SentMessage message, Heartbeat heartbeat) {
        hops.put(message, new Hop(heartbeat, 0));
    }

    @Override
    public void executeRun(Run run) {
        Hop hop = findHop(run);
        if (run.getInvocation().handler() == Handler.TIMER) {
            // An effect makes it commit at once.
            run.emitEffect(new Effect.Log("run " + run.getId()));
        }
        if (hop == null) {
            return;
        }
        if (run.getInvocation().mailbox().equals(slowMailbox)) {
            run.setDurationMs(SLOW_RUN_MS);
        }
        Heartbeat heartbeat = hop.heartbeat();
        if (hop.isLast()) {
            heartbeat.handledMs = Math.min(heartbeat.handledMs, run.getStartMs());
            run.emitEffect(new Effect.SetTimer(heartbeat.device.name, TIMEOUT_MS, false, TimerOrigin.EVENT, 0));
        } else {
            List<String> path = heartbeat.device.path;
            hops.put(
                    history.emitMessage(run, path.get(hop.pathIndex() + 1), 0),
                    new Hop(heartbeat, hop.pathIndex() + 1));
        }
    }

    @Override
    public void onRunCommitted(GroupHistory group, Run run) {
        Hop hop = findHop(run);
        if (run.getInvocation().handler() == Handler.TIMER) {
            Objects.requireNonNull(lastHeartbeatsByTimer.get(run.getInvocation().timerName())).alarm = run;
        } else if (hop != null && hop.isLast()) {
            lastHeartbeatsByTimer.put(hop.heartbeat().device.name, hop.heartbeat());
        }
    }

    private @Nullable Hop findHop(Run run) {
        ReceivedMessage message = run.getInvocation().message();
        return message == null || !run.getInvocation().definition().name().equals(GROUP_NAME)
                ? null
                : hops.get(history.identifyMessage(message.body()));
    }
}
