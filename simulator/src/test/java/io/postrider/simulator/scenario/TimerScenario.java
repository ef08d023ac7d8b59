package io.postrider.simulator.scenario;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.routing.sending.ClientClock;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.HistoryListener;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SentMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Heartbeats follow paths of mailboxes, and reset a watchdog in the last one. Other messages do nothing. */
final class TimerScenario {
    static final int TIMEOUT_MS = 2000;
    private static final List<String> PASSIVE_END = List.of("");

    final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    final Scheduler scheduler = scenario.scheduler;

    /** The committed expirations. */
    final List<Invocation> alarms = new ArrayList<>();

    /** Runs before each handler. */
    Consumer<Run> runHook = _ -> {};

    private final Map<SentMessage, List<String>> remainingPaths = new HashMap<>();

    /** Each mailbox has the group {@code main}. */
    TimerScenario(String... mailboxes) {
        for (int index = 0; index < mailboxes.length; index++) {
            scenario.createMailbox(mailboxes[index], scenario.getMachine(index % 3), "main");
        }
        scenario.cluster.getHandlers().setBehavior(this::runHandler);
        scenario.history.addListener(new HistoryListener() {
            @Override
            public void onRunCommitted(GroupHistory group, Run run) {
                if (run.getInvocation().handler() == Handler.TIMER) {
                    alarms.add(run.getInvocation());
                }
            }
        });
        scheduler.runFor(7000);
    }

    private void runHandler(Run run) {
        runHook.accept(run);
        Invocation invocation = run.getInvocation();
        List<String> path =
                invocation.message() == null || !invocation.definition().name().equals("main")
                        ? null
                        : remainingPaths.get(scenario.history.identifyMessage(
                                invocation.message().body()));
        if (PASSIVE_END.equals(path)) {
            return;
        }
        if (path != null && path.isEmpty()) {
            run.emitEffect(new Effect.SetTimer("silence", TIMEOUT_MS, false));
        } else if (path != null) {
            markHeartbeat(scenario.history.emitMessage(run, path.getFirst(), 0), path.subList(1, path.size()));
        }
    }

    /** {@code path} has the mailboxes after the first. */
    SentMessage markHeartbeat(SentMessage message, List<String> path) {
        remainingPaths.put(message, path);
        return message;
    }

    /** Returns the path of a message that is relayed to {@code mailbox}, and sets no timer there. */
    static List<String> createPassivePath(String mailbox) {
        return List.of(mailbox, PASSIVE_END.getFirst());
    }

    SendStream openStream(String sender, String mailbox) {
        return scenario.openSender(sender).getStream(mailbox);
    }

    /** Sends a heartbeat every 100 ms. */
    void sendHeartbeats(SendStream stream, int durationMs, String... path) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
            markHeartbeat(stream.sendMessage(20), List.of(path));
            scheduler.runFor(100);
        }
    }

    /** Blocks the thread of {@code stream} in a call. */
    void blockSender(SendStream stream, int durationMs) {
        ClientClock.Wait wait = stream.sender
                .client
                .router()
                .getSendContext()
                .clock
                .startWait(
                        stream.producer, stream.sender.client.router().getLoop().getMonotonicMs());
        scheduler.runFor(durationMs);
        wait.confirm();
        wait.end();
    }

    /** Returns a buffered device, for which {@code mailbox} waits from now on. */
    SendStream startLag(String mailbox) {
        SendStream stream = openStream("logger", mailbox);
        stream.sendBufferedMessage(0);
        scheduler.runFor(100);
        return stream;
    }

    List<Uncertainty> listMarks() {
        return alarms.stream().map(Invocation::uncertainty).toList();
    }
}
