package io.postrider.routing;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Expires, in batches, the creation tickets of names that are about to be deleted. */
public final class FenceDispatcher {
    private final EventLoop loop;
    private final FenceBatcher batcher;

    public FenceDispatcher(EventLoop loop, ShardCaller shards) {
        this.loop = loop;
        batcher = new FenceBatcher(loop, shards);
    }

    /** Reports null once each earlier creation request for {@code name} has either applied or can no longer apply. */
    public Cancellable fenceName(String name, Consumer<@Nullable Failure> callback) {
        Fence fence = new Fence(name, callback);
        fence.startAttempt();
        return fence;
    }

    private final class Fence implements Cancellable {
        private final String name;
        private final Consumer<@Nullable Failure> callback;
        private Cancellable step = Cancellable.NONE;
        private int retryCount;

        Fence(String name, Consumer<@Nullable Failure> callback) {
            this.name = name;
            this.callback = callback;
        }

        void startAttempt() {
            step = batcher.addItem(ShardIds.getDirectoryShard(name), this);
        }

        @Override
        public void cancel() {
            step.cancel();
        }
    }

    private final class FenceBatcher extends Batcher<Integer, Fence> {
        FenceBatcher(EventLoop eventLoop, ShardCaller shards) {
            super(eventLoop, shards::callUntilAvailable);
        }

        @Override
        int getShardId(Integer key) {
            return key;
        }

        @Override
        Request buildRequest(List<Entry> entries) {
            return new DirectoryRequest.FenceNames(
                    entries.stream().map(entry -> entry.item.name).toList());
        }

        @Override
        void deliverResult(Fence item, int index, Response response) {
            if (!(response instanceof DirectoryResponse.Fenced fenced)) {
                item.callback.accept((Failure) response);
            } else if (Collections.binarySearch(fenced.blockedIndexes(), index) >= 0) {
                item.step = Backoff.DEFAULT.scheduleRetry(loop, item.retryCount++, item::startAttempt);
            } else {
                item.callback.accept(null);
            }
        }
    }
}
