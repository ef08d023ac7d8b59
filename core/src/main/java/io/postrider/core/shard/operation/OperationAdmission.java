package io.postrider.core.shard.operation;

import io.postrider.core.handler.HandlerEngine;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.policy.PolicyService;
import io.postrider.core.shard.move.MoveDriver;
import io.postrider.core.shard.operation.HeldRequest.Item;
import io.postrider.core.shard.placement.MoveRouter;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.StageDriver;
import io.postrider.core.state.Command;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Checks the code, the heap and the controllers, and then logs each change. The first copy of a request in the log decides the
 * result of all copies. A client's refusal is not logged, because that would need heap: its ticket expires, so no copy can follow.
 */
final class OperationAdmission {
    private static final int RESERVATION_CHECK_INTERVAL_MS = 10;

    private final Leadership leadership;
    private final ChangeTickets tickets;
    private final StageDriver stages;
    private final MoveDriver moves;
    /** The retransmissions of each request in progress. They wait, so that slow controllers do not run again. */
    private final Map<DataRequest.Item, List<Runnable>> waitingCopies = new HashMap<>();

    OperationAdmission(Leadership leadership, StageDriver stages, MoveDriver moves) {
        this.moves = moves;
        this.stages = stages;
        this.leadership = leadership;
        tickets = new ChangeTickets(leadership);
    }

    /** Runs {@code onDone} when each item is finished or its result follows from the state, unless the term ends first. */
    void submitChange(Operation operation, List<Item> items, Runnable onDone) {
        if (!(operation instanceof Operation.Deduplicated)) {
            checkItems(operation, items, onDone);
            return;
        }
        for (Item item : items) {
            List<Runnable> copies = waitingCopies.get(item.request);
            if (copies != null) {
                copies.add(() -> submitChange(operation, items, onDone));
                return;
            }
        }
        long ticketTime = tickets.allocateTime();
        Map<Boolean, List<Item>> itemsByWait = items.stream()
                .filter(item -> !isLogged(item.request) && checkTicket(item, ticketTime) && !awaitsStage(item))
                .collect(Collectors.partitioningBy(tickets::mustWait));
        List<Item> newItems = itemsByWait.getOrDefault(false, List.of());
        List<Item> postponedItems = itemsByWait.getOrDefault(true, List.of());
        List<Runnable> copies = new ArrayList<>();
        newItems.forEach(item -> waitingCopies.put(item.request, copies));
        checkItems(operation, newItems, () -> {
            newItems.forEach(item -> waitingCopies.remove(item.request));
            if (postponedItems.isEmpty()) {
                onDone.run();
            } else {
                leadership.schedule(
                        RESERVATION_CHECK_INTERVAL_MS, () -> submitChange(operation, postponedItems, onDone));
            }
            copies.forEach(Runnable::run);
        });
    }

    /** Leaves the items of absent mailboxes open. */
    void issueTickets(List<Item> items) {
        long ticketTime = tickets.allocateTime();
        for (Item item : items) {
            Mailbox mailbox = leadership.state.findMailbox(item.request.mailboxId());
            if (mailbox != null) {
                item.finish(new OperationResult.Ticket(tickets.encodeTicket(mailbox, ticketTime)));
            }
        }
    }

    private boolean isLogged(DataRequest.Item request) {
        Mailbox mailbox = leadership.state.findMailbox(request.mailboxId());
        return mailbox != null && mailbox.requests.find(request.requestId()) != null;
    }

    private boolean awaitsStage(Item item) {
        Mailbox mailbox = leadership.state.findMailbox(item.request.mailboxId());
        return mailbox != null && stages.blocksOperation(mailbox, item.operation, item.request.requestId());
    }

    /** An absent mailbox gets no change. */
    private boolean checkTicket(Item item, long ticketTime) {
        Mailbox mailbox = leadership.state.findMailbox(item.request.mailboxId());
        return mailbox == null || tickets.checkTicket(item, mailbox, ticketTime);
    }

    private void checkItems(Operation operation, List<Item> items, Runnable onDone) {
        if (items.isEmpty()) {
            onDone.run();
            return;
        }
        leadership.prepareGroups(OperationValidator.getGroups(operation), codeFailure -> {
            Map<Item, Operation> verdicts = new LinkedHashMap<>();
            List<Item> checkedItems = new ArrayList<>();
            List<PolicyService.Check> checks = new ArrayList<>();
            MoveRouter router = operation instanceof Operation.Move move ? new MoveRouter(leadership, move) : null;
            for (Item item : items) {
                Mailbox mailbox = leadership.state.findMailbox(item.request.mailboxId());
                if (mailbox == null) {
                    // The controller of a mailbox that arrives before the entry applies would not have seen the item.
                    continue;
                }
                Failure shortage = leadership.growth.reserveResult(mailbox, operation, item.request.requestId());
                if (shortage != null && item.request.requestId().sessionId() < 0) {
                    // A handler's effect waits, and is repeated with the same request id.
                    item.finish(new Failure(ErrorCode.UNAVAILABLE, shortage.message(), true));
                    continue;
                }
                Failure failure = codeFailure != null
                        ? codeFailure
                        : shortage != null ? shortage : leadership.growth.checkOperation(mailbox, operation);
                if (failure != null && codeFailure == null && leadership.heap.isShortageUnconfirmed()) {
                    // The caller repeats an item without a verdict.
                    continue;
                }
                Operation accepted = router == null ? operation : router.routeMailbox(mailbox);
                verdicts.put(item, failure == null ? accepted : new Operation.Refuse(failure));
                if (failure == null) {
                    for (PolicyService.Check check :
                            OperationValidator.createChecks(operation, mailbox, leadership.context.node())) {
                        checks.add(check);
                        checkedItems.add(item);
                    }
                }
            }
            leadership.context.policy().check(checks, reasons -> {
                for (int index = reasons.size() - 1; index >= 0; index--) {
                    Failure failure = reasons.get(index);
                    if (failure != null && failure.code() == ErrorCode.VETOED) {
                        failure = new Failure(
                                ErrorCode.VETOED, checks.get(index).hook() + " refused: " + failure.message());
                    }
                    if (failure != null) {
                        verdicts.put(checkedItems.get(index), new Operation.Refuse(failure));
                    }
                }
                if (!leadership.hasEnded()) {
                    logVerdicts(verdicts, onDone);
                }
            });
        });
    }

