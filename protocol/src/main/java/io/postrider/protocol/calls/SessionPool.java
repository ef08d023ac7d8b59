package io.postrider.protocol.calls;

import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * Request ids for concurrent calls.
 *
 * <p>A session may have one unfinished operation per mailbox, so each call borrows a session. Sessions are reused,
 * because every mailbox stores the last outcome of each one that has addressed it.
 */
final class SessionPool {
    private static final int MAX_IDLE_SESSIONS = 64;

    private final EventLoop loop;
    private final ArrayDeque<RequestId> lastRequestIds = new ArrayDeque<>();

    SessionPool(EventLoop loop) {
        this.loop = loop;
    }

    RequestId acquireRequestId() {
        RequestId last = lastRequestIds.pollLast();
        return last == null
                ? new RequestId(loop.getRandom().nextLong(1, Long.MAX_VALUE), 1)
                : new RequestId(last.sessionId(), last.sequence() + 1);
    }

    /** Returns the session of {@code requestId}, all of whose operations have a final result. */
    void releaseRequestId(RequestId requestId) {
        if (lastRequestIds.size() < MAX_IDLE_SESSIONS) {
            lastRequestIds.addLast(requestId);
        }
    }
}
