package io.postrider.protocol.runtime;

import java.util.concurrent.TimeUnit;

/** What senders assume about a new or idle TCP connection. See journal/design/wan-moves.md. */
public final class TcpSlowStart {
    /** Linux's least retransmission timeout, after which an idle connection starts slowly again. */
    public static final long IDLE_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A payload that fits the initial window of ten segments at an ordinary MTU. */
    public static final int INITIAL_WINDOW_BYTES = 12 << 10;

    private TcpSlowStart() {}
}
