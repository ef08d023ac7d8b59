package io.postrider.simulator.environment;

import java.util.ArrayList;
import java.util.List;

/** One run of a node or client program. A restart is a new process. */
public final class SimulatedProcess {
    final Scheduler scheduler;
    final Host host;

    /** The origin of monotonic time is arbitrary, and may be negative, as that of {@code System.nanoTime}. */
    final long nanoTimeOrigin;

    private final String name;
    private final List<Scheduler.Event> deferredEvents = new ArrayList<>();
    private boolean alive = true;
    private boolean paused;

    public SimulatedProcess(Scheduler scheduler, Host host, String name) {
        this.scheduler = scheduler;
        this.host = host;
        this.name = name;
        nanoTimeOrigin = scheduler.getRandom().nextLong(-1L << 50, 1L << 50);
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isPaused() {
        return paused;
    }

    /** No further event of this process runs, and the rest of the current event has no effect outside it. */
    public void kill() {
        alive = false;
        deferredEvents.clear();
    }

    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        for (Scheduler.Event event : deferredEvents) {
            scheduler.enqueue(event, scheduler.getNowNanos());
        }
        deferredEvents.clear();
    }

    /** Returns whether {@code event} may run now. A paused process keeps it for {@link #resume}. */
    boolean admitEvent(Scheduler.Event event) {
        if (alive && paused) {
            deferredEvents.add(event);
        }
        return alive && !paused;
    }

    @Override
    public String toString() {
        return name;
    }
}
