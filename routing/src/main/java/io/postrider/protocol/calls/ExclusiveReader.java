package io.postrider.protocol.calls;

import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.ExclusiveSubscription;
import io.postrider.protocol.client.LeasedMessage;
import io.postrider.protocol.client.Message;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DataRequest.PollLeases;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.routing.access.Router;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Keeps one poll at each data shard, and so follows moves without locating a mailbox. See journal/design/exclusive-subscriptions.md. */
final class ExclusiveReader extends ExclusiveSubscription {
    /** Without a call for this long the renewals stop, so that a blocked application loses its leases. */
    private static final long MAX_IDLE_MS = 30_000;

    /** The leases at a shard that has not answered by then expire instead. */
    private static final long RELEASE_TIMEOUT_MS = 1000;

    /** A mailbox on a new shard is not read until the next refresh. */
    private static final long TOPOLOGY_INTERVAL_MS = 10_000;

    private static final long MAX_POLL_TIMEOUT_MS = TimeUnit.DAYS.toMillis(365);

    private static final int MAX_FAILURE_COUNT = 16;

    private final Router router;
    private final CallRunner runner;
    private final CallOptions options;
    private final ExclusiveCursors cursors;
    private final long readerId;
    private final Map<Integer, ShardPoll> shardPolls = new TreeMap<>();
    private final ArrayDeque<Call<List<LeasedMessage>>> polls = new ArrayDeque<>();
    private final ArrayDeque<Failure> failures = new ArrayDeque<>();
    private final LinkedHashMap<String, Position> positions = new LinkedHashMap<>();
    private final List<CompletableFuture<Void>> acknowledgements = new ArrayList<>();

    /** Those whose pages found the buffer full of large messages. The first may exceed it, so that none starves. */
    private final LinkedHashSet<ShardPoll> deferredShards = new LinkedHashSet<>();

    private Cancellable timer = Cancellable.NONE;
    private long bufferedBytes;
    private long lastCallMs;
    private long lastResponseMs;
    private long nextRefreshMs = Long.MIN_VALUE;
    private boolean isActive;
    private boolean isClosed;

    /** What the application has received under a lease. A new leader starts at the cursor, and repeats it. */
    private record Position(MailboxLocation location, long leaseId, long nextOffset) {}

    ExclusiveReader(Router router, CallRunner runner, CallOptions options, ExclusiveCursors cursors) {
        this.router = router;
        this.runner = runner;
        this.options = options;
        this.cursors = cursors;
        readerId = router.getLoop().getRandom().nextLong(1, Long.MAX_VALUE);
    }

    @Override
    public CompletableFuture<List<LeasedMessage>> poll(long timeoutMs) {
        return runner.runCall("poll", options, new PollFuture<LeasedMessage>(), call -> {
            call.cancelTimeout();
            Arguments.checkMinimum("timeoutMs", timeoutMs, 0);
            polls.add(call);
            Cancellable expiry = router.getLoop()
                    .schedule(Math.min(timeoutMs, MAX_POLL_TIMEOUT_MS), TimeUnit.MILLISECONDS, () -> expirePoll(call));
            call.setStep(() -> {
                expiry.cancel();
                polls.remove(call);
                lastCallMs = getNowMs();
            });
            if (!isActive && !isClosed) {
                isActive = true;
                lastResponseMs = getNowMs();
                checkActivity();
            }
            deliverMessages();
        });
    }

    @Override
    public CompletableFuture<Void> acknowledge(List<LeasedMessage> messages) {
        List<LeasedMessage> copy = List.copyOf(messages);
        return runner.runCall("acknowledge", options, call -> {
            lastCallMs = getNowMs();
            Map<String, Operation.Acknowledge> operations = new LinkedHashMap<>();
            for (LeasedMessage leased : copy) {
                Arguments.checkMinimum("leaseId", leased.leaseId(), 1);
                Arguments.checkMinimum("offset", leased.message().offset(), 0);
                operations.merge(
                        leased.mailbox(),
                        new Operation.Acknowledge(cursors.name, leased.message().offset(), "", leased.leaseId()),
                        (earlier, later) -> later.offset() >= earlier.offset() ? later : earlier);
            }
            acknowledgements.removeIf(CompletableFuture::isDone);
            acknowledgements.add(call.future);
            cursors.acknowledgeOffsets(
                    call, operations.keySet().stream().map(this::selectMailbox).toList(), operations);
        });
    }

