package io.postrider.protocol.client;

import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.model.DeadLetter;
import io.postrider.protocol.model.HandlerError;
import org.jspecify.annotations.Nullable;

/** A {@link DeadLetter} with its mailbox. {@code message} is null if the subject has none. */
public record MailboxDeadLetter(
        String mailbox,
        long id,
        String group,
        String subject,
        @Nullable Message message,
        HandlerError error,
        long mailboxId,
        boolean inDoubt)
        implements DeadLetterReference {
    public static MailboxDeadLetter of(String mailbox, long mailboxId, DeadLetter letter) {
        byte[] record = letter.record();
        Message message =
                record == null ? null : Message.readRecord(letter.error().offset(), new ByteReader(record));
        return new MailboxDeadLetter(
                mailbox,
                letter.id(),
                letter.group(),
                letter.subject(),
                message,
                letter.error(),
                mailboxId,
                letter.inDoubt());
    }
}
