package io.postrider.routing;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DirectoryRequest.LookUp;
import io.postrider.protocol.rpc.DirectoryRequest.NamedLocation;
import io.postrider.protocol.rpc.DirectoryRequest.UpdateLocations;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Merges the requests of {@link DirectoryCaller}s and passes them to the directory. It caches nothing. */
public final class DirectoryRelay {
    /** Below the directory's limit for one request. */
    private static final int MAX_PENDING_NAMES = 50_000;

    private static final int MAX_REQUESTS_IN_FLIGHT = 2;

    private final RequestBatcher batcher;
    private final Set<Consumer<Response>> pendingResponders = new HashSet<>();
    private int pendingNameCount;

    private record LaneKey(int shardId, boolean isLookup) {}

    private static final class RelayedRequest {
        final Request request;
        final int nameCount;
        final Consumer<Response> responder;
        /** The index of a lookup's first name in the merged request. */
        int firstNameIndex;

        RelayedRequest(Request request, int nameCount, Consumer<Response> responder) {
            this.request = request;
            this.nameCount = nameCount;
            this.responder = responder;
        }
    }

    public DirectoryRelay(EventLoop loop, ShardCaller shards) {
        batcher = new RequestBatcher(loop, shards);
    }

    /**
     * Returns false unless {@code request} is a lookup or a location update whose names are of one directory shard. Retransmissions of
     * one call must have equal responders.
     */
    public boolean relayRequest(Request request, Consumer<Response> responder) {
        List<String> names = listNames(request);
        // The directory would refuse the whole merged request.
        if (names.stream().mapToInt(ShardIds::getDirectoryShard).distinct().count() != 1) {
            return false;
        }
        if (pendingResponders.contains(responder)) {
            return true;
        }
        if (pendingNameCount + names.size() > MAX_PENDING_NAMES) {
            responder.accept(new Failure(
                    ErrorCode.UNAVAILABLE,
                    "the directory relay has " + pendingNameCount + " pending names; the limit is "
                            + MAX_PENDING_NAMES));
        } else {
            pendingResponders.add(responder);
            pendingNameCount += names.size();
            batcher.addItem(
                    new LaneKey(ShardIds.getDirectoryShard(names.getFirst()), request instanceof LookUp),
                    new RelayedRequest(request, names.size(), responder));
        }
        return true;
    }

    /** Returns the names of a lookup or a location update, and none for another request. */
    static List<String> listNames(Request request) {
        return switch (request) {
            case LookUp lookUp -> lookUp.names();
            case UpdateLocations update ->
                Stream.concat(update.moved().stream(), update.deleted().stream())
                        .map(NamedLocation::name)
                        .toList();
            default -> List.of();
        };
    }

    private final class RequestBatcher extends Batcher<LaneKey, RelayedRequest> {
        RequestBatcher(EventLoop loop, ShardCaller shards) {
            super(loop, shards::callUntilAvailable, MAX_REQUESTS_IN_FLIGHT);
        }

        @Override
        int getShardId(LaneKey key) {
            return key.shardId();
        }

        @Override
        Request buildRequest(List<Entry> entries) {
            List<String> names = new ArrayList<>();
            UpdateLocations merged = new UpdateLocations(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
            for (Entry entry : entries) {
                if (entry.item.request instanceof UpdateLocations update) {
                    merged.moved().addAll(update.moved());
                    merged.deleted().addAll(update.deleted());
                    merged.tombstones().addAll(update.tombstones());
                } else {
                    entry.item.firstNameIndex = names.size();
                    names.addAll(((LookUp) entry.item.request).names());
                }
            }
            return names.isEmpty() ? merged : new LookUp(names);
        }

        @Override
        void deliverResult(RelayedRequest item, int index, Response response) {
            pendingResponders.remove(item.responder);
            pendingNameCount -= item.nameCount;
            item.responder.accept(
                    response instanceof DirectoryResponse.Locations locations
                            ? new DirectoryResponse.Locations(locations
                                    .results()
                                    .subList(item.firstNameIndex, item.firstNameIndex + item.nameCount))
                            : response);
        }
    }
}
