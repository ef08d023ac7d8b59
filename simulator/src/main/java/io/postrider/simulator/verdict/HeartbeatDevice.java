package io.postrider.simulator.verdict;

import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Role;
import io.postrider.routing.sending.ClientClock;
import io.postrider.routing.sending.ClockSettings;
import io.postrider.simulator.check.CheckedCluster;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import io.postrider.simulator.verdict.VerdictSpec.DeviceKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A program with one thread that sends heartbeats, with silences of random length, and records when the cluster blocks it. */
final class HeartbeatDevice {
    static final int UPLOAD_PERIOD_MS = 1500;

    /** A client that is gone is awaited for this long. */
    static final int CLIENT_TIMEOUT_MS = 6000;

    /** The last contact with an idle client is at most this old. */
    static final int CONTACT_PERIOD_MS = 1000;

    private static final int POLL_PERIOD_MS = 2;
    private static final int UNREPORTED_WAIT_MS = ClockSettings.DEFAULT.minBlockMs()
            + ClockSettings.DEFAULT.maxRoundTripMs()
            + ClockSettings.DEFAULT.checkIntervalMs();

    final String name;
    final DeviceKind kind;

    /** The mailboxes that its heartbeats pass. The last one has its timer. */
    final List<String> path;

    final List<Heartbeat> heartbeats = new ArrayList<>();

    /** Whether one of its clients has ended with an open channel. */
    boolean isLost;

    private final CheckedCluster checked;
    private final Scheduler scheduler;
    private final Watchdogs watchdogs;
    private final Incidents incidents;
    private SenderHistory sender;
    private long endMs;
    private int uploadedCount;

    HeartbeatDevice(
            String name,
            DeviceKind kind,
            List<String> path,
            CheckedCluster checked,
            Watchdogs watchdogs,
            Incidents incidents) {
        this.name = name;
        this.kind = kind;
        this.path = path;
        this.checked = checked;
        this.watchdogs = watchdogs;
        this.incidents = incidents;
        scheduler = checked.cluster().getScheduler();
        sender = openSender(scheduler.drawChance(0.7) ? name : null);
        checked.cluster().waitUntil("the sender of " + name + " is open", sender::isOpen);
    }

    SimulatedClient getClient() {
        return sender.client;
    }

    void startHeartbeats(int durationMs) {
        boolean exitsEarly = kind == DeviceKind.CLOSING || kind == DeviceKind.CRASHING;
        endMs = scheduler.getNowMs()
                + (exitsEarly ? scheduler.getRandom().nextInt(durationMs / 8, durationMs) : durationMs);
        sendHeartbeat();
        if (kind == DeviceKind.BUFFERED) {
            uploadHeartbeats();
        }
    }

    private SenderHistory openSender(@Nullable String senderName) {
        return checked.history().openSender(checked.cluster().addClient(Role.DEVICE), senderName);
    }

    private SendStream getStream() {
        return sender.getStream(path.getFirst());
    }

    private void sendHeartbeat() {
        heartbeats.add(new Heartbeat(this, scheduler.getNowMs()));
        if (kind != DeviceKind.BUFFERED) {
            watchdogs.recordSend(getStream().sendMessage(20), heartbeats.getLast());
        }
        boolean isLast = scheduler.getNowMs() >= endMs;
        if (isLast && kind == DeviceKind.CLOSING) {
            flushStream(() -> closeSender(() -> {}));
        } else if (isLast && kind == DeviceKind.CRASHING) {
            flushStream(this::killClient);
        } else if (isLast) {
            return;
        } else if (kind == DeviceKind.RELOCATING && scheduler.drawChance(0.04)) {
            handOver();
        } else if (kind == DeviceKind.FLUSHING) {
            flushStream(this::scheduleHeartbeat);
        } else {
            scheduleHeartbeat();
        }
    }

    private void scheduleHeartbeat() {
        scheduler.scheduleMs(drawSilenceMs(0.06), this::sendHeartbeat);
    }

    private int drawSilenceMs(double longSilenceProbability) {
        return scheduler.drawChance(longSilenceProbability)
                ? scheduler.getRandom().nextInt(Watchdogs.TIMEOUT_MS / 4, 5 * Watchdogs.TIMEOUT_MS / 2)
                : scheduler.getRandom().nextInt(50, 300);
    }

