package io.postrider.server.node;

import io.postrider.protocol.cluster.ControllerSet;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The process's copy of the cluster and site controllers, saved on disk. It is current while its lease lasts, and the
 * lease is renewed only on use. If the catalog does not answer quickly, the copy is used as it is.
 */
final class ControllerCache {
    private static final Codec<ControllerSet> CODEC = Codec.of(ControllerSet.class);
    private static final int RENEWAL_TIMEOUT_MS = 250;

    /** Applies once the catalog has announced a newer version. It covers one call to a silent catalog replica. */
    private static final int STALE_RENEWAL_TIMEOUT_MS = 5000;

    private final CatalogClient catalog;
    private final EventLoop loop;
    private final StateFile<ControllerSet> file;
    private final CacheRefresher refresher;
    private volatile Lease lease;
    private long version;
    private long requiredVersion;

    private record Lease(Map<String, String> sourcesBySite, long renewAtNs, long expiresAtNs) {}

    ControllerCache(CatalogClient catalog, LoopEnvironment environment) {
        this.catalog = catalog;
        loop = environment.loop();
        file = new StateFile<>(environment, "controllers", CODEC);
        refresher = new CacheRefresher(loop, this::renewLease, () -> version < requiredVersion);
        ControllerSet saved = Objects.requireNonNullElse(file.readValue(), ControllerSet.EMPTY);
        version = saved.version();
        lease = new Lease(indexSources(saved), loop.getNanoTime(), loop.getNanoTime());
    }

    /** Call it on loop 0. */
    void requireVersion(long controllerVersion) {
        requiredVersion = controllerVersion;
        refresher.catchUp();
    }

    /** Reports the sources by site on {@code callerLoop}, inside the call while the lease lasts. */
    void readSources(EventLoop callerLoop, Consumer<Map<String, String>> callback) {
        Lease current = lease;
        long nowNs = callerLoop.getNanoTime();
        if (nowNs - current.expiresAtNs() >= 0) {
            loop.execute(() -> refresher.awaitFetch(
                    version < requiredVersion ? STALE_RENEWAL_TIMEOUT_MS : RENEWAL_TIMEOUT_MS,
                    () -> callerLoop.execute(() -> callback.accept(lease.sourcesBySite()))));
            return;
        }
        if (nowNs - current.renewAtNs() >= 0) {
            loop.execute(refresher::startFetch);
        }
        callback.accept(current.sourcesBySite());
    }

    private void renewLease(Consumer<Boolean> callback) {
        long sentAtNs = loop.getNanoTime();
        catalog.callCatalog(new ClusterRequest.GetControllers(version), response -> {
            if (response instanceof ClusterResponse.ControllerLease grant) {
                Map<String, String> sources = lease.sourcesBySite();
                ControllerSet controllers = grant.controllers();
                if (controllers != null) {
                    version = controllers.version();
                    sources = indexSources(controllers);
                    file.writeValue(controllers);
                }
                long durationNs = TimeUnit.MILLISECONDS.toNanos(grant.leaseMs());
                lease = new Lease(sources, sentAtNs + durationNs / 2, sentAtNs + durationNs);
            }
            callback.accept(!(response instanceof Failure));
        });
    }

    private static Map<String, String> indexSources(ControllerSet controllers) {
        Map<String, String> sourcesBySite = new HashMap<>();
        for (ControllerSet.Controller controller : controllers.controllers()) {
            String source = controller.source();
            if (source != null) {
                sourcesBySite.put(controller.site(), source);
            }
        }
        return sourcesBySite;
    }
}
