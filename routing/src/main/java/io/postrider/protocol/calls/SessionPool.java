package io.postrider.protocol.calls;

import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Request ids for concurrent calls.
 *
 * <p>A session may have one unfinished operation per mailbox, so each call borrows a session. Sessions are reused,
 * because every mailbox stores the last outcome of each one that has addressed it.
 */
final class SessionPool {
    private static final int MAX_IDLE_SESSIONS = 64;

    private static final int MAX_ABANDONED_MAILBOX_COUNT = 1 << 18;

    private final EventLoop loop;
    private final ArrayDeque<RequestId> lastRequestIds = new ArrayDeque<>();

    /** By mailbox name, the requests of ended calls that the network may still deliver. */
    private final LinkedHashMap<String, List<RequestId>> abandonedRequestIds = new LinkedHashMap<>();

    SessionPool(EventLoop loop) {
        this.loop = loop;
    }

    RequestId acquireRequestId() {
        RequestId last = lastRequestIds.pollLast();
        return last == null
                ? new RequestId(loop.getRandom().nextLong(1, Long.MAX_VALUE), 1)
                : new RequestId(last.sessionId(), last.sequence() + 1);
    }

    void addAbandonedRequest(String mailbox, RequestId requestId) {
        abandonedRequestIds.computeIfAbsent(mailbox, _ -> new ArrayList<>(1)).add(requestId);
        if (abandonedRequestIds.size() > MAX_ABANDONED_MAILBOX_COUNT) {
            abandonedRequestIds.pollFirstEntry();
        }
    }

    @Nullable
    RequestId findAbandonedRequest(String mailbox) {
        List<RequestId> requestIds = abandonedRequestIds.get(mailbox);
        return requestIds == null ? null : requestIds.getFirst();
    }

    void removeAbandonedRequest(String mailbox, RequestId requestId) {
        List<RequestId> requestIds = abandonedRequestIds.get(mailbox);
        if (requestIds != null && requestIds.remove(requestId) && requestIds.isEmpty()) {
            abandonedRequestIds.remove(mailbox);
        }
    }

    /** Returns the session of {@code requestId}, all of whose operations have a final result. */
    void releaseRequestId(RequestId requestId) {
        if (lastRequestIds.size() < MAX_IDLE_SESSIONS) {
            lastRequestIds.addLast(requestId);
        }
    }
}
