package io.postrider.server.http;

import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.rpc.ClientId;
import io.postrider.protocol.runtime.Principal;
import io.postrider.routing.sending.RemoteClock;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Items of one HTTP request that have consecutive sequences of one channel, and are therefore claimed and sent together. */
record AppendRun(Key key, List<Item> items) {
    record Key(
            ChannelHandle handle,
            Principal principal,
            @Nullable Client client,
            long timeoutMs) {
        CallOptions getCallOptions() {
            return CallOptions.DEFAULT.withTimeoutMs(timeoutMs);
        }
    }

    /** A client that stamps its messages. */
    record Client(ClientId id, RemoteClock clock) {}

    /** {@code times} is null unless the key has a client. */
    record Item(
            long firstSequence,
            List<byte[]> bodies,
            @Nullable MessageTimes times,
            String location,
            CompletableFuture<AppendCall.Saved> result) {
        long getLastSequence() {
            return firstSequence + bodies.size() - 1;
        }
    }

    long getFirstSequence() {
        return items.getFirst().firstSequence();
    }

    CompletableFuture<?> getLastResult() {
        return items.getLast().result();
    }

    AppendRun sliceItems(int start, int end) {
        return new AppendRun(key, items.subList(start, end));
    }
}
