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
import io.postrider.protocol.runtime.CancellableSlot;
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
public final class ExclusiveReader extends ExclusiveSubscription {
    /** Without a call for this long the renewals stop, so that a blocked application loses its leases. */
    private static final long MAX_IDLE_MS = 30_000;

    /** The leases at a shard that has not answered by then expire instead. */
    private static final long RELEASE_TIMEOUT_MS = 1000;

    /** A mailbox that is created on a new shard is not read until the next refresh. */
    private static final long TOPOLOGY_INTERVAL_MS = 10_000;

    private static final long MAX_POLL_TIMEOUT_MS = TimeUnit.DAYS.toMillis(365);

    private static final int MAX_FAILURE_COUNT = 16;
    private static final long SKIP_DURATION_MS = 30_000;

    /** Pages are returned for this long after a request that has confirmed them. Their leases last a second longer. */
    private static final long CONFIRMATION_MS = 3000;

    /** A shorter poll asks the shards before it returns no message, and waits this long for them. */
    private static final long PROBE_TIMEOUT_MS = 1000;

    private final Router router;
    private final CallRunner runner;
    private final CallOptions options;
    private final ExclusiveCursors cursors;
    private final long readerId;
    private final Map<Integer, ShardPoll> shardPolls = new TreeMap<>();
    private final ArrayDeque<Call<List<LeasedMessage>>> polls = new ArrayDeque<>();
    private final PageHandoff<LeasedMessage> handoff;
    private final ArrayDeque<Failure> failures = new ArrayDeque<>();
    private final LinkedHashMap<String, Position> positions = new LinkedHashMap<>();
    private final List<CompletableFuture<Void>> acknowledgements = new ArrayList<>();

    /** Those whose pages found the buffer full of large messages. The first may exceed it, so that none starves. */
    private final LinkedHashSet<ShardPoll> deferredShards = new LinkedHashSet<>();

    private final Map<String, Long> skipEndsMs = new LinkedHashMap<>();

    private Cancellable timer = Cancellable.NONE;
    private int maxKnownShardId;
    private int maxHintedShardId;
    private long hintEndMs = Long.MIN_VALUE;
    private long bufferedBytes;
    private long lastCallMs;
    private long lastResponseMs;
    private long nextRefreshMs = Long.MIN_VALUE;
    private volatile boolean isActive;
    private boolean isClosed;

    /** Set from a poll that failed for silence until the next response, so that a retry fails too. */
    private boolean isDisconnected;

    /** What the application has received under a lease. A new leader starts at the cursor, and repeats it. */
    private record Position(MailboxLocation location, long leaseId, long nextOffset) {}

    ExclusiveReader(Router router, CallRunner runner, CallOptions options, ExclusiveCursors cursors) {
        this.router = router;
        this.runner = runner;
        this.options = options;
        this.cursors = cursors;
        handoff = new PageHandoff<>(router.getLoop(), this::restorePositions, this::deliverMessages);
        readerId = router.getLoop().getRandom().nextLong(1, Long.MAX_VALUE);
    }

