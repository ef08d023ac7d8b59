package io.postrider.server.http;

import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.model.SuppliedTimes;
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
            boolean hasSuppliedTimes,
            long timeoutMs) {
        CallOptions getCallOptions() {
            return CallOptions.DEFAULT.withTimeoutMs(timeoutMs);
        }
    }

    /** A client that stamps its messages. */
    record Client(ClientId id, RemoteClock clock) {}

    /** {@code times} is null unless the key has a client or supplied times. */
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

    /** Returns whether {@code item} continues the sequences, and the times if it has any. */
    boolean mayAppend(Item item) {
        Item last = items.getLast();
        MessageTimes lastTimes = last.times();
        MessageTimes times = item.times();
        return last.getLastSequence() + 1 == item.firstSequence()
                && (lastTimes == null
                        || times == null
                        || lastTimes.stampsMs()[last.bodies().size() - 1] <= times.stampsMs()[0]);
    }

    /** Returns the time that the mailbox must compare with the channel's last, or 0. A client does that itself, and would discard its buffer. */
    long getUncheckedTimeMs() {
        MessageTimes times = items.getFirst().times();
        return times != null && key.hasSuppliedTimes() && key.client() == null
                ? times.stampsMs()[0]
                : SuppliedTimes.NONE;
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
