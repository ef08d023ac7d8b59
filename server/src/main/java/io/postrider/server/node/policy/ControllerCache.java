package io.postrider.server.node.policy;

import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.EventLoop;
import io.postrider.protocol.runtime.Principal;
import io.postrider.protocol.topology.ControllerSet;
import io.postrider.server.node.config.LoopEnvironment;
import io.postrider.server.node.discovery.CatalogClient;
import io.postrider.server.node.support.CacheRefresher;
import io.postrider.server.node.support.StateFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The process's copy of the cluster and site controllers, saved on disk. It is current while its lease lasts, and the
 * lease is renewed only on use. Without a lease, {@link ControllerQuorum} brings it up to date.
 */
public final class ControllerCache {
    private static final Codec<ControllerSet> CODEC = Codec.ofStored(ControllerSet.class);
    private static final int RENEWAL_TIMEOUT_MS = 250;

    private final CatalogClient catalog;
    private final EventLoop loop;
    private final StateFile<ControllerSet> file;
    private final CacheRefresher refresher;
    private final VerifiedReplicas verifiedReplicas;

    private volatile Copy copy;
    private volatile Lease lease;
    private long requiredVersion;
    private Runnable revocationListener = () -> {};

    /** Whether a forced recovery of the catalog may have lost revocations that this copy has. */
    private boolean mayHaveLostRevocations;

    private record Copy(ControllerSet controllers, Map<String, String> sourcesBySite, LongSet revokedTokenIds) {}

    /** It also expires on the wall clock, because the monotonic one stands still while a machine is suspended. */
    private record Lease(long renewAtNs, long expiresAtNs, long expiresAtWallMs) {
        boolean isValidAt(long timeNs, long wallClockMs) {
            return timeNs - expiresAtNs < 0 && wallClockMs < expiresAtWallMs;
        }
    }

    public ControllerCache(CatalogClient catalog, LoopEnvironment environment) {
        this.catalog = catalog;
        loop = environment.loop();
        file = new StateFile<>(environment, "controllers", CODEC);
        copy = createCopy(Objects.requireNonNullElse(file.readValue(), ControllerSet.EMPTY));
        verifiedReplicas = new VerifiedReplicas(environment, getVersion());
        lease = new Lease(loop.getNanoTime(), loop.getNanoTime(), 0);
        refresher = new CacheRefresher(
                loop, this::renewLease, () -> getVersion() < requiredVersion || mayHaveLostRevocations);
    }

    public long getVersion() {
        return copy.controllers().version();
    }

    /** Returns null unless {@code principal} holds a revoked token. It needs no lease, so that no send waits for the catalog. */
    public @Nullable Failure checkRevocation(Principal principal) {
        DeviceToken token = principal.token();
        return token != null && copy.revokedTokenIds().contains(token.id())
                ? new Failure(
                        ErrorCode.UNAUTHORIZED,
                        "token '" + token.name() + "' with id " + token.formatId() + " is revoked")
                : null;
    }

    /** {@code listener} runs on loop 0 when the copy has gained a revocation. */
    void setRevocationListener(Runnable listener) {
        revocationListener = listener;
    }

    boolean wasVerified(int shardId) {
        return verifiedReplicas.containsShard(shardId);
    }

    void saveVerification(int shardId, boolean isVerified) {
        loop.execute(() -> verifiedReplicas.setVerified(shardId, isVerified));
    }

    Map<String, String> getSourcesBySite() {
        return copy.sourcesBySite();
    }

    /** Returns whether the copy has reached {@code version}, and starts to fetch it if not. Call it on loop 0. */
    public boolean requireVersion(long version) {
        requiredVersion = version;
        mayHaveLostRevocations |=
                version < getVersion() && !copy.revokedTokenIds().isEmpty();
        refresher.catchUp();
        return getVersion() >= version;
    }

    /** Call it on loop 0. */
    public boolean hasSaved(long version) {
        return Objects.requireNonNullElse(file.getDurableValue(), ControllerSet.EMPTY)
                        .version()
                >= version;
    }

