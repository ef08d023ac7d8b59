package io.postrider.core.shard.operation;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.move.MoveDriver;
import io.postrider.core.shard.operation.HeldRequest.Item;
import io.postrider.core.shard.term.DeferredTask;
import io.postrider.core.shard.term.Leadership;
import io.postrider.core.shard.timer.StageDriver;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DeviceAccess;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Principal;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Takes operations through validation, admission and the log, and then keeps unfinished ones waiting on their mailbox.
 * A result is derived only from state that a log entry or a quorum has shown to be current.
 */
public final class OperationServer {
    private static final int SPACE_CHECK_INTERVAL_MS = 10;

    private final Leadership leadership;
    private final OperationEvaluator evaluator;
    private final Long2ObjectOpenHashMap<List<Item>> waitingItems = new Long2ObjectOpenHashMap<>();
    private final List<Item> wokenItems = new ArrayList<>();
    private final ArrayDeque<Item> itemsAwaitingSpace = new ArrayDeque<>();
    private final DeferredTask evaluation;
    private final DeferredTask spaceCheck;
    private final OperationAdmission admission;

    public OperationServer(Leadership leadership, StageDriver stages, MoveDriver moves, OperationEvaluator evaluator) {
        this.leadership = leadership;
        this.evaluator = evaluator;
        admission = new OperationAdmission(leadership, stages, moves);
        evaluation = new DeferredTask(leadership, 0, this::evaluateWokenItems);
        spaceCheck = new DeferredTask(leadership, SPACE_CHECK_INTERVAL_MS, this::evaluateItemsAwaitingSpace);
    }

    public void onExecute(DataRequest.Execute request, Principal principal, Consumer<Response> responder) {
        HeldRequest call = new HeldRequest(leadership, this::removeWaitingItems, responder);
        int[] remainingStepCount = {request.groups().size() + 1};
        Runnable onStepDone = () -> {
            if (--remainingStepCount[0] == 0 && !leadership.hasEnded()) {
                call.items.forEach(this::evaluateItem);
                call.hold();
            }
        };
        boolean needsBarrier = false;
        for (DataRequest.OperationGroup requested : request.groups()) {
            DataRequest.OperationGroup group = new DataRequest.OperationGroup(
                    DeviceAccess.bindOwner(requested.operation(), principal), requested.items());
            List<Item> items = authorizeItems(call.addItems(group), principal);
            Failure failure = OperationValidator.validate(
                    group, principal.role(), leadership.context.validator(), leadership.state.shardId);
            if (failure != null) {
                items.forEach(item -> item.finish(failure));
                onStepDone.run();
            } else if (group.operation() instanceof Operation.GetTicket) {
                admission.issueTickets(items);
                onStepDone.run();
            } else if (group.operation() instanceof Operation.Read) {
                needsBarrier = true;
                onStepDone.run();
            } else if (group.operation() instanceof Operation.OpenChannel open) {
                new GenerationVerifier(leadership, admission).submitOpening(open, items, onStepDone);
            } else {
                admission.submitChange(group.operation(), items, onStepDone);
            }
        }
        if (needsBarrier) {
            leadership.log.confirmLeadership(onStepDone);
        } else {
            onStepDone.run();
        }
    }

    public void wakeItems(long mailboxId) {
        List<Item> items = waitingItems.remove(mailboxId);
        if (items != null) {
            setWatched(mailboxId, false);
            wokenItems.addAll(items);
            evaluation.request();
        }
    }

    /** Finishes the items that a device's token does not permit, and returns the others. */
    private List<Item> authorizeItems(List<Item> items, Principal principal) {
        if (principal.token() == null) {
            return items;
        }
        for (Item item : items) {
            item.uncheckedPrincipal = principal;
            checkPatterns(item);
        }
        return items.stream()
                .filter(item ->
                        item.isOpen() && (item.uncheckedPrincipal == null || item.operation instanceof Operation.Read))
                .toList();
    }

    /** The name of an absent mailbox is unknown, so its item is checked again if the mailbox arrives. */
    private void checkPatterns(Item item) {
        Principal principal = item.uncheckedPrincipal;
        Mailbox mailbox = principal == null ? null : leadership.state.findMailbox(item.request.mailboxId());
        if (principal != null && mailbox != null && item.isOpen()) {
            item.uncheckedPrincipal = null;
            Failure refusal = DeviceAccess.checkOperation(principal, item.operation, mailbox.name);
            if (refusal != null) {
                item.finish(refusal);
            }
        }
    }

    private void evaluateWokenItems() {
        wokenItems.forEach(this::evaluateItem);
        wokenItems.clear();
    }

    private void evaluateItemsAwaitingSpace() {
        for (int count = itemsAwaitingSpace.size(); count > 0; count--) {
            Item item = itemsAwaitingSpace.removeFirst();
            if (item.checkSpace(item.requiredBytes)) {
                evaluateItem(item);
            } else if (item.isOpen()) {
                awaitSpace(item);
            }
        }
    }

    private void awaitSpace(Item item) {
        itemsAwaitingSpace.add(item);
        spaceCheck.request();
    }

    private void evaluateItem(Item item) {
        checkPatterns(item);
        if (item.isOpen()) {
            evaluator.evaluate(item);
        }
        if (item.isOpen() && item.requiredBytes > 0) {
            awaitSpace(item);
        } else if (item.isOpen()) {
            waitingItems
                    .computeIfAbsent(item.request.mailboxId(), _ -> new ArrayList<>(1))
                    .add(item);
            setWatched(item.request.mailboxId(), true);
        }
    }

    private void removeWaitingItems(HeldRequest call) {
        for (Item item : call.items) {
            List<Item> items = item.finished ? null : waitingItems.get(item.request.mailboxId());
            if (items != null && items.remove(item) && items.isEmpty()) {
                waitingItems.remove(item.request.mailboxId());
                setWatched(item.request.mailboxId(), false);
            }
        }
    }

    private void setWatched(long mailboxId, boolean watched) {
        Mailbox mailbox = leadership.state.findMailbox(mailboxId);
        if (mailbox != null) {
            mailbox.watched = watched;
        }
    }
}
