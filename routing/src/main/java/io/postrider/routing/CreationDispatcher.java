package io.postrider.routing;

import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.model.MailboxParams;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Refusals;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Backoff;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates mailboxes in batches. If a name is in use, its mailbox decides whether the creation succeeds. */
public final class CreationDispatcher {
    private static final long MIN_LEASE_MS = 1000;

    /** The directory hashes the params of a request in one task. */
    private static final long MAX_OWN_PARAMS_BYTES = 64 << 10;

    /** Counts toward that limit. With 1,000 small params in each request, other sends waited 0.5 s for the loop. */
    private static final long CREATION_OVERHEAD_BYTES = 2 << 10;

    private final EventLoop loop;
    private final Locator locator;
    private final OperationDispatcher operations;
    private final CreationBatcher batcher;
    /** Shared by consecutive creations with equal code, so that their request encodes it once. */
    private Operation lastVerification = new Operation.VerifyCreation(List.of(), null, null);

    public CreationDispatcher(EventLoop loop, ShardCaller shards, OperationDispatcher operations) {
        this.loop = loop;
        this.operations = operations;
        locator = operations.getLocator();
        batcher = new CreationBatcher(loop, shards);
    }

    /** Creates a mailbox on {@code shardId} unless its name exists. Reports null on success. */
    public PendingItem createMailbox(
            MailboxSpec spec, int shardId, RequestId requestId, long doubtMs, Consumer<@Nullable Failure> callback) {
        return new Creation(
                        spec,
                        new DirectoryRequest.NewMailbox(
                                spec.name(),
                                shardId,
                                requestId,
                                doubtMs,
                                !spec.target().namesMachine(),
                                null,
                                spec.retention()),
                        null,
                        callback)
                .startAttempt();
    }

    /**
     * Ends a creation whose target cannot be resolved. Repeating a create succeeds whatever its target, and the directory
     * must log the refusal of an effect that an earlier owner may have sent too.
     */
    public PendingItem failUnlessExists(
            MailboxSpec spec, Failure failure, RequestId requestId, Consumer<@Nullable Failure> callback) {
        return new Creation(spec, DirectoryRequest.NewMailbox.createWaitOnly(spec.name(), requestId), failure, callback)
                .startAttempt();
    }

    private final class Creation implements PendingItem {
        private final MailboxSpec spec;
        private final CreationShape shape;
        /** Reported if the name does not exist, by an item that only waits. */
        private @Nullable Failure targetFailure;

        private final Consumer<@Nullable Failure> callback;
        private DirectoryRequest.NewMailbox item;
        private Cancellable step = Cancellable.NONE;
        private DirectoryRequest.@Nullable CreationTicket ticket;
        private int retryCount;
        private long attemptStartedAtMs;
        private long leaseMs;
        /** Set once the name is reserved. If the mailbox is deleted before a retry, that must not create it again. */
        private boolean isReserved;

        Creation(
                MailboxSpec spec,
                DirectoryRequest.NewMailbox item,
                @Nullable Failure targetFailure,
                Consumer<@Nullable Failure> callback) {
            this.spec = spec;
            shape = CreationShape.of(spec);
            this.item = item;
            this.targetFailure = targetFailure;
            this.callback = callback;
        }

        Creation startAttempt() {
            ticket = null;
            attemptStartedAtMs = loop.getMonotonicMs();
            step = batcher.addItem(ShardIds.getDirectoryShard(spec.name()), this);
            return this;
        }

        void acceptTicket(DirectoryResponse.TicketIssued issued, boolean hasUnansweredCopy) {
            ticket = issued.ticket();
            if (issued.mayHaveApplied() && hasUnansweredCopy && item.needsTicket()) {
                item = DirectoryRequest.NewMailbox.createWaitOnly(spec.name(), item.requestId());
                targetFailure = new Failure(
                        ErrorCode.TIMEOUT,
                        "mailbox '" + spec.name()
                                + "' does not exist, and the directory no longer knows whether this call"
                                + " created it before a deletion",
                        true);
            }
        }

        void finishAttempt(DirectoryResponse.NameResult result) {
            Failure failure = result.failure();
            // The attempt took two round trips, and a lease must last for one.
            leaseMs = Refusals.PRECEDES_DELETION.equals(failure)
                    ? MIN_LEASE_MS + loop.getMonotonicMs() - attemptStartedAtMs
                    : 0;
            if (result.location() != null && !result.existed()) {
                isReserved = true;
                item = DirectoryRequest.NewMailbox.createWaitOnly(spec.name(), item.requestId());
            } else if (result.location() == null && isReserved) {
                // The mailbox was created and has been deleted.
                failure = null;
            }
            if (failure != null && isRetried(failure.code())) {
                step = Backoff.DEFAULT.scheduleRetry(loop, retryCount++, this::startAttempt);
            } else if (failure != null) {
                callback.accept(Objects.requireNonNullElse(targetFailure, failure));
            } else if (result.existed() && !isReserved) {
                verifyMailbox(result.location());
            } else {
                callback.accept(null);
            }
        }

