package io.postrider.protocol.routing;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Batched directory lookups and creations, and a bounded cache of the locations that they and the data shards report. */
public final class Locator {
    private final EventLoop loop;
    private final int cacheCapacity;
    private final LinkedHashMap<String, MailboxLocation> cache = new LinkedHashMap<>(16, 0.75f, true);
    private final LookupBatcher lookups;
    private final CreationBatcher creations;

    Locator(EventLoop loop, ShardCaller shards, Batcher.RequestSender directory, int cacheCapacity) {
        this.loop = loop;
        this.cacheCapacity = cacheCapacity;
        lookups = new LookupBatcher(directory);
        creations = new CreationBatcher(shards);
    }

    /** Creates a mailbox on {@code shardId} unless its name exists. Reports null on success. */
    public PendingItem createMailbox(
            MailboxSpec spec, int shardId, RequestId requestId, Consumer<@Nullable Failure> callback) {
        Creation creation = new Creation(spec, shardId, requestId, callback);
        creation.startAttempt();
        return creation;
    }

    EventLoop getLoop() {
        return loop;
    }

    /** Asks the directory, bypassing the cache. */
    Cancellable lookUpName(String name, Consumer<DirectoryResponse.NameResult> callback) {
        return lookups.addItem(ShardIds.getDirectoryShard(name), new Lookup(name, callback));
    }

    @Nullable
    MailboxLocation getCachedLocation(String name) {
        return cache.get(name);
    }

    /** Caches {@code location} unless a higher epoch of the same mailbox id is known. */
    void cacheLocation(String name, MailboxLocation location) {
        MailboxLocation known = cache.get(name);
        if (known == null || known.mailboxId() != location.mailboxId() || known.epoch() < location.epoch()) {
            cache.put(name, location);
            if (cache.size() > cacheCapacity) {
                cache.pollFirstEntry();
            }
        }
    }

    private DirectoryResponse.NameResult recordResult(String name, int index, Response response) {
        DirectoryResponse.NameResult result = response instanceof DirectoryResponse.Locations locations
                ? locations.results().get(index)
                : new DirectoryResponse.NameResult(null, (Failure) response);
        MailboxLocation location = result.location();
        if (location == null) {
            cache.remove(name);
        } else {
            cacheLocation(name, location);
        }
        return result;
    }

    private record Lookup(String name, Consumer<DirectoryResponse.NameResult> callback) {}

    private final class Creation implements PendingItem {
        private final MailboxSpec spec;
        private final int shardId;
        private final RequestId requestId;
        private final Consumer<@Nullable Failure> callback;
        private Cancellable step = Cancellable.NONE;
        private int retryCount;
        private boolean hasUnresolvedCopy;
        /** Set once the name is reserved. If the mailbox is deleted before a retry, that must not create it again. */
        private boolean isReserved;

        Creation(MailboxSpec spec, int shardId, RequestId requestId, Consumer<@Nullable Failure> callback) {
            this.spec = spec;
            this.shardId = shardId;
            this.requestId = requestId;
            this.callback = callback;
        }

        void startAttempt() {
            step = creations.addItem(ShardIds.getDirectoryShard(spec.name()), this);
        }

        DirectoryRequest.NewMailbox buildItem() {
            return isReserved
                    ? DirectoryRequest.NewMailbox.createWaitOnly(spec.name(), requestId)
                    : new DirectoryRequest.NewMailbox(spec.name(), shardId, requestId);
        }

        void finishAttempt(DirectoryResponse.NameResult result) {
            hasUnresolvedCopy |= getAttempt().hasUnresolvedCopy();
            Failure failure = result.failure();
            if (result.location() != null) {
                isReserved = true;
            } else if (isReserved) {
                // The mailbox was created and has been deleted.
                failure = null;
            }
            if (failure != null && isRetried(failure.code())) {
                step = Backoff.DEFAULT.scheduleRetry(loop, retryCount++, this::startAttempt);
            } else {
                callback.accept(failure != null && hasUnresolvedCopy ? failure.withUnresolvedCopy() : failure);
            }
        }

        /** Not valid during the delay before a retry. */
        private Batcher<?, ?>.Entry getAttempt() {
            return (Batcher<?, ?>.Entry) step;
        }

        /** Only an effect has a request id, and it has no caller that could retry after a full disk. */
        private boolean isRetried(ErrorCode code) {
            return code == ErrorCode.TIMEOUT
                    || code == ErrorCode.UNAVAILABLE
                    || (code == ErrorCode.DISK_FULL && !requestId.equals(RequestId.NONE));
        }

        @Override
        public boolean isInDoubt() {
            return retryCount > 0 || getAttempt().isInDoubt();
        }

        @Override
        public void cancel() {
            step.cancel();
        }
    }

    private final class LookupBatcher extends Batcher<Integer, Lookup> {
        LookupBatcher(RequestSender directory) {
            super(getLoop(), directory);
        }

        @Override
        int getShardId(Integer key) {
            return key;
        }

        @Override
        Request buildRequest(List<Entry> entries) {
            return new DirectoryRequest.LookUp(
                    entries.stream().map(entry -> entry.item.name()).toList());
        }

        @Override
        void deliverResult(Lookup item, int index, Response response) {
            item.callback().accept(recordResult(item.name(), index, response));
        }
    }

    private final class CreationBatcher extends Batcher<Integer, Creation> {
        CreationBatcher(ShardCaller shards) {
            super(getLoop(), shards::callUntilAvailable);
        }

        @Override
        int getShardId(Integer key) {
            return key;
        }

        @Override
        boolean canJoin(Creation first, Creation item) {
            return first.spec.groups().equals(item.spec.groups())
                    && Objects.equals(first.spec.controller(), item.spec.controller());
        }

        @Override
        Request buildRequest(List<Entry> entries) {
            List<DirectoryRequest.NewMailbox> mailboxes =
                    entries.stream().map(entry -> entry.item.buildItem()).toList();
            MailboxSpec first = entries.getFirst().item.spec;
            return new DirectoryRequest.Create(
                    loop.getRandom().nextLong(), mailboxes, first.groups(), first.controller());
        }

        @Override
        void deliverResult(Creation item, int index, Response response) {
            item.finishAttempt(recordResult(item.spec.name(), index, response));
        }
    }
}
