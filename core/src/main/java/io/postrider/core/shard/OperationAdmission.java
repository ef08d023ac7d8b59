package io.postrider.core.shard;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.policy.PolicyService;
import io.postrider.core.policy.RecentRefusals;
import io.postrider.core.shard.HeldRequest.Item;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Checks the code, the heap and the controllers before a change is logged. A client takes a refusal as final, so all copies
 * of a deduplicated request get the verdict of the first.
 */
final class OperationAdmission {
    private final Leadership leadership;

    /** For each request that is being checked, the admissions of its copies. */
    private final Map<DataRequest.Item, List<Runnable>> waitingCopies = new HashMap<>();

    private final Set<DataRequest.Item> proposedRequests = new HashSet<>();
    private final RecentRefusals<DataRequest.Item> refusals = new RecentRefusals<>();

    OperationAdmission(Leadership leadership) {
        this.leadership = leadership;
    }

    /** Finishes the refused items, and passes those to {@code propose} that it must log. */
    void admitItems(Operation operation, List<Item> items, Consumer<List<Item>> propose) {
        if (!(operation instanceof Operation.Deduplicated)) {
            checkItems(operation, items, propose);
            return;
        }
        for (Item item : items) {
            List<Runnable> copies = waitingCopies.get(item.request);
            if (copies != null) {
                copies.add(() -> admitItems(operation, items, propose));
                return;
            }
        }
        List<Item> admittedItems = new ArrayList<>();
        List<Item> newItems = new ArrayList<>();
        List<Runnable> copies = new ArrayList<>();
        for (Item item : items) {
            Failure refusal = refusals.findRefusal(item.request);
            if (isApplied(item.request)) {
                continue;
            }
            if (proposedRequests.contains(item.request)) {
                admittedItems.add(item);
            } else if (refusal != null) {
                item.finish(refusal);
            } else {
                newItems.add(item);
                waitingCopies.put(item.request, copies);
            }
        }
        checkItems(operation, newItems, passedItems -> {
            newItems.forEach(this::endCheck);
            admittedItems.addAll(passedItems);
            admittedItems.forEach(item -> proposedRequests.add(item.request));
            propose.accept(admittedItems);
            copies.forEach(Runnable::run);
        });
    }

    void onApplied(List<DataRequest.Item> requests) {
        requests.forEach(proposedRequests::remove);
    }

    private boolean isApplied(DataRequest.Item request) {
        Mailbox mailbox = leadership.state.findMailbox(request.mailboxId());
        return mailbox != null && mailbox.requests.find(request.requestId()) != null;
    }

    private void endCheck(Item item) {
        waitingCopies.remove(item.request);
        if (item.result instanceof Failure refusal) {
            refusals.addRefusal(item.request, refusal);
        }
    }

    private void checkItems(Operation operation, List<Item> items, Consumer<List<Item>> onPassed) {
        if (items.isEmpty()) {
            onPassed.accept(items);
            return;
        }
        leadership.prepareGroups(OperationValidator.getGroups(operation), Slice.EMPTY, failure -> {
            if (failure == null) {
                checkControllers(operation, checkGrowth(operation, items), onPassed);
            } else {
                items.forEach(item -> item.finish(failure));
                onPassed.accept(List.of());
            }
        });
    }

    /** Also omits an item whose mailbox is absent, because the mailbox's controller cannot see it. */
    private Map<Item, Mailbox> checkGrowth(Operation operation, List<Item> items) {
        Map<Item, Mailbox> mailboxesByItem = new LinkedHashMap<>();
        for (Item item : items) {
            Mailbox mailbox = leadership.state.findMailbox(item.request.mailboxId());
            if (mailbox == null || (operation instanceof Operation.Deduplicated && isApplied(item.request))) {
                continue;
            }
            Failure shortage = leadership.growth.checkOperation(mailbox, operation);
            if (shortage == null) {
                mailboxesByItem.put(item, mailbox);
            } else {
                item.finish(shortage);
            }
        }
        return mailboxesByItem;
    }

    private void checkControllers(
            Operation operation, Map<Item, Mailbox> mailboxesByItem, Consumer<List<Item>> onPassed) {
        List<Item> checkedItems = new ArrayList<>();
        List<PolicyService.Check> checks = new ArrayList<>();
        mailboxesByItem.forEach((item, mailbox) -> {
            for (PolicyService.Check check :
                    OperationValidator.createChecks(operation, mailbox, leadership.context.node())) {
                checks.add(check);
                checkedItems.add(item);
            }
        });
        Runnable reportPassed = () -> onPassed.accept(
                mailboxesByItem.keySet().stream().filter(Item::isOpen).toList());
        if (checks.isEmpty()) {
            reportPassed.run();
            return;
        }
        leadership.context.policy().check(checks, reasons -> {
            for (int index = 0; index < reasons.size(); index++) {
                Item item = checkedItems.get(index);
                if (reasons.get(index) != null && item.isOpen()) {
                    item.finish(new Failure(
                            ErrorCode.VETOED, checks.get(index).hook() + " refused: " + reasons.get(index)));
                }
            }
            reportPassed.run();
        });
    }
}