        private void verifyMailbox(@Nullable MailboxLocation location) {
            if (location == null) {
                callback.accept(Refusals.describeDeletion(spec.name()));
                return;
            }
            if (spec.target().survivesSite() && !ShardIds.isCrossSiteShard(location.shardId())) {
                callback.accept(new Failure(
                        ErrorCode.GROUP_CONFLICT,
                        "mailbox '" + spec.name() + "' exists, but was not created with the failureDomain 'site'"));
                return;
            }
            Operation verification = new Operation.VerifyCreation(spec.groups(), spec.controller(), spec.retention());
            if (!verification.equals(lastVerification)) {
                lastVerification = verification;
            }
            step = operations.executeAt(spec.name(), location, RequestId.NONE, lastVerification, (_, result) -> {
                Failure failure = result instanceof Failure refusal ? refusal : null;
                callback.accept(
                        failure != null && failure.code() == ErrorCode.MAILBOX_NOT_FOUND
                                ? Refusals.describeDeletion(spec.name())
                                : failure);
            });
        }

        /** Only an effect has a request id, and it has no caller that could retry after a full disk. */
        private boolean isRetried(ErrorCode code) {
            return item.requestId().equals(RequestId.NONE)
                    ? code == ErrorCode.TIMEOUT || code == ErrorCode.UNAVAILABLE
                    : code.isRetryable();
        }

        @Override
        public boolean isInDoubt() {
            return isReserved
                    || (targetFailure != null && targetFailure.pending())
                    || (step instanceof PendingItem attempt && attempt.isInDoubt());
        }

        @Override
        public void cancel() {
            step.cancel();
        }
    }

    private final class CreationBatcher extends Batcher<Integer, Creation> {
        CreationBatcher(EventLoop eventLoop, ShardCaller shards) {
            super(eventLoop, shards::callUntilAvailable);
        }

        @Override
        int getShardId(Integer key) {
            return key;
        }

        @Override
        Predicate<Creation> createJoinCondition(Creation first) {
            return new Predicate<>() {
                private long paramsBytes = MailboxParams.of(first.spec.groups()).getByteCount();
                private boolean sharesParams = true;

                @Override
                public boolean test(Creation item) {
                    paramsBytes += CREATION_OVERHEAD_BYTES
                            + MailboxParams.of(item.spec.groups()).getByteCount();
                    sharesParams &= haveEqualParams(first, item);
                    return first.shape.equals(item.shape) && (sharesParams || paramsBytes <= MAX_OWN_PARAMS_BYTES);
                }
            };
        }

        private static boolean haveEqualParams(Creation first, Creation item) {
            List<GroupSpec> expected = first.spec.groups();
            List<GroupSpec> actual = item.spec.groups();
            return expected.equals(actual)
                    || (expected.size() == actual.size()
                            && IntStream.range(0, actual.size())
                                    .allMatch(index -> Arrays.equals(
                                                    expected.get(index).params(),
                                                    actual.get(index).params())
                                            && expected.get(index).hasOrderedParams()
                                                    == actual.get(index).hasOrderedParams()));
        }

        @Override
        Request buildRequest(List<Entry> entries) {
            MailboxSpec first = entries.getFirst().item.spec;
            // Invalid params in the request's groups would refuse all of its mailboxes.
            boolean sharesParams =
                    entries.stream().allMatch(entry -> haveEqualParams(entries.getFirst().item, entry.item));
            return new DirectoryRequest.Create(
                    loop.getRandom().nextLong(),
                    entries.stream()
                            .map(entry -> sharesParams
                                    ? entry.item.item
                                    : entry.item.item.withParams(MailboxParams.of(entry.item.spec.groups())))
                            .toList(),
                    sharesParams ? first.groups() : MailboxParams.removeParams(first.groups()),
                    first.controller(),
                    entries.getFirst().item.ticket,
                    entries.stream()
                            .mapToLong(entry -> entry.item.leaseMs)
                            .max()
                            .orElseThrow());
        }

        @Override
        boolean requiresRepeat(Response response) {
            return response instanceof DirectoryResponse.TicketIssued;
        }

        @Override
        void prepareRepeat(Creation item, Response response, boolean hasUnansweredCopy) {
            item.acceptTicket((DirectoryResponse.TicketIssued) response, hasUnansweredCopy);
        }

        @Override
        void deliverResult(Creation item, int index, Response response) {
            item.finishAttempt(locator.recordResult(item.spec.name(), index, response));
        }
    }
}