    @Override
    public CompletableFuture<Void> close() {
        return runner.runCall("close", options, call -> {
            call.cancelTimeout();
            isClosed = true;
            stopPolling();
            deliverMessages();
            var _ = CompletableFuture.allOf(acknowledgements.toArray(CompletableFuture<?>[]::new))
                    .whenComplete((_, _) -> router.getLoop().execute(() -> releaseLeases(call)));
        });
    }

    @Override
    public CompletableFuture<Void> delete() {
        return close().thenCompose(_ -> cursors.deleteCursors());
    }

    private SelectedMailbox selectMailbox(String name) {
        Position position = positions.get(name);
        return new SelectedMailbox(name, position == null ? null : position.location(), false);
    }

    private void releaseLeases(Call<Void> call) {
        List<Cancellable> steps = new ArrayList<>();
        int[] remainingCount = {shardPolls.size()};
        shardPolls
                .values()
                .forEach(shard -> steps.add(shard.sendRequest(PollLeases.Kind.RELEASE, _ -> {
                    if (--remainingCount[0] == 0) {
                        call.complete(null);
                    }
                })));
        steps.add(router.getLoop()
                .schedule(
                        shardPolls.isEmpty() ? 0 : RELEASE_TIMEOUT_MS,
                        TimeUnit.MILLISECONDS,
                        () -> call.complete(null)));
        shardPolls.clear();
        call.setStep(() -> steps.forEach(Cancellable::cancel));
    }

    private long getNowMs() {
        return router.getLoop().getMonotonicMs();
    }

    private void expirePoll(Call<List<LeasedMessage>> call) {
        long silenceMs = getNowMs() - lastResponseMs;
        if (silenceMs > Math.max(options.timeoutMs(), CallOptions.DEFAULT.timeoutMs())) {
            call.abort(new Failure(ErrorCode.TIMEOUT, "no shard has responded for " + silenceMs + " ms"));
        } else {
            call.complete(List.of());
        }
    }

    private void checkActivity() {
        if (polls.isEmpty() && getNowMs() - lastCallMs > MAX_IDLE_MS) {
            stopPolling();
            return;
        }
        if (getNowMs() >= nextRefreshMs) {
            nextRefreshMs = getNowMs() + TOPOLOGY_INTERVAL_MS;
            router.getTopology().refresh(this::updateShards);
        }
        updateShards();
        shardPolls.values().forEach(ShardPoll::resumeOrRenew);
        timer = router.getLoop().schedule(PollLeases.HOLD_MS, TimeUnit.MILLISECONDS, this::checkActivity);
    }

    private void updateShards() {
        if (!isActive) {
            return;
        }
        var topology = router.getTopology().getSnapshot();
        shardPolls.values().stream()
                .filter(shard -> topology.getShard(shard.shardId) == null)
                .toList()
                .forEach(shard -> {
                    shardPolls.remove(shard.shardId);
                    shard.stop();
                });
        topology.getShards().stream()
                .map(shard -> shard.membership().shardId())
                .filter(shardId -> ShardIds.isDataShard(shardId) && !shardPolls.containsKey(shardId))
                .map(shardId -> shardPolls.computeIfAbsent(shardId, ShardPoll::new))
                .toList()
                .forEach(ShardPoll::fetchPages);
    }

    private void stopPolling() {
        isActive = false;
        timer.cancel();
        shardPolls.values().forEach(ShardPoll::stop);
    }

    private void reportFailure(Failure failure) {
        if (failures.size() < MAX_FAILURE_COUNT && !failures.contains(failure)) {
            failures.add(failure);
        }
        deliverMessages();
    }

    private void deliverMessages() {
        while (!polls.isEmpty()) {
            if (isClosed) {
                polls.removeFirst()
                        .finish(new Failure(ErrorCode.CANCELLED, "subscription '" + cursors.name + "' is closed"));
            } else if (!failures.isEmpty()) {
                polls.removeFirst().finish(failures.removeFirst());
            } else if (!deliverPages()) {
                return;
            }
        }
    }

