package io.postrider.core.shard.cleanup;

import io.postrider.core.shard.term.Leadership;
import io.postrider.core.state.DeletionNotice;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Cancellable;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Tells each source of a deleted mailbox which of its sends were accepted. If the name were free before that, a source
 * that lost an acknowledgement would turn a handled message into a dead letter.
 */
final class RouteRelease {
    private static final int MAX_CONCURRENT_CALLS = 1024;
    private static final int FORCED_STALL_TIMEOUT_MS = 3000;

    private final Leadership leadership;
    private final String name;
    private final long mailboxId;
    private final Iterator<DeletionNotice.Source> sources;
    private final Runnable onFinished;
    private final Map<DeletionNotice.Source, Cancellable> calls = new LinkedHashMap<>();
    private long lastProgressMs;

    RouteRelease(Leadership leadership, String name, DeletionNotice notice, Runnable onFinished) {
        this.leadership = leadership;
        this.name = name;
        this.onFinished = onFinished;
        mailboxId = notice.mailboxId();
        sources = notice.sources().iterator();
    }

    void callSources() {
        lastProgressMs = leadership.getMonotonicMs();
        while (calls.size() < MAX_CONCURRENT_CALLS && sources.hasNext()) {
            DeletionNotice.Source source = sources.next();
            Operation release = new Operation.ReleaseRoute(name, mailboxId, source.channelId(), source.lastSequence());
            calls.put(source, leadership.callMailbox(source.mailbox(), 0, RequestId.NONE, release, (_, _) -> {
                calls.remove(source);
                callSources();
            }));
        }
        if (calls.isEmpty()) {
            onFinished.run();
        }
    }

    /** A forced delete must not depend on the shards of other mailboxes. */
    void abandonIfStalled() {
        if (leadership.getMonotonicMs() - lastProgressMs > FORCED_STALL_TIMEOUT_MS) {
            calls.values().forEach(Cancellable::cancel);
            onFinished.run();
        }
    }
}
