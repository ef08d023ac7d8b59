package io.postrider.simulator.history;

import io.postrider.routing.sending.ClockSettings;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.SimulatedClient;

/** The true times for which the flushes of one client have blocked it. */
public final class ClientWaits {
    /** Whether the client has one thread, is never paused, and waits only in these flushes. */
    public boolean isComplete;

    private final Scheduler scheduler;

    /** A client need not report this part of each wait. */
    private final long unreportedMs;

    private Totals totals = Totals.NONE;
    private int openCount;
    private long startMs;
    private long lastSendMs;

    /** The least and the greatest blocked time that the client may report. */
    public record Totals(long minMs, long maxMs) {
        static final Totals NONE = new Totals(0, 0);
    }

    ClientWaits(Scheduler scheduler, SimulatedClient client) {
        this.scheduler = scheduler;
        ClockSettings settings = client.router().getSendContext().clock.settings;
        unreportedMs = (long) settings.minBlockMs() + settings.maxRoundTripMs() + settings.checkIntervalMs();
    }

    public boolean isFlushing() {
        return openCount > 0;
    }

    Totals recordSend() {
        lastSendMs = scheduler.getNowMs();
        return totals;
    }

    void startFlush() {
        startMs = openCount++ == 0 ? scheduler.getNowMs() : startMs;
    }

    void endFlush() {
        if (--openCount == 0) {
            long durationMs = scheduler.getNowMs() - startMs;
            long certainMs = lastSendMs <= startMs ? Math.max(0, durationMs - unreportedMs) : 0;
            totals = new Totals(totals.minMs() + certainMs, totals.maxMs() + durationMs);
        }
    }
}
