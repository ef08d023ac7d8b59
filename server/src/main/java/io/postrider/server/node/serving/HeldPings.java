package io.postrider.server.node.serving;

import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.replication.api.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Delays the answers to pings until an election is decided. Callers would otherwise poll the replicas that have to run it,
 * and learn its result a round late.
 */
public final class HeldPings {
    private static final int CHECK_INTERVAL_MS = 10;

    /** Half of the time after which a caller repeats a ping. */
    private static final int MAX_HOLD_MS = 250;

    private final EventLoop loop;
    private final Replica replica;
    private final Consumer<Consumer<Response>> pingHandler;
    private List<Consumer<Response>> responders = new ArrayList<>();
    private Cancellable timer = Cancellable.NONE;

    public HeldPings(EventLoop loop, Replica replica, Consumer<Consumer<Response>> pingHandler) {
        this.loop = loop;
        this.replica = replica;
        this.pingHandler = pingHandler;
    }

    public void addPing(Consumer<Response> responder) {
        responders.add(responder);
        if (responders.size() == 1) {
            checkElection(MAX_HOLD_MS);
        }
    }

    public void releasePings() {
        timer.cancel();
        List<Consumer<Response>> released = responders;
        responders = new ArrayList<>();
        released.forEach(pingHandler);
    }

    private void checkElection(int remainingMs) {
        if (remainingMs > 0 && replica.mayLeadSoon()) {
            timer = loop.schedule(
                    CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS, () -> checkElection(remainingMs - CHECK_INTERVAL_MS));
        } else {
            releasePings();
        }
    }
}
