package io.postrider.core.shard.group.apply;

import io.postrider.core.handler.Effect;
import io.postrider.core.mailbox.Group;
import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.shard.lifecycle.apply.DeletionDrain;
import io.postrider.core.shard.lifecycle.apply.Failures;
import io.postrider.core.shard.outbox.state.Route;
import io.postrider.core.state.ShardState;
import io.postrider.protocol.codec.LittleEndian;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.EventRecord;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies the operator's decisions about dead letters. */
public final class DeadLetterApplier {
    private DeadLetterApplier() {}

    public static OperationResult deleteLetters(Mailbox mailbox, Operation.@Nullable DeadLetterSelection selection) {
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

    /** Replays all selected letters in their order, or none. */
    public static OperationResult replayLetters(ShardState state, Mailbox mailbox, Operation.ReplayDeadLetters replay) {
        List<DeadLetter> letters = selectLetters(mailbox, replay.selection());
        for (DeadLetter letter : letters) {
            String obstacle = findObstacle(mailbox, letter, replay.force());
            if (obstacle != null) {
                return new Failure(
                        ErrorCode.DEAD_LETTERS,
                        "the dead letter '" + letter.subject() + "' of group '" + letter.group() + "' of mailbox '"
                                + mailbox.name + "' " + obstacle);
            }
        }
        if (!letters.isEmpty()) {
            DeletionDrain.extendDrain(mailbox);
        }
        for (DeadLetter letter : letters) {
            byte[] record = Objects.requireNonNull(letter.record());
            if (letter.isEffect()) {
                int bodyStart = EventRecord.HEADER_BYTES + (LittleEndian.getInt(record, EventRecord.KIND) >>> 16);
                Effect send = new Effect.Send(
                        letter.subject().substring(letter.subject().indexOf(' ') + 1),
                        Arrays.copyOfRange(record, bodyStart, record.length));
                Route route = mailbox.getOrCreateOutbox()
                        .add(
                                Math.min(
                                        mailbox.readerOffsets.toInboxOffset(
                                                letter.error().offset()),
                                        mailbox.inbox.getNextOffset() - 1),
                                letter.group(),
                                send);
                state.listener.onSendQueued(mailbox, Objects.requireNonNull(route));
            } else {
                mailbox.inbox.addReplay(
                        state.timeMs, Objects.requireNonNull(mailbox.findGroup(letter.group())).id, record);
            }
        }
        if (!letters.isEmpty()) {
            mailbox.getOrCreateDiagnostics().removeDeadLetters(letters);
        }
        return new OperationResult.Counted(letters.size());
    }

    private static @Nullable String findObstacle(Mailbox mailbox, DeadLetter letter, boolean force) {
        if (letter.record() == null) {
            return "has no message to replay; delete it, or pass only the other letters";
        }
        if (letter.inDoubt() && !force) {
            return (letter.isEffect() ? "may have been delivered" : "may have been handled by the replaced code")
                    + ", so only force replays it";
        }
        if (letter.isEffect()) {
            return null;
        }
        Group group = mailbox.findGroup(letter.group());
        return group == null || group.isDetaching() ? "cannot be replayed, because the group is not attached" : null;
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
