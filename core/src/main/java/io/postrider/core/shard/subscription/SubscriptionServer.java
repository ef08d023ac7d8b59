package io.postrider.core.shard.subscription;

import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Principal;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Pushes the messages of mailboxes to the readers of their subscriptions. See journal/design/pushed-outputs.md. */
public final class SubscriptionServer {
    public final ReaderTracker readers;
    public final SinkDriver sinks;
    public final LeaseServer leases;

    private final Leadership leadership;
    private final Long2ObjectOpenHashMap<Set<PageStream>> streamsByMailboxId = new Long2ObjectOpenHashMap<>();
    private final Set<PageStream> wokenStreams = new LinkedHashSet<>();
    private final DeferredTask advancement;

    public SubscriptionServer(Leadership leadership) {
        this.leadership = leadership;
        readers = new ReaderTracker(leadership);
        sinks = new SinkDriver(leadership);
        leases = new LeaseServer(leadership, readers);
        advancement = new DeferredTask(leadership, 0, this::advanceWokenStreams);
    }

    public void onFetch(DataRequest.Fetch request, Principal principal, Consumer<Response> responder) {
        PageStream stream = new PageStream(
                leadership, readers, request, principal, responder, ended -> removeStream(request.mailboxId(), ended));
        streamsByMailboxId
                .computeIfAbsent(request.mailboxId(), _ -> new LinkedHashSet<>())
                .add(stream);
        stream.start();
    }

    /** Call it when a mailbox has accepted messages, changed, arrived or left. The changes of one loop iteration share a page. */
    public void wakeStreams(long mailboxId) {
        Set<PageStream> streams = streamsByMailboxId.get(mailboxId);
        if (streams != null) {
            wokenStreams.addAll(streams);
            advancement.request();
        }
    }

    private void advanceWokenStreams() {
        List<PageStream> streams = List.copyOf(wokenStreams);
        wokenStreams.clear();
        streams.forEach(PageStream::advance);
    }

    private void removeStream(long mailboxId, PageStream stream) {
        Set<PageStream> streams = streamsByMailboxId.get(mailboxId);
        streams.remove(stream);
        if (streams.isEmpty()) {
            streamsByMailboxId.remove(mailboxId);
        }
    }
}