    private void uploadHeartbeats() {
        SendStream stream = getStream();
        for (; uploadedCount < heartbeats.size(); uploadedCount++) {
            Heartbeat heartbeat = heartbeats.get(uploadedCount);
            watchdogs.recordSend(stream.sendBufferedMessage(scheduler.getNowMs() - heartbeat.sentMs), heartbeat);
        }
        // A heartbeat can still follow in this millisecond.
        long uploadedMs = Math.max(scheduler.getNowMs() - 1, heartbeats.getLast().sentMs);
        runWhen(() -> stream.getUnansweredCount() == 0, () -> {
            stream.promiseTime(scheduler.getNowMs() - uploadedMs, Operation.PromiseTime.Kind.SILENT);
            scheduler.scheduleMs(UPLOAD_PERIOD_MS, this::uploadHeartbeats);
        });
    }

    private void flushStream(Runnable nextStep) {
        SendStream stream = getStream();
        stream.startFlush();
        runAfterBlock(() -> stream.getUnansweredCount() == 0, true, nextStep);
    }

    private void killClient() {
        sender.client.kill();
        recordLostClient();
    }

    private void recordLostClient() {
        isLost = true;
        long nowMs = scheduler.getNowMs();
        incidents.recordDelay(path.getFirst(), nowMs - CONTACT_PERIOD_MS, nowMs + CLIENT_TIMEOUT_MS);
        incidents.recordMarkCause(
                Uncertainty.CLIENT_TIMEOUT, path.getFirst(), heartbeats.getLast().sentMs, Heartbeat.NEVER);
        if (heartbeats.getLast().maxBlockedMs >= ClockSettings.DEFAULT.minBlockMs()) {
            // Its last report may say that it is still blocked.
            incidents.recordMarkCause(
                    Uncertainty.BLOCKED_CLIENT, path.getFirst(), heartbeats.getLast().sentMs, Heartbeat.NEVER);
        }
    }

    /** The documented sequence: {@code handOver}, {@code close}, and then the next sender. */
    private void handOver() {
        long startMs = scheduler.getNowMs();
        String successorName = name + "/" + heartbeats.size();
        SenderHistory successor = openSender(successorName);
        ClientClock.Wait wait = startCall();
        CompletableFuture<?> result = getStream().handOver(successorName);
        runAfterBlock(result::isDone, true, () -> {
            wait.confirm();
            wait.end();
            flushStream(() -> closeSender(() -> runAfterBlock(successor::isOpen, false, () -> {
                sender = successor;
                int transitMs = drawSilenceMs(0.4);
                incidents.recordDelay(path.getFirst(), startMs, scheduler.getNowMs() + transitMs);
                scheduler.scheduleMs(transitMs, this::sendHeartbeat);
            })));
        });
    }

    private void closeSender(Runnable nextStep) {
        long startMs = scheduler.getNowMs();
        ClientClock.Wait wait = startCall();
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        sender.getSession().close(() -> result.complete(true));
        // Nothing follows the answer to a close, so the client cannot report all of this wait.
        runAfterBlock(result::isDone, false, () -> {
            wait.end();
            sender.client.kill();
            if (scheduler.getNowMs() - startMs >= CONTACT_PERIOD_MS) {
                // The client may have given up.
                recordLostClient();
            }
            nextStep.run();
        });
    }

    private ClientClock.Wait startCall() {
        ClientClock clock = sender.client.router().getSendContext().clock;
        return clock.startWait(
                clock.getProducer(), sender.client.router().getLoop().getMonotonicMs());
    }

    private void runAfterBlock(BooleanSupplier isOver, boolean mustBeReported, Runnable nextStep) {
        long startMs = scheduler.getNowMs();
        runWhen(isOver, () -> {
            long durationMs = scheduler.getNowMs() - startMs;
            Heartbeat last = heartbeats.getLast();
            last.minBlockedMs += mustBeReported ? Math.max(0, durationMs - UNREPORTED_WAIT_MS) : 0;
            last.maxBlockedMs += durationMs;
            if (durationMs >= ClockSettings.DEFAULT.minBlockMs()) {
                incidents.recordMarkCause(
                        Uncertainty.BLOCKED_CLIENT,
                        path.getFirst(),
                        startMs,
                        startMs + durationMs + Watchdogs.TIMEOUT_MS);
            }
            nextStep.run();
        });
    }

    private void runWhen(BooleanSupplier condition, Runnable nextStep) {
        if (condition.getAsBoolean()) {
            nextStep.run();
        } else {
            scheduler.scheduleMs(POLL_PERIOD_MS, () -> runWhen(condition, nextStep));
        }
    }

    @Override
    public String toString() {
        return name + " (" + kind + ", " + path + ")";
    }
}
