package io.postrider.protocol.calls;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.access.Router;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Expands globs by reading pages from all directory shards in parallel. */
final class NameLister {
    private final Router router;
    private final boolean fencesCreations;

    NameLister(Router router) {
        this(router, false);
    }

    private NameLister(Router router, boolean fencesCreations) {
        this.router = router;
        this.fencesCreations = fencesCreations;
    }

    /** Like {@code expandSelector}, but no abandoned creation that matches a glob applies after its listing. */
    void expandForDeletion(Call<?> call, Selector selector, Consumer<List<SelectedMailbox>> callback) {
        new NameLister(router, true).expandSelector(call, selector, callback);
    }

    /** Reports each selected mailbox once, or fails {@code call} with {@code NO_MATCH}. */
    void expandSelector(Call<?> call, Selector selector, Consumer<List<SelectedMailbox>> callback) {
        expandSelector(call, selector, call.getOptions().allowEmpty(), callback);
    }

    void expandSelector(Call<?> call, Selector selector, boolean allowEmpty, Consumer<List<SelectedMailbox>> callback) {
        if (selector.patterns().isEmpty() && !allowEmpty) {
            throw new PostriderException(ErrorCode.NO_MATCH, "selector is an empty list");
        }
        Map<String, SelectedMailbox> selected = new LinkedHashMap<>();
        List<String> globs = new ArrayList<>();
        for (String pattern : selector.patterns()) {
            if (Selector.isGlob(pattern)) {
                globs.add(pattern);
            } else {
                selected.put(pattern, new SelectedMailbox(pattern, null, allowEmpty));
            }
        }
        expandGlobs(call, globs.iterator(), allowEmpty, selected, callback);
    }

    /** Reports the first {@code limit} matches in name order. */
    void listMatches(Call<?> call, String glob, int limit, Consumer<List<SelectedMailbox>> callback) {
        Listing listing = new Listing(call, glob, limit, callback);
        for (int shardId = ShardIds.CATALOG + 1; shardId < ShardIds.FIRST_DATA_SHARD; shardId++) {
            listing.requestPage(shardId, "", 0);
        }
        call.setStep(() -> listing.requests.values().forEach(Cancellable::cancel));
    }

    private void expandGlobs(
            Call<?> call,
            Iterator<String> globs,
            boolean allowEmpty,
            Map<String, SelectedMailbox> selected,
            Consumer<List<SelectedMailbox>> callback) {
        if (!globs.hasNext()) {
            callback.accept(List.copyOf(selected.values()));
            return;
        }
        String glob = globs.next();
        listMatches(call, glob, Integer.MAX_VALUE, matches -> {
            if (matches.isEmpty() && !allowEmpty) {
                call.finish(new Failure(ErrorCode.NO_MATCH, "selector '" + glob + "' matches no mailbox"));
            } else if (selected.isEmpty() && !globs.hasNext()) {
                callback.accept(matches);
            } else {
                matches.forEach(match -> selected.putIfAbsent(match.name(), match));
                expandGlobs(call, globs, allowEmpty, selected, callback);
            }
        });
    }

    private final class Listing {
        private final Call<?> call;
        private final String glob;
        private final int limit;
        private final Consumer<List<SelectedMailbox>> callback;
        private final Map<Integer, Cancellable> requests = new LinkedHashMap<>();
        private final List<SelectedMailbox> matches = new ArrayList<>();

        Listing(Call<?> call, String glob, int limit, Consumer<List<SelectedMailbox>> callback) {
            this.call = call;
            this.glob = glob;
            this.limit = limit;
            this.callback = callback;
        }

        void requestPage(int shardId, String afterName, int matchCount) {
            Request request = fencesCreations && afterName.isEmpty()
                    ? new DirectoryRequest.FenceGlob(glob)
                    : new DirectoryRequest.ListNames(glob, afterName);
            requests.put(shardId, router.callUntilAvailable(shardId, request, response -> {
                if (response instanceof DirectoryResponse.Names page) {
                    onPage(shardId, page, matchCount + page.entries().size());
                } else {
                    call.finish((Failure) response);
                }
            }));
        }

        private void onPage(int shardId, DirectoryResponse.Names page, int matchCount) {
            call.recordProgress();
            // A mailbox that is deleted after the listing no longer matches, so it is optional.
            page.entries().forEach(entry -> matches.add(new SelectedMailbox(entry.name(), entry.location(), true)));
            String nextAfterName = page.nextAfterName();
            if (nextAfterName != null && matchCount < limit) {
                requestPage(shardId, nextAfterName, matchCount);
                return;
            }
            requests.remove(shardId);
            if (requests.isEmpty()) {
                matches.sort(Comparator.comparing(SelectedMailbox::name));
                callback.accept(matches.subList(0, Math.min(limit, matches.size())));
            }
        }
    }
}
