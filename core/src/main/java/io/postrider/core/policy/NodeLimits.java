package io.postrider.core.policy;

import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.LimitsRevision;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The newest limits that a node has seen, in its assignment or in the log of one of its shards. Any thread may use it. See
 * journal/design/live-limits.md.
 */
public final class NodeLimits {
    private final SequencedSet<Runnable> listeners = new LinkedHashSet<>();
    private volatile LimitsRevision revision;

    /** The version whose listeners have returned. */
    private volatile long notifiedVersion;

    public NodeLimits(Limits fileLimits) {
        revision = new LimitsRevision(0, fileLimits);
    }

    public Limits getLimits() {
        return revision.limits();
    }

    public LimitsRevision getRevision() {
        return revision;
    }

    /** When it returns, the node and its listeners have {@code offered} or a newer revision. */
    public void adoptRevision(@Nullable LimitsRevision offered) {
        if (offered == null || offered.version() <= notifiedVersion) {
            return;
        }
        synchronized (this) {
            if (offered.version() > revision.version()) {
                revision = offered;
                List.copyOf(listeners.reversed()).forEach(Runnable::run);
                notifiedVersion = offered.version();
            }
        }
    }

    /** Later listeners run first, so a leader queues its log command before a worker can run with the new limits. */
    public synchronized void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public synchronized void removeListener(Runnable listener) {
        listeners.remove(listener);
    }
}
