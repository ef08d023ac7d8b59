package io.postrider.routing;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.topology.TopologySource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Batched directory lookups, and a bounded cache of the locations that they and the data shards report. */
public final class Locator {
    private final EventLoop loop;
    private final int cacheCapacity;
    private final LinkedHashMap<String, MailboxLocation> cache = new LinkedHashMap<>(16, 0.75f, true);
    private final LookupBatcher lookups;
    private final TemplateBatcher templates;
    private final DirectoryMonitor directory;
    private final SiteLookup sites;
    private final @Nullable LocationHints hints;
    private final TopologySource topology;

    public Locator(
            EventLoop loop,
            DirectoryMonitor directory,
            Batcher.RequestSender shards,
            SiteLookup sites,
            @Nullable LocationHints hints,
            TopologySource topology,
            int cacheCapacity) {
        this.loop = loop;
        this.cacheCapacity = cacheCapacity;
        this.directory = directory;
        this.sites = sites;
        this.hints = hints;
        this.topology = topology;
        templates = new TemplateBatcher(loop, shards, this);
        lookups = new LookupBatcher((shardId, request, callback) ->
                directory.callDirectory(shardId, request, callback, () -> searchSites(shardId)));
    }

    public DirectoryMonitor getDirectory() {
        return directory;
    }

    EventLoop getLoop() {
        return loop;
    }

    /** Asks the directory, or the caller's sites if that is silent. It bypasses the cache. */
    public Cancellable lookUpName(String name, Consumer<DirectoryResponse.NameResult> callback) {
        int shardId = ShardIds.getDirectoryShard(name);
        Lookup lookup = new Lookup(name, callback);
        lookup.entry = lookups.addItem(shardId, lookup);
        if (directory.isSilent(shardId)) {
            lookup.searchSites();
        }
        return lookup;
    }

    /** Like {@link #lookUpName}, and creates a missing mailbox that has a template for a sender at {@code site}, which may be empty. */
    public Cancellable lookUpOrCreate(String name, String site, Consumer<DirectoryResponse.NameResult> callback) {
        CancellableSlot step = new CancellableSlot();
        lookUpOrCreate(name, site, callback, step, 0);
        return step;
    }

    private void lookUpOrCreate(
            String name,
            String site,
            Consumer<DirectoryResponse.NameResult> callback,
            CancellableSlot step,
            int retryCount) {
        Consumer<DirectoryResponse.NameResult> onCreated = result -> {
            Failure failure = result.failure();
            if (result.location() == null
                    && (failure == null
                            || failure.code() == ErrorCode.UNAVAILABLE
                            || failure.code() == ErrorCode.TIMEOUT)) {
                step.setStep(Backoff.DEFAULT.scheduleRetry(
                        loop, retryCount, () -> lookUpOrCreate(name, site, callback, step, retryCount + 1)));
            } else {
                callback.accept(result);
            }
        };
        step.setStep(lookUpName(name, result -> {
            if (result.templateVersion() == 0) {
                callback.accept(result);
            } else {
                step.setStep(templates.createMailbox(name, result.templateVersion(), site, onCreated));
            }
        }));
    }

    /** Runs {@code onCached} if a nearby replica of the directory supplies a location, which may be stale. */
    Cancellable requestHint(String name, Runnable onCached) {
        return hints == null
                ? Cancellable.NONE
                : hints.readHint(name, location -> {
                    suggestLocation(name, location);
                    onCached.run();
                });
    }

    private void searchSites(int directoryShardId) {
        lookups.listItems(directoryShardId).forEach(Lookup::searchSites);
    }

    @Nullable
    public MailboxLocation getCachedLocation(String name) {
        return cache.get(name);
    }

    /** Caches {@code location} unless a higher epoch of the same mailbox id is known. */
    void cacheLocation(String name, MailboxLocation location) {
        MailboxLocation known = cache.get(name);
        if (known == null || known.mailboxId() != location.mailboxId() || known.epoch() < location.epoch()) {
            cache.put(name, location);
            topology.recordShardUse(location.shardId());
            if (cache.size() > cacheCapacity) {
                cache.pollFirstEntry();
            }
        }
    }

    /** Caches a location that a client has remembered, unless the name is known to have another mailbox id. */
    public void suggestLocation(String name, MailboxLocation location) {
        MailboxLocation known = cache.get(name);
        if (known == null || known.mailboxId() == location.mailboxId()) {
            cacheLocation(name, location);
        }
    }

    /** Caches {@code location} even if a higher epoch is known. */
    void replaceCachedLocation(String name, MailboxLocation location) {
        cache.remove(name);
        cacheLocation(name, location);
    }

    DirectoryResponse.NameResult recordResult(String name, int index, Response response) {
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

    private final class Lookup implements SiteLookup.Search, Cancellable {
        private final String name;
        private final Consumer<DirectoryResponse.NameResult> callback;
        private Cancellable entry = Cancellable.NONE;
        private boolean isSearching;
        private boolean isOpen = true;

        Lookup(String name, Consumer<DirectoryResponse.NameResult> callback) {
            this.name = name;
            this.callback = callback;
        }

        void searchSites() {
            if (!isSearching) {
                isSearching = true;
                sites.addSearch(this);
            }
        }

        @Override
        public String getName() {
            return name;
        }

        @Override
        public boolean isOpen() {
            return isOpen;
        }

        @Override
        public boolean hasLocation() {
            return cache.containsKey(name);
        }

        @Override
        public void onFound(MailboxLocation location) {
            if (isOpen) {
                cacheLocation(name, location);
                finishLookup(new DirectoryResponse.NameResult(location, null));
            }
        }

        void finishLookup(DirectoryResponse.NameResult result) {
            cancel();
            callback.accept(result);
        }

        @Override
        public void cancel() {
            isOpen = false;
            entry.cancel();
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
                    entries.stream().map(entry -> entry.item.name).toList());
        }

        @Override
        void deliverResult(Lookup item, int index, Response response) {
            item.finishLookup(recordResult(item.name, index, response));
        }
    }
}
