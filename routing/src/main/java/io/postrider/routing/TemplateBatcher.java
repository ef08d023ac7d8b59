package io.postrider.routing;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the directory to create mailboxes from their templates. */
final class TemplateBatcher extends Batcher<TemplateBatcher.Key, TemplateBatcher.Creation> {
    private final EventLoop loop;
    private final Locator locator;

    record Key(int shardId, long templateVersion, String site) {}

    static final class Creation {
        private final Key key;
        private final String name;
        private final Consumer<DirectoryResponse.NameResult> callback;
        private DirectoryRequest.@Nullable CreationTicket ticket;

        Creation(Key key, String name, Consumer<DirectoryResponse.NameResult> callback) {
            this.key = key;
            this.name = name;
            this.callback = callback;
        }
    }

    TemplateBatcher(EventLoop loop, RequestSender sender, Locator locator) {
        super(loop, sender);
        this.loop = loop;
        this.locator = locator;
    }

    Cancellable createMailbox(
            String name, long templateVersion, String site, Consumer<DirectoryResponse.NameResult> callback) {
        Key key = new Key(ShardIds.getDirectoryShard(name), templateVersion, site);
        return addItem(key, new Creation(key, name, callback));
    }

    @Override
    int getShardId(Key key) {
        return key.shardId();
    }

    @Override
    Request buildRequest(List<Entry> entries) {
        Creation first = entries.getFirst().item;
        return new DirectoryRequest.CreateFromTemplate(
                loop.getRandom().nextLong(),
                entries.stream().map(entry -> entry.item.name).toList(),
                first.key.templateVersion(),
                first.key.site(),
                first.ticket);
    }

    @Override
    boolean requiresRepeat(Response response) {
        return response instanceof DirectoryResponse.TicketIssued;
    }

    @Override
    void prepareRepeat(Creation item, Response response, boolean hasUnansweredCopy) {
        item.ticket = ((DirectoryResponse.TicketIssued) response).ticket();
    }

    @Override
    void deliverResult(Creation item, int index, Response response) {
        item.callback.accept(locator.recordResult(item.name, index, response));
    }
}
