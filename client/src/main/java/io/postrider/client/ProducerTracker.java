package io.postrider.client;

import org.jspecify.annotations.Nullable;

/** Detects that several threads send through one client. Callers must hold a common lock. */
final class ProducerTracker {
    private @Nullable Thread lastProducer;

    /** Records the current thread, and returns whether the previous message came from another thread that is still alive. */
    boolean recordProducer() {
        Thread previous = lastProducer;
        Thread current = Thread.currentThread();
        if (current.equals(previous)) {
            return false;
        }
        lastProducer = current;
        return previous != null && previous.isAlive();
    }
}
