package io.postrider.routing;

import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.DataResponse.Page;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Fetches the pages of subscriptions wherever their mailboxes are. */
public final class PageFetcher {
    private final ShardCaller shards;
    private final Locator locator;
    private final Set<Fetch> fetches = new LinkedHashSet<>();

    /** Receives consecutive pages. A failure, or a page that is not partial, is the last call. */
    public interface Listener {
        /** Creates the request for each attempt. Its {@code fromOffset} must follow the pages received so far. */
        DataRequest.Fetch createRequest(long mailboxId);

        void onPage(Page page);

        void onFailure(Failure failure);
    }

    public PageFetcher(ShardCaller shards, Locator locator) {
        this.shards = shards;
        this.locator = locator;
        shards.addOutageListener(shardId -> List.copyOf(fetches).stream()
                .filter(fetch -> fetch.getShardId() == shardId && fetch.attempt != null)
                .forEach(Fetch::verifyLocation));
    }

    /** Fetches from the mailbox id of {@code location}, and tries that shard first. */
    public Fetch fetchAt(String mailbox, MailboxLocation location, Listener listener) {
        Fetch fetch = new Fetch(mailbox, location.mailboxId(), listener);
        fetch.startAt(location);
        return fetch;
    }

    /** A {@code mailboxId} of 0 stands for whichever mailbox has the name. */
    public Fetch fetchByName(String mailbox, long mailboxId, Listener listener) {
        Fetch fetch = new Fetch(mailbox, mailboxId, listener);
        fetch.startByName();
        return fetch;
    }

    /** One stream of pages. It continues from the listener's offset after a redirect, a change of leader or a lost page. */
    public final class Fetch extends MailboxTracker implements Cancellable {
        private final Listener listener;
        private @Nullable Cancellable attempt;
        private long nextOffset;

        /** True while the mailbox id comes only from the cache, and may belong to a mailbox deleted before this fetch. */
        private boolean isIdProvisional;

        private Fetch(String mailbox, long mailboxId, Listener listener) {
            super(locator, mailbox, mailboxId);
            this.listener = listener;
        }

        private void startAt(MailboxLocation location) {
            isIdProvisional = false;
            replaceLocation(location);
            onLocated();
        }

        private void startByName() {
            boolean acceptsAnyId = getMailboxId() == 0;
            if (adoptCachedLocation()) {
                isIdProvisional = acceptsAnyId;
                onLocated();
            } else {
                lookUpLocation();
            }
        }

        @Override
        protected void onLocated() {
            cancel();
            fetches.add(this);
            DataRequest.Fetch request = listener.createRequest(getMailboxId());
            nextOffset = request.fromOffset();
            attempt = shards.callUntilAvailable(getShardId(), request, this::onResponse);
        }

        @Override
        protected void onLost(Failure failure, @Nullable MailboxLocation replacement) {
            cancel();
            if (isIdProvisional && replacement != null) {
                startAt(replacement);
            } else {
                listener.onFailure(failure);
            }
        }

        private void onResponse(Response response) {
            switch (response) {
                case Page page
                when page.fromOffset() == nextOffset -> {
                    confirmLocation();
                    isIdProvisional = false;
                    nextOffset = page.nextOffset();
                    if (!page.isPartial()) {
                        cancel();
                    }
                    listener.onPage(page);
                }
                case DataResponse.NotHere(MailboxLocation hint) -> {
                    cancel();
                    followRedirect(hint);
                }
                case Failure failure -> {
                    cancel();
                    listener.onFailure(failure);
                }
                // A page was lost, repeated or reordered, or the stream was interrupted.
                default -> onLocated();
            }
        }

        @Override
        public void cancel() {
            cancelLookup();
            fetches.remove(this);
            if (attempt != null) {
                attempt.cancel();
                attempt = null;
            }
        }
    }
}
