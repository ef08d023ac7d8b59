package io.postrider.routing;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.SenderIdentity;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.CancellableSlot;
import io.postrider.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Tells which directory shards a caller cannot reach, so that its lookups and senders continue without them. */
public final class DirectoryMonitor {
    /** Exceeds a failover, and leaves time for the alternative within the 2 s of a Python client's attempt. */
    private static final int SILENCE_TIMEOUT_MS = 1200;

    private final EventLoop loop;
    private final Batcher.RequestSender directory;
    private final ShardMonitor[] monitors = new ShardMonitor[ShardIds.FIRST_DATA_SHARD];

    public DirectoryMonitor(EventLoop loop, Batcher.RequestSender directory) {
        this.loop = loop;
        this.directory = directory;
        Arrays.setAll(monitors, ShardMonitor::new);
    }

    /**
     * Calls the directory shard. {@code onSilent} runs at most once, later, when the shard has answered none of this caller's
     * requests for {@link #SILENCE_TIMEOUT_MS}. The call continues.
     */
    Cancellable callDirectory(int shardId, Request request, Consumer<Response> callback, Runnable onSilent) {
        ShardMonitor monitor = monitors[shardId];
        Waiter waiter = new Waiter(onSilent);
        monitor.addWaiter(waiter);
        Cancellable call = directory.sendRequest(shardId, request, response -> {
            monitor.waiters.remove(waiter);
            monitor.recordResponse();
            callback.accept(response);
        });
        return () -> {
            monitor.waiters.remove(waiter);
            call.cancel();
        };
    }

    boolean isSilent(int shardId) {
        return monitors[shardId].probe != null;
    }

    /** Reports a generation for the sender {@code name}, which is provisional if its directory shard is silent. */
    public Cancellable allocateGeneration(String name, LongConsumer callback, Consumer<Failure> onRefused) {
        CancellableSlot call = new CancellableSlot();
        call.setStep(callDirectory(
                ShardIds.getDirectoryShard(name),
                new DirectoryRequest.AllocateGeneration(),
                response -> {
                    if (response instanceof DirectoryResponse.Generation(long generation)) {
                        callback.accept(generation);
                    } else {
                        onRefused.accept((Failure) response);
                    }
                },
                () -> {
                    call.cancel();
                    callback.accept(SenderIdentity.MIN_PROVISIONAL_GENERATION
                            + loop.getRandom().nextLong(SenderIdentity.PROVISIONAL_GENERATION_COUNT));
                }));
        return call;
    }

    private static final class Waiter {
        private final Runnable onSilent;

        Waiter(Runnable onSilent) {
            this.onSilent = onSilent;
        }
    }

    private final class ShardMonitor {
        private final int shardId;
        private final Set<Waiter> waiters = new LinkedHashSet<>();
        private long silenceStartMs;
        private boolean isCheckScheduled;

        /** Open exactly while the shard counts as silent, because the calls that found it so do not wait for its return. */
        private @Nullable Cancellable probe;

        ShardMonitor(int shardId) {
            this.shardId = shardId;
        }

        void addWaiter(Waiter waiter) {
            if (waiters.isEmpty()) {
                silenceStartMs = loop.getMonotonicMs();
            }
            waiters.add(waiter);
            scheduleCheck();
        }

        void recordResponse() {
            silenceStartMs = loop.getMonotonicMs();
            if (probe != null) {
                probe.cancel();
                probe = null;
            }
        }

        private long getRemainingMs() {
            return probe != null ? 0 : Math.max(0, silenceStartMs + SILENCE_TIMEOUT_MS - loop.getMonotonicMs());
        }

        private void scheduleCheck() {
            if (!isCheckScheduled) {
                isCheckScheduled = true;
                loop.schedule(getRemainingMs(), TimeUnit.MILLISECONDS, this::checkSilence);
            }
        }

        private void checkSilence() {
            isCheckScheduled = false;
            if (waiters.isEmpty()) {
                return;
            }
            if (getRemainingMs() > 0) {
                scheduleCheck();
                return;
            }
            if (probe == null) {
                probe = directory.sendRequest(shardId, new DirectoryRequest.LookUp(List.of()), _ -> recordResponse());
            }
            for (Waiter waiter : List.copyOf(waiters)) {
                if (waiters.remove(waiter)) {
                    waiter.onSilent.run();
                }
            }
        }
    }
}
