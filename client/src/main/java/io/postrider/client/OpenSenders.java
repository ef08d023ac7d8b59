package io.postrider.client;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.model.ErrorCode;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Bounds the senders of one client and their idle channels. Only {@link #closeSenders} may run outside the loop. */
final class OpenSenders {
    private final Set<Sender> senders = ConcurrentHashMap.newKeySet();
    /** Includes each {@code close} that has failed without being observed. */
    private final Set<ObservedFuture> closures = ConcurrentHashMap.newKeySet();

    private final int capacity;
    private int unsettledClosureCount;
    private int newChannelCount;

    /** The client keeps up to {@code capacity} senders, and three times as many idle channels. */
    OpenSenders(int capacity) {
        this.capacity = capacity;
    }

    void checkCapacity() {
        if (senders.size() >= capacity && !senders.removeIf(Sender::isObsolete)) {
            throw new PostriderException(
                    ErrorCode.UNAVAILABLE,
                    "this client has " + senders.size() + " senders that are not closed; the limit is " + capacity);
        }
    }

    void addSender(Sender sender) {
        senders.add(sender);
    }

    void removeSender(Sender sender) {
        senders.remove(sender);
    }

    void trackClosure(ObservedFuture closure) {
        closures.add(closure);
        if (closures.size() > 2 * unsettledClosureCount) {
            closures.removeIf(ObservedFuture::isSettled);
            unsettledClosureCount = closures.size();
        }
    }

    /** Counts a channel that has opened, and periodically releases the channels that have been idle for a period. */
    void countChannel() {
        if (++newChannelCount >= capacity) {
            newChannelCount = 0;
            if (senders.stream().mapToLong(Sender::getChannelCount).sum() >= capacity) {
                senders.forEach(Sender::releaseIdleChannels);
            }
        }
    }

    CompletableFuture<Void> closeSenders() {
        return CompletableFuture.allOf(Stream.concat(
                        senders.stream().map(Sender::closeAndGetOutcome),
                        closures.stream()
                                .filter(closure -> !closure.isSettled())
                                .map(closure -> closure.outcome))
                .toArray(CompletableFuture<?>[]::new));
    }
}
