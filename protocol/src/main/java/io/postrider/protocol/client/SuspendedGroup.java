package io.postrider.protocol.client;

import io.postrider.protocol.model.HandlerError;
import io.postrider.protocol.model.MailboxDescription;

/**
 * A group whose results are incomplete, because it is suspended or has dead letters.
 *
 * @param error the cause of the suspension, or else of one of the dead letters
 */
public record SuspendedGroup(String mailbox, MailboxDescription.Group group, int deadLetterCount, HandlerError error) {}
