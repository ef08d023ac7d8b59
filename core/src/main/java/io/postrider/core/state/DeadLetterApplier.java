package io.postrider.core.state;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies the operator's decisions about dead letters. */
final class DeadLetterApplier {
    private DeadLetterApplier() {}

    static OperationResult deleteLetters(Mailbox mailbox, Operation.@Nullable DeadLetterSelection selection) {
        if (mailbox.getDeadLetters().isEmpty()) {
            return new OperationResult.Counted(0);
        }
        if (selection != null && selection.mailboxId() != mailbox.id) {
            return Failures.describeDeadLetters(mailbox, "that this client has not listed, which only force deletes");
        }
        List<DeadLetter> letters = selectLetters(mailbox, selection);
        mailbox.getOrCreateDiagnostics().removeDeadLetters(letters);
        return new OperationResult.Counted(letters.size());
    }

    private static List<DeadLetter> selectLetters(Mailbox mailbox, Operation.@Nullable DeadLetterSelection selection) {
        if (selection == null) {
            return mailbox.getDeadLetters();
        }
        Set<Long> ids = selection.mailboxId() == mailbox.id ? new HashSet<>(selection.ids()) : Set.of();
        return mailbox.getDeadLetters().stream()
                .filter(letter -> ids.contains(letter.id()))
                .toList();
    }
}