    /**
     * Reports on {@code callerLoop} whether the copy has every change that was complete before this call. While the lease
     * lasts, it reports inside the call.
     */
    void checkLease(EventLoop callerLoop, Consumer<Boolean> callback) {
        Lease current = lease;
        long nowNs = callerLoop.getNanoTime();
        long wallClockMs = callerLoop.getWallClockMs();
        if (!current.isValidAt(nowNs, wallClockMs)) {
            loop.execute(() -> refresher.awaitFetch(
                    RENEWAL_TIMEOUT_MS,
                    () -> callerLoop.execute(() -> callback.accept(lease.isValidAt(nowNs, wallClockMs)))));
            return;
        }
        if (nowNs - current.renewAtNs() >= 0) {
            loop.execute(refresher::startFetch);
        }
        callback.accept(true);
    }

    /** Answers another node, which gets no lease. */
    public ClusterResponse.ControllerLease readCopy(long knownVersion, boolean isVerified) {
        ControllerSet controllers = copy.controllers();
        return new ClusterResponse.ControllerLease(
                controllers.version() > knownVersion ? controllers : null, 0, isVerified);
    }

    /** Adopts another node's copy if it is newer, and then runs {@code onDone} on {@code callerLoop}. */
    void offerCopy(ControllerSet controllers, EventLoop callerLoop, Runnable onDone) {
        loop.execute(() -> {
            if (controllers.version() > getVersion()) {
                List<Long> revokedIds = new LongArrayList(controllers.revokedTokenIds());
                revokedIds.addAll(listLostRevocations(controllers));
                replaceCopy(new ControllerSet(controllers.version(), controllers.controllers(), revokedIds));
            }
            callerLoop.execute(onDone);
        });
    }

    private void renewLease(Consumer<Boolean> callback) {
        long sentAtNs = loop.getNanoTime();
        long sentAtWallMs = loop.getWallClockMs();
        long knownVersion = getVersion();
        catalog.callCatalog(new ClusterRequest.GetControllers(knownVersion), response -> {
            if (response instanceof ClusterResponse.ControllerLease grant) {
                ControllerSet controllers = grant.controllers();
                List<Long> lostIds = controllers == null ? List.of() : listLostRevocations(controllers);
                mayHaveLostRevocations = !lostIds.isEmpty();
                if (mayHaveLostRevocations) {
                    // The copy stays until a later fetch finds them in the catalog, so a restart repeats this.
                    catalog.callCatalog(new ClusterRequest.RestoreRevocations(lostIds), _ -> callback.accept(false));
                    return;
                }
                // The catalog's version is lower after a loss of data, or if a peer has meanwhile supplied a newer one.
                if (controllers != null && (getVersion() == knownVersion || controllers.version() > getVersion())) {
                    replaceCopy(controllers);
                }
                long durationNs = TimeUnit.MILLISECONDS.toNanos(grant.leaseMs());
                lease = new Lease(sentAtNs + durationNs / 2, sentAtNs + durationNs, sentAtWallMs + grant.leaseMs());
            }
            callback.accept(!(response instanceof Failure));
        });
    }

    /** Returns the revocations of this copy that {@code controllers} lacks. */
    private List<Long> listLostRevocations(ControllerSet controllers) {
        LongSet lostIds = new LongOpenHashSet(copy.revokedTokenIds());
        controllers.revokedTokenIds().forEach(tokenId -> lostIds.remove(tokenId.longValue()));
        return new LongArrayList(lostIds);
    }

    private void replaceCopy(ControllerSet controllers) {
        int revokedCount = copy.revokedTokenIds().size();
        copy = createCopy(controllers);
        file.writeValue(controllers);
        verifiedReplicas.setControllerVersion(controllers.version());
        if (copy.revokedTokenIds().size() > revokedCount) {
            revocationListener.run();
        }
    }

    private static Copy createCopy(ControllerSet controllers) {
        Map<String, String> sourcesBySite = new HashMap<>();
        for (ControllerSet.Controller controller : controllers.controllers()) {
            String source = controller.source();
            if (source != null) {
                sourcesBySite.put(controller.site(), source);
            }
        }
        return new Copy(controllers, sourcesBySite, new LongOpenHashSet(controllers.revokedTokenIds()));
    }
}
