package io.postrider.server.http;

import io.postrider.protocol.runtime.EventLoop;
import java.util.OptionalLong;

/** The monotonic clock of a gateway. Clients date their requests by it, because a request can wait unseen in a socket. */
final class GatewayClock {
    private final EventLoop loop;

    /** Distinguishes this clock from those of other processes. */
    private final String id;

    GatewayClock(EventLoop loop) {
        this.loop = loop;
        id = Long.toHexString(loop.getRandom().nextLong());
    }

    /** Any thread may call this. */
    String formatTime() {
        return id + " " + loop.getMonotonicMs();
    }

    /** Returns a time before which the request was not sent, or nothing if it refers to no clock or to another. */
    OptionalLong parseRequestTimeMs(Parameters parameters) {
        return parameters.getText("clockId", "").equals(id)
                ? OptionalLong.of(Math.min(
                        loop.getMonotonicMs(),
                        parameters.getInteger("clockMs", -Parameters.MAX_INTEGER, Parameters.MAX_INTEGER)))
                : OptionalLong.empty();
    }
}