    @Override
    public CompletableFuture<List<LeasedMessage>> poll(long timeoutMs) {
        return runner.runCall("poll", options, new PollFuture<LeasedMessage>(), call -> {
            call.cancelTimeout();
            Arguments.checkMinimum("timeoutMs", timeoutMs, 0);
            polls.add(call);
            handoff.limitWait(timeoutMs);
            CancellableSlot expiry = new CancellableSlot();
            expiry.setStep(router.getLoop()
                    .schedule(Math.min(timeoutMs, MAX_POLL_TIMEOUT_MS), TimeUnit.MILLISECONDS, () -> {
                        if (timeoutMs < PROBE_TIMEOUT_MS) {
                            expiry.setStep(probeShards(call));
                        } else {
                            expirePoll(call);
                        }
                    }));
            call.setStep(() -> {
                expiry.cancel();
                polls.remove(call);
                lastCallMs = getNowMs();
            });
            if (!isActive && !isClosed) {
                isActive = true;
                if (!isDisconnected) {
                    lastResponseMs = getNowMs();
                }
                shardPolls.values().forEach(ShardPoll::stop);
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

    /** Returns whether it renews its leases. Any thread may call it. */
    public boolean isActive() {
        return isActive;
    }

    /** Leaves the mailbox of {@code first}, which a poll has returned, to other readers for a while. It then continues at that message. */
    public void skipMailbox(LeasedMessage first) {
        router.getLoop().execute(() -> skipEndsMs.put(first.mailbox(), getNowMs() + SKIP_DURATION_MS));
        returnMessages(List.of(first));
    }

    /** Takes back the last {@code messages} of their mailboxes. Polls return those again that are still leased to this reader. */
    public void returnMessages(List<LeasedMessage> messages) {
        router.getLoop().execute(() -> restorePositions(messages));
    }

    private void restorePositions(List<LeasedMessage> messages) {
        messages.reversed()
                .forEach(leased -> positions.computeIfPresent(
                        leased.mailbox(),
                        (_, last) -> new Position(
                                last.location(),
                                leased.leaseId(),
                                leased.message().offset())));
        shardPolls.values().forEach(isActive ? ShardPoll::restart : ShardPoll::stop);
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

    /** Ends {@code call} once the shards have confirmed that they have nothing for it. A silent one does not delay each short poll. */
    private Cancellable probeShards(Call<List<LeasedMessage>> call) {
        List<ShardPoll> shards = shardPolls.values().stream()
                .filter(shard -> getNowMs() - shard.lastAnswerMs < CONFIRMATION_MS)
                .toList();
        int[] remainingCount = {shards.size()};
        List<Cancellable> steps = new ArrayList<>();
        shards.forEach(shard -> steps.add(shard.confirmReceipt(PollLeases.Kind.PROBE, isCurrent -> {
            if (isCurrent && shard.pages.isEmpty() && --remainingCount[0] == 0 && !call.hasEnded()) {
                expirePoll(call);
            }
        })));
        steps.add(router.getLoop()
                .schedule(shards.isEmpty() ? 0 : PROBE_TIMEOUT_MS, TimeUnit.MILLISECONDS, () -> expirePoll(call)));
        return () -> steps.forEach(Cancellable::cancel);
    }

    private void onStatus(DataResponse.Leased leased) {
        if (leased.hasAcknowledged()) {
            lastCallMs = getNowMs();
        }
        if (leased.maxDestinationShardId() > Math.max(maxKnownShardId, maxHintedShardId)) {
            maxHintedShardId = leased.maxDestinationShardId();
            hintEndMs = getNowMs() + TOPOLOGY_INTERVAL_MS;
            router.getTopology().refresh(this::updateShards);
        }
    }

    private void expirePoll(Call<List<LeasedMessage>> call) {
        long silenceMs = getNowMs() - lastResponseMs;
        long maxSilenceMs = cursors.settings.maxSilenceMs();
        if (silenceMs
                > (maxSilenceMs > 0 ? maxSilenceMs : Math.max(options.timeoutMs(), CallOptions.DEFAULT.timeoutMs()))) {
            call.abort(new Failure(ErrorCode.TIMEOUT, "no shard has responded for " + silenceMs + " ms"));
            if (maxSilenceMs > 0 && polls.isEmpty()) {
                // The HTTP client now changes its node, so this reader must take no leases after a reconnection.
                isDisconnected = true;
                stopPolling();
            }
        } else {
            call.complete(List.of());
        }
    }

    private void checkActivity() {
        if (polls.isEmpty() && getNowMs() - lastCallMs > MAX_IDLE_MS) {
            stopPolling();
            return;
        }
        if (skipEndsMs.values().removeIf(endMs -> endMs <= getNowMs())) {
            // A leader that has not heard of the skip would continue after the dropped pages.
            shardPolls.values().forEach(ShardPoll::stop);
        }
        if (getNowMs() >= nextRefreshMs || (maxHintedShardId > maxKnownShardId && getNowMs() < hintEndMs)) {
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
            } else if (!handoff.settleLastPage() || !deliverPages()) {
                return;
            }
        }
    }

    /** Returns false if no confirmed page is buffered. */
    private boolean deliverPages() {
        List<ShardPoll> ready = shardPolls.values().stream()
                .filter(ShardPoll::hasConfirmedPages)
                .toList();
        List<LeasedMessage> messages = new ArrayList<>();
        Map<String, Position> newPositions = new LinkedHashMap<>();
        ready.forEach(shard -> shard.pages.forEach(page -> readNewMessages(page, newPositions, messages)));
        // A cancelled poll leaves the pages for the next one.
        if (messages.isEmpty() || handoff.deliverPage(handoff.removeNextPoll(polls), messages)) {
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
        if (skipEndsMs.containsKey(mailbox)) {
            return;
        }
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
        long lastAnswerMs = getNowMs();
        private long receipt;
        private Cancellable request = Cancellable.NONE;
        private Cancellable extraRenewal = Cancellable.NONE;
        private long requestStartMs;
        private long fetchCount;
        private long roundTripMs;
        private long confirmedUntilMs = Long.MIN_VALUE;
        private boolean isRequestOpen;
        private boolean needsOffers;

        ShardPoll(int shardId) {
            this.shardId = shardId;
            maxKnownShardId = Math.max(maxKnownShardId, shardId);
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
                            cursors.settings.token(),
                            cursors.needsAdmission,
                            List.copyOf(skipEndsMs.keySet())),
                    callback);
        }

        void fetchPages() {
            request.cancel();
            setPages(List.of());
            isRequestOpen = true;
            requestStartMs = getNowMs();
            fetchCount++;
            request = sendRequest(PollLeases.Kind.FETCH, this::onFetched);
        }

        void resumeOrRenew() {
            if (needsOffers) {
                // Without a receipt, the leader repeats its offers.
                needsOffers = false;
                stop();
            }
            if (isRequestOpen) {
                if (getNowMs() - requestStartMs > PollLeases.HOLD_MS) {
                    // The response may be a long download, or wait behind one.
                    extraRenewal.cancel();
                    extraRenewal = confirmReceipt(PollLeases.Kind.RENEW, _ -> {});
                }
            } else if (pages.isEmpty()) {
                fetchPages();
            } else {
                renewLeases();
            }
        }

        private void renewLeases() {
            isRequestOpen = true;
            requestStartMs = getNowMs();
            long renewedFetchCount = fetchCount;
            request = confirmReceipt(PollLeases.Kind.RENEW, isCurrent -> {
                if (fetchCount != renewedFetchCount) {
                    // The confirmation has released the pages to a poll.
                    return;
                }
                isRequestOpen = false;
                if (!isCurrent) {
                    restart();
                }
            });
        }

        /** Reports whether the leader's last pages are those that this reader has, and their leases continue. */
        Cancellable confirmReceipt(PollLeases.Kind kind, Consumer<Boolean> callback) {
            long startMs = getNowMs();
            return sendRequest(kind, response -> {
                recordResponse(response);
                boolean isCurrent = response instanceof DataResponse.Leased leased && leased.receipt() == receipt;
                if (isCurrent && kind == PollLeases.Kind.RENEW) {
                    confirmPages(startMs);
                    deliverMessages();
                }
                callback.accept(isCurrent);
            });
        }

        private void recordResponse(Response response) {
            lastResponseMs = getNowMs();
            lastAnswerMs = lastResponseMs;
            isDisconnected = false;
            if (response instanceof DataResponse.Leased leased) {
                onStatus(leased);
            }
        }

        /** One late response proves nothing, but a link on which all are late must still deliver. */
        private void confirmPages(long startMs) {
            long previousRoundTripMs = roundTripMs;
            roundTripMs = getNowMs() - startMs;
            confirmedUntilMs =
                    Math.max(confirmedUntilMs, startMs + CONFIRMATION_MS + Math.min(previousRoundTripMs, roundTripMs));
        }

        boolean hasConfirmedPages() {
            return !pages.isEmpty() && getNowMs() < confirmedUntilMs;
        }

        void restart() {
            stop();
            fetchPages();
        }

        void stop() {
            deferredShards.remove(this);
            request.cancel();
            extraRenewal.cancel();
            isRequestOpen = false;
            setPages(List.of());
            receipt = 0;
            lastAnswerMs = getNowMs();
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
            recordResponse(response);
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
            confirmPages(requestStartMs);
            cursors.openOffered(leased.unopened(), ExclusiveReader.this::reportFailure, () -> needsOffers = true);
            if (pages.isEmpty()) {
                fetchPages();
            } else if (!hasConfirmedPages()) {
                renewLeases();
            } else {
                deliverMessages();
            }
        }
    }
}
