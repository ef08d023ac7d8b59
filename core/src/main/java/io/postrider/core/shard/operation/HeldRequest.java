package io.postrider.core.shard.operation;

import io.postrider.core.heap.HeapBudget;
import io.postrider.core.shard.group.state.Briefcase;
import io.postrider.core.shard.group.state.Diagnostics;
import io.postrider.core.shard.term.Leadership;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Cancellable;
import io.postrider.protocol.runtime.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One {@code Execute} request. It is answered when all items are finished, or after a short time with some pending. */
final class HeldRequest {
    private static final long MAX_HOLD_MS = 250;
    private static final long MAX_HOLD_AFTER_RESULT_MS = 20;
    private static final int MAX_REPEATED_MOVE_COUNT = 64;
    private static final long MAX_RESPONSE_BYTES = 4 << 20;

    final List<Item> items = new ArrayList<>();

    private final List<Cancellable> charges = new ArrayList<>(0);
    private final Leadership leadership;
    private final Consumer<HeldRequest> onAnswered;
    private final Consumer<Response> responder;
    private Cancellable deadline = Cancellable.NONE;
    private long holdMs = Long.MAX_VALUE;
    private int finishedCount;
    private long responseBytes;
    private boolean holding;
    private boolean awaitsReplay;
    private boolean answered;

    /** An operation on one mailbox. */
    final class Item {
        final Operation operation;
        final DataRequest.Item request;
        long resumeToken;
        /** What the answer will report. It is provisional until the item is finished. */
        OperationResult result;

        boolean finished;
        boolean isLogged;
        /** The size of the result for which the node had no space at the last evaluation, or 0. */
        long requiredBytes;

        /** The device whose patterns have not yet been compared with the mailbox's name. */
        @Nullable
        Principal uncheckedPrincipal;

        private Item(Operation operation, DataRequest.Item request) {
            this.operation = operation;
            this.request = request;
            resumeToken = request.resumeToken();
            result = new OperationResult.Pending(resumeToken, 0);
        }

        boolean isOpen() {
            return !finished && !answered;
        }

        boolean isResponseFull() {
            return responseBytes >= MAX_RESPONSE_BYTES;
        }

        /** Returns false if a result of {@code byteCount} bytes must wait until other responses are sent. */
        boolean checkSpace(long byteCount) {
            requiredBytes = leadership.growth.budget.hasResponseSpace(byteCount) ? 0 : byteCount;
            return requiredBytes == 0;
        }

        /** Unlike {@link #finish}, leaves the item open if its result is large and has no space. */
        boolean tryFinish(OperationResult finalResult) {
            long byteCount = measureResult(finalResult);
            boolean hasSpace =
                    checkSpace(byteCount) && (byteCount <= HeapBudget.MAX_SMALL_RESPONSE_BYTES || !isResponseFull());
            if (hasSpace) {
                finish(finalResult);
            }
            return hasSpace;
        }

        void finish(OperationResult finalResult) {
            result = finalResult;
            finished = true;
            finishedCount++;
            chargeResult(measureResult(finalResult));
            if (holding) {
                limitHold(getHoldAfterResultMs());
            }
        }

        /** The caller would otherwise repeat thousands of waiting items for each one that finishes, for as long as the replay lasts. */
        void recordReplayWait() {
            awaitsReplay = true;
        }

        private OperationResult getResult() {
            return isLogged && result instanceof OperationResult.NotHere notHere
                    ? new OperationResult.NotHere(notHere.hint(), true)
                    : result;
        }

        /** Messages wait for these results, so they are not held for the sake of other items. */
        private long getHoldAfterResultMs() {
            if (operation instanceof Operation.Move && items.size() - finishedCount > MAX_REPEATED_MOVE_COUNT) {
                // The caller would repeat the unfinished moves, most of which are queued.
                return MAX_HOLD_MS;
            }
            return operation instanceof Operation.Locate
                            || operation instanceof Operation.GetPromise
                            || operation instanceof Operation.OpenChannel
                            || operation instanceof Operation.ClaimSequences
                            || result instanceof OperationResult.NotHere
                            || result instanceof OperationResult.Ticket
                    ? 0
                    : awaitsReplay ? MAX_HOLD_MS : MAX_HOLD_AFTER_RESULT_MS;
        }
    }

    HeldRequest(Leadership leadership, Consumer<HeldRequest> onAnswered, Consumer<Response> responder) {
        this.leadership = leadership;
        this.onAnswered = onAnswered;
        this.responder = responder;
    }

    List<Item> addItems(DataRequest.OperationGroup group) {
        List<Item> added = group.items().stream()
                .map(item -> new Item(group.operation(), item))
                .toList();
        items.addAll(added);
        return added;
    }

    /** Starts the countdown to the answer, after every item has been evaluated once. */
    void hold() {
        holding = true;
        limitHold(items.stream()
                .filter(item -> item.finished)
                .mapToLong(Item::getHoldAfterResultMs)
                .min()
                .orElse(MAX_HOLD_MS));
    }

    /** The transport continues the count when it has the response. */
    private void chargeResult(long byteCount) {
        responseBytes += byteCount;
        if (byteCount > HeapBudget.MAX_SMALL_RESPONSE_BYTES && !answered) {
            charges.add(leadership.track(_ -> {
                leadership.growth.budget.addResponseBytes(byteCount);
                return () -> leadership.growth.budget.addResponseBytes(-byteCount);
            }));
        }
    }

    private void limitHold(long maxHoldMs) {
        if (finishedCount == items.size()) {
            sendResponse();
        } else if (maxHoldMs < holdMs) {
            holdMs = maxHoldMs;
            deadline.cancel();
            deadline = leadership.schedule(maxHoldMs, this::sendResponse);
        }
    }

    private void sendResponse() {
        answered = true;
        deadline.cancel();
        onAnswered.accept(this);
        responder.accept(
                new DataResponse.Executed(items.stream().map(Item::getResult).toList()));
        // The list of woken items outlives the response.
        items.forEach(item -> item.result = OperationResult.COMPLETED);
        charges.forEach(Cancellable::cancel);
    }

    private static long measureResult(OperationResult result) {
        return switch (result) {
            case OperationResult.Recorded recorded -> recorded.effects().getByteCount();
            case OperationResult.BriefcaseValue value -> Briefcase.measureChange(value.briefcase());
            case OperationResult.Detached detached ->
                detached.briefcase() == null ? 0 : Briefcase.measureChange(detached.briefcase());
            case OperationResult.Described(MailboxDescription description) ->
                measureParams(description.details()) + description.measureSubscriptions();
            case OperationResult.DeadLetters letters ->
                letters.deadLetters().stream()
                        .mapToLong(Diagnostics::measureDeadLetter)
                        .sum();
            case OperationResult.HistoryPage page ->
                page.messages().stream()
                        .mapToLong(message -> message.record().length())
                        .sum();
            case OperationResult.LogLines log ->
                log.lines().stream()
                        .mapToLong(line -> 2L * Long.BYTES
                                + line.group().length()
                                + line.text().length())
                        .sum();
            default -> 0;
        };
    }

    private static long measureParams(MailboxDescription.@Nullable Details details) {
        return details == null
                ? 0
                : details.groups().stream()
                        .mapToLong(group -> group.params() == null ? 0 : group.params().length)
                        .sum();
    }
}
