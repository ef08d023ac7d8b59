package io.postrider.core.shard.lifecycle;

import io.postrider.core.shard.lifecycle.state.DeletionNotice;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import java.util.Iterator;

/**
 * Tells each source of a deleted mailbox which of its sends were accepted. If the name were free before that, a source
 * that lost an acknowledgement would turn a handled message into a dead letter.
 */
final class RouteRelease {
    private static final int MAX_CONCURRENT_CALLS = 1024;

    private final Leadership leadership;
    private final String name;
    private final long mailboxId;
    private final Iterator<DeletionNotice.Source> sources;
    private final Runnable onFinished;
    private int callCount;

    RouteRelease(Leadership leadership, String name, DeletionNotice notice, Runnable onFinished) {
        this.leadership = leadership;
        this.name = name;
        this.onFinished = onFinished;
        mailboxId = notice.mailboxId();
        sources = notice.sources().iterator();
    }

    void callSources() {
        while (callCount < MAX_CONCURRENT_CALLS && sources.hasNext()) {
            DeletionNotice.Source source = sources.next();
            Operation release = new Operation.ReleaseRoute(name, mailboxId, source.channelId(), source.lastSequence());
            callCount++;
            leadership.callMailbox(source.mailbox(), 0, RequestId.NONE, release, (_, _) -> {
                callCount--;
                callSources();
            });
        }
        if (callCount == 0) {
            onFinished.run();
        }
    }
}