    private void logVerdicts(Map<Item, Operation> verdicts, Runnable onDone) {
        Map<Operation, List<Item>> itemsByVerdict = new LinkedHashMap<>();
        Map<Item, Failure> unloggedRefusals = new LinkedHashMap<>();
        // A later change may have overtaken the checks of the code and the controllers.
        long ticketTime = tickets.allocateTime();
        verdicts.keySet()
                .removeIf(item -> leadership.state.findMailbox(item.request.mailboxId()) == null
                        ? item.operation instanceof Operation.Deduplicated
                        : !checkTicket(item, ticketTime));
        verdicts.keySet().forEach(tickets::recordChange);
        verdicts.forEach((item, verdict) -> {
            if (verdict instanceof Operation.Refuse refusal && !(item.operation instanceof Operation.Deduplicated)) {
                // A channel that a late copy opens has no messages.
                unloggedRefusals.put(item, refusal.failure());
            } else if (verdict instanceof Operation.Refuse(Failure failure) && ChangeTickets.needsTicket(item)) {
                tickets.expireTicket(item);
                unloggedRefusals.put(item, failure);
            } else if (verdict instanceof Operation.Refuse(Failure failure)
                    && failure.equals(HandlerEngine.WORKER_UNAVAILABLE)
                    && item.request.requestId().sessionId() < 0) {
                // A handler's effect is repeated with the same request id, which a logged refusal would decide forever.
                item.finish(new Failure(failure.code(), failure.message(), true));
            } else {
                itemsByVerdict.computeIfAbsent(verdict, _ -> new ArrayList<>()).add(item);
                announceMove(item, verdict);
            }
        });
        int[] remainingCount = {itemsByVerdict.size() + (unloggedRefusals.isEmpty() ? 0 : 1)};
        if (remainingCount[0] == 0) {
            onDone.run();
        }
        Runnable onStepDone = () -> {
            if (--remainingCount[0] == 0) {
                leadership.execute(onDone);
            }
        };
        itemsByVerdict.forEach((verdict, items) -> proposeOperation(verdict, items, onStepDone));
        if (!unloggedRefusals.isEmpty()) {
            // A deposed leader may have asked a controller that its successor has removed.
            leadership.log.confirmLeadership(() -> {
                unloggedRefusals.forEach(Item::finish);
                onStepDone.run();
            });
        }
    }

    private void announceMove(Item item, Operation verdict) {
        Mailbox mailbox = leadership.state.findMailbox(item.request.mailboxId());
        if (mailbox != null && verdict instanceof Operation.Move move && !move.acceptsShard(leadership.state.shardId)) {
            moves.onMoveProposed(mailbox);
        }
    }

    private void proposeOperation(Operation operation, List<Item> items, Runnable onApplied) {
        List<DataRequest.Item> requests =
                items.stream().map(item -> item.request).toList();
        Consumer<Response> callback = response -> {
            List<OperationResult> results = ((DataResponse.Executed) response).results();
            for (int index = 0; index < results.size(); index++) {
                items.get(index).isLogged = true;
                if (!(results.get(index) instanceof OperationResult.Pending)) {
                    // The request log keeps a large result until the response has space for it.
                    items.get(index).tryFinish(results.get(index));
                }
            }
            onApplied.run();
        };
        Command command = new Command.ApplyOperation(new DataRequest.OperationGroup(operation, requests));
        if (operation instanceof Operation.Acknowledge acknowledge
                && requests.stream().allMatch(request -> coversAllMessages(acknowledge, request))) {
            // Its reader gets no further message before the next entry anyway.
            leadership.entries.proposeLazily(command, 24L * items.size(), callback);
        } else {
            leadership.propose(command, 24L * items.size(), callback);
        }
    }

    private boolean coversAllMessages(Operation.Acknowledge acknowledge, DataRequest.Item request) {
        Mailbox mailbox = leadership.state.findMailbox(request.mailboxId());
        return mailbox != null
                && acknowledge.offset() == mailbox.readerOffsets.toReaderOffset(mailbox.inbox.getNextOffset()) - 1;
    }
}