    /** Returns false if no page is buffered. */
    private boolean deliverPages() {
        List<ShardPoll> ready = shardPolls.values().stream()
                .filter(shard -> !shard.pages.isEmpty())
                .toList();
        List<LeasedMessage> messages = new ArrayList<>();
        Map<String, Position> newPositions = new LinkedHashMap<>();
        ready.forEach(shard -> shard.pages.forEach(page -> readNewMessages(page, newPositions, messages)));
        // A cancelled poll leaves the pages for the next one.
        if (messages.isEmpty() || polls.removeFirst().complete(messages)) {
            newPositions.forEach(positions::putLast);
            while (positions.size() > cursors.settings.maxPositionCount()) {
                positions.pollFirstEntry();
            }
            ready.forEach(ShardPoll::fetchPages);
            deferredShards.stream()
                    .filter(shard -> !shard.isRequestOpen)
                    .findFirst()
                    .ifPresent(ShardPoll::fetchPages);
        }
        return !ready.isEmpty();
    }

    private void readNewMessages(
            DataResponse.LeasedPage page, Map<String, Position> newPositions, List<LeasedMessage> messages) {
        String mailbox = page.mailbox().name();
        Position position = newPositions.getOrDefault(mailbox, positions.get(mailbox));
        long nextOffset = position != null && position.leaseId() == page.leaseId() ? position.nextOffset() : 0;
        ByteReader reader = new ByteReader(page.records());
        while (reader.hasRemaining()) {
            Message message = Message.readRecord(reader.readLong(), reader);
            if (message.offset() >= nextOffset) {
                messages.add(new LeasedMessage(mailbox, page.leaseId(), message));
                nextOffset = message.offset() + 1;
            }
        }
        newPositions.put(mailbox, new Position(page.mailbox().location(), page.leaseId(), nextOffset));
    }

    /** Fetches one response ahead of the application, and only renews the leases while that is buffered. */
    private final class ShardPoll {
        final int shardId;
        List<DataResponse.LeasedPage> pages = List.of();
        private long receipt;
        private Cancellable request = Cancellable.NONE;
        private boolean isRequestOpen;
        private boolean needsOffers;

        ShardPoll(int shardId) {
            this.shardId = shardId;
        }

        Cancellable sendRequest(PollLeases.Kind kind, Consumer<Response> callback) {
            return router.callUntilAvailable(
                    shardId,
                    new PollLeases(
                            cursors.name,
                            readerId,
                            cursors.selector.patterns(),
                            receipt,
                            kind,
                            cursors.settings.maxBufferBytes() / Math.max(1, shardPolls.size()),
                            cursors.settings.token()),
                    callback);
        }

        void fetchPages() {
            request.cancel();
            setPages(List.of());
            isRequestOpen = true;
            request = sendRequest(PollLeases.Kind.FETCH, this::onFetched);
        }

        void resumeOrRenew() {
            if (needsOffers) {
                // Without a receipt, the leader repeats its offers.
                needsOffers = false;
                stop();
            }
            if (isRequestOpen) {
                return;
            }
            if (pages.isEmpty()) {
                fetchPages();
            } else {
                isRequestOpen = true;
                request = sendRequest(PollLeases.Kind.RENEW, _ -> isRequestOpen = false);
            }
        }

        void stop() {
            deferredShards.remove(this);
            request.cancel();
            isRequestOpen = false;
            setPages(List.of());
            receipt = 0;
        }

        private void setPages(List<DataResponse.LeasedPage> newPages) {
            bufferedBytes += countBytes(newPages) - countBytes(pages);
            pages = newPages;
        }

        private static long countBytes(List<DataResponse.LeasedPage> pages) {
            return pages.stream().mapToLong(page -> page.records().length()).sum();
        }

        private void onFetched(Response response) {
            isRequestOpen = false;
            lastResponseMs = getNowMs();
            if (!(response instanceof DataResponse.Leased leased)) {
                reportFailure((Failure) response);
                return;
            }
            boolean hasPriority = !deferredShards.isEmpty() && deferredShards.getFirst() == this;
            if (!leased.pages().isEmpty() && !hasPriority && bufferedBytes > cursors.settings.maxBufferBytes()) {
                // The next request has the old receipt, so the leader repeats these pages.
                deferredShards.add(this);
                return;
            }
            deferredShards.remove(this);
            receipt = leased.receipt();
            setPages(leased.pages());
            cursors.openOffered(leased.unopened(), ExclusiveReader.this::reportFailure, () -> needsOffers = true);
            if (pages.isEmpty()) {
                fetchPages();
            } else {
                deliverMessages();
            }
        }
    }
}
