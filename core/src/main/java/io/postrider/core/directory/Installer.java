package io.postrider.core.directory;

import io.postrider.core.context.ShardContext;
import io.postrider.core.handler.CommitSizes;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.CodeMapper;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataRequest.Installation;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.DirectoryResponse.NameResult;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.GlobSubscription;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** For one term of a directory leader, sends unconfirmed creations to their data shards, one request per shard at a time. */
final class Installer {
    private static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final int MAX_UNCONFIRMED_BATCHES = 4096;
    private static final int RETRY_DELAY_MS = 500;
    private static final int RESPONSE_TIMEOUT_MS = 20_000;

    private final ShardContext context;
    private final DirectoryState state;
    private final BiConsumer<DirectoryCommand, Runnable> proposer;
    private final Map<Integer, Destination> destinations = new TreeMap<>();
    private final CallLimiter limiter;

    private static final class Destination {
        /** For each waiter, its location with the highest mailbox id on this shard. */
        final Map<Waiter, MailboxLocation> waiters = new LinkedHashMap<>();

        Cancellable call = Cancellable.NONE;
    }

    private static final class Waiter {
        final List<NameResult> results;
        final Consumer<Response> responder;
        int remainingShardCount;
        Cancellable timer = Cancellable.NONE;

        Waiter(List<NameResult> results, Consumer<Response> responder) {
            this.results = results;
            this.responder = responder;
        }
    }

    Installer(ShardContext context, DirectoryState state, BiConsumer<DirectoryCommand, Runnable> proposer) {
        this.context = context;
        this.state = state;
        this.proposer = proposer;
        limiter = new CallLimiter(context.loop(), this::sendInstall);
    }

    void start() {
        state.listUnconfirmedShards().forEach(this::openDestination);
    }

    void stop() {
        limiter.stop();
        for (Destination destination : destinations.values()) {
            destination.call.cancel();
            destination.waiters.keySet().forEach(waiter -> waiter.timer.cancel());
        }
    }

    /** Returns null if another creation may be queued for {@code shardId}. */
    @Nullable
    Failure checkCapacity(int shardId) {
        return state.getUnconfirmed(shardId).size() < MAX_UNCONFIRMED_BATCHES
                ? null
                : new Failure(
                        ErrorCode.UNAVAILABLE,
                        "shard " + shardId + " has " + MAX_UNCONFIRMED_BATCHES + " unconfirmed batches of creations");
    }

    void respondWhenInstalled(List<NameResult> results, Consumer<Response> responder) {
        Waiter waiter = new Waiter(results, responder);
        for (NameResult result : results) {
            MailboxLocation location = result.location();
            if (location != null && !state.isInstalled(location)) {
                Map<Waiter, MailboxLocation> waiters = openDestination(location.shardId()).waiters;
                MailboxLocation previous = waiters.get(waiter);
                if (previous == null) {
                    waiter.remainingShardCount++;
                }
                if (previous == null || previous.mailboxId() < location.mailboxId()) {
                    waiters.put(waiter, location);
                }
            }
        }
        if (waiter.remainingShardCount == 0) {
            responder.accept(new DirectoryResponse.Locations(results));
        } else {
            waiter.timer =
                    context.loop().schedule(RESPONSE_TIMEOUT_MS, TimeUnit.MILLISECONDS, () -> expireWaiter(waiter));
        }
    }

    private void expireWaiter(Waiter waiter) {
        destinations.values().forEach(destination -> destination.waiters.remove(waiter));
        waiter.results.replaceAll(result -> {
            MailboxLocation location = result.location();
            if (location == null || state.isInstalled(location)) {
                return result;
            }
            String message = "shard " + location.shardId() + " is unavailable; the mailbox is created when it returns";
            return new NameResult(location, new Failure(ErrorCode.TIMEOUT, message), result.existed());
        });
        waiter.responder.accept(new DirectoryResponse.Locations(waiter.results));
    }

    private Destination openDestination(int shardId) {
        Destination destination = destinations.get(shardId);
        if (destination == null) {
            destination = new Destination();
            destinations.put(shardId, destination);
            limiter.queueCall(shardId);
        }
        return destination;
    }

    private void sendInstall(int shardId) {
        Destination destination = Objects.requireNonNull(destinations.get(shardId));
        List<Installation> prefix = new ArrayList<>();
        long byteCount = 0;
        CodeMapper referencer = CodeMapper.createReferencer(_ -> false);
        for (Installation installation : state.getUnconfirmed(shardId)) {
            prefix.add(installation);
            byteCount += estimateBytes(referencer.mapInstallation(installation));
            if (byteCount >= MAX_REQUEST_BYTES) {
                break;
            }
        }
        long lastMailboxId = prefix.getLast().mailboxes().getLast().mailboxId();
        destination.call = context.cluster()
                .callShard(shardId, new DataRequest.Install(context.shardId(), prefix), response -> {
                    limiter.releaseSlot(shardId);
                    if (response instanceof Failure) {
                        destination.call = context.loop()
                                .schedule(RETRY_DELAY_MS, TimeUnit.MILLISECONDS, () -> limiter.queueCall(shardId));
                    } else {
                        proposer.accept(
                                new DirectoryCommand.ConfirmInstall(shardId, lastMailboxId),
                                () -> onConfirmed(shardId, destination));
                    }
                });
    }

    private void onConfirmed(int shardId, Destination destination) {
        destination.waiters.entrySet().removeIf(entry -> {
            boolean isInstalled = state.isInstalled(entry.getValue());
            Waiter waiter = entry.getKey();
            if (isInstalled && --waiter.remainingShardCount == 0) {
                waiter.timer.cancel();
                waiter.responder.accept(new DirectoryResponse.Locations(waiter.results));
            }
            return isInstalled;
        });
        if (state.getUnconfirmed(shardId).isEmpty()) {
            destinations.remove(shardId);
        } else {
            limiter.queueCall(shardId);
        }
    }

    private static long estimateBytes(Installation installation) {
        long byteCount = CommitSizes.measureSpec(installation.groups(), installation.controller())
                + installation.subscriptions().stream()
                        .mapToLong(GlobSubscription.Admitted::getByteCount)
                        .sum();
        for (DataRequest.NamedId mailbox : installation.mailboxes()) {
            byteCount += mailbox.name().length()
                    + 64L
                    + (mailbox.params() == null ? 0 : mailbox.params().getByteCount());
        }
        return byteCount;
    }
}
