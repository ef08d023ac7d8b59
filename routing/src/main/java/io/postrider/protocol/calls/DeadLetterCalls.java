package io.postrider.protocol.calls;

import io.postrider.protocol.client.DeadLetterReference;
import io.postrider.protocol.client.FailedEvent;
import io.postrider.protocol.client.MailboxDeadLetter;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Operation.DeadLetterSelection;
import io.postrider.protocol.rpc.OperationResult;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/** The calls on dead letters. It remembers which ones the client has listed, so that none is deleted unseen. */
final class DeadLetterCalls {
    private static final Operation DELETE_ALL = new Operation.DeleteDeadLetters(null);
    private static final Operation DELETE_NONE = new Operation.DeleteDeadLetters(new DeadLetterSelection(0, List.of()));

    private final SelectionCalls selections;
    private final Map<String, DeadLetterSelection> listedByMailbox = new HashMap<>();

    DeadLetterCalls(SelectionCalls selections) {
        this.selections = selections;
    }

    void listLetters(Call<List<MailboxDeadLetter>> call, Selector selector) {
        selections.<List<MailboxDeadLetter>>runOnSelection(
                call,
                selector,
                item -> readLetters(item, Operation.ListDeadLetters::new, new ArrayList<>()),
                results -> {
                    List<MailboxDeadLetter> letters =
                            results.values().stream().flatMap(List::stream).toList();
                    results.keySet().forEach(listedByMailbox::remove);
                    listedByMailbox.putAll(groupByMailbox(letters));
                    call.complete(letters);
                });
    }

    void listFailedEvents(Call<List<FailedEvent>> call, Selector selector) {
        selections.<List<MailboxDeadLetter>>runOnSelection(
                call,
                selector,
                item -> readLetters(item, Operation.ListSuspensions::new, new ArrayList<>()),
                results -> call.complete(results.values().stream()
                        .flatMap(List::stream)
                        .map(event -> new FailedEvent(
                                event.mailbox(), event.group(), event.subject(), event.message(), event.error()))
                        .toList()));
    }

    void deleteListed(Call<Long> call, Selector selector, boolean force) {
        sumResults(call, selector, item -> {
            DeadLetterSelection listed = force ? null : listedByMailbox.get(item.getName());
            if (listed == null) {
                countLetters(item, force ? DELETE_ALL : DELETE_NONE);
                return;
            }
            item.executeOperation(new Operation.DeleteDeadLetters(listed), result -> {
                long count = ((OperationResult.Counted) result).count();
                if (count > 0) {
                    item.succeed(count);
                } else {
                    // The listed letters are gone, so this fails if the mailbox has others.
                    countLetters(item, DELETE_NONE);
                }
            });
        });
    }

    /** Runs one operation on each mailbox of {@code letters}, and completes {@code call} with the sum of their counts. */
    void applyToLetters(
            Call<Long> call,
            List<? extends DeadLetterReference> letters,
            Function<DeadLetterSelection, Operation> operationFactory) {
        Map<String, DeadLetterSelection> selected = groupByMailbox(letters);
        if (selected.isEmpty()) {
            call.complete(0L);
        } else {
            sumCounts(
                    call,
                    Selector.of(List.copyOf(selected.keySet())),
                    name -> operationFactory.apply(Objects.requireNonNull(selected.get(name))));
        }
    }

    void sumCounts(Call<Long> call, Selector selector, Function<String, Operation> operationByMailbox) {
        sumResults(call, selector, item -> countLetters(item, operationByMailbox.apply(item.getName())));
    }

    private void sumResults(Call<Long> call, Selector selector, Consumer<BulkRun<Long>.Item> action) {
        selections.<Long>runOnSelection(
                call,
                selector,
                action,
                counts -> call.complete(counts.values().stream().reduce(0L, Long::sum)));
    }

    private static void countLetters(BulkRun<Long>.Item item, Operation operation) {
        item.executeOperation(operation, result -> item.succeed(((OperationResult.Counted) result).count()));
    }

    /** Of several mailboxes that have had one name, only the latest can still have dead letters. */
    private static Map<String, DeadLetterSelection> groupByMailbox(List<? extends DeadLetterReference> letters) {
        Map<String, DeadLetterSelection> selected = new LinkedHashMap<>();
        for (DeadLetterReference letter : letters) {
            if (Selector.isGlob(letter.mailbox())) {
                throw new PostriderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "the mailbox '" + letter.mailbox() + "' of a dead letter is a glob");
            }
            DeadLetterSelection selection = selected.get(letter.mailbox());
            if (selection == null || selection.mailboxId() < letter.mailboxId()) {
                selection = new DeadLetterSelection(letter.mailboxId(), new LongArrayList(1));
                selected.put(letter.mailbox(), selection);
            }
            if (selection.mailboxId() == letter.mailboxId()) {
                selection.ids().add(letter.id());
            }
        }
        return selected;
    }

    private static void readLetters(
            BulkRun<List<MailboxDeadLetter>>.Item item,
            Function<Long, Operation> pageFactory,
            List<MailboxDeadLetter> letters) {
        long afterId = letters.isEmpty() ? 0 : letters.getLast().id();
        item.executeOperation(pageFactory.apply(afterId), result -> {
            List<DeadLetter> page = ((OperationResult.DeadLetters) result).deadLetters();
            page.forEach(letter -> letters.add(
                    MailboxDeadLetter.of(item.getName(), item.getLocation().mailboxId(), letter)));
            if (page.isEmpty()) {
                item.succeed(letters);
            } else {
                readLetters(item, pageFactory, letters);
            }
        });
    }
}
