package io.postrider.protocol.client;

import io.postrider.protocol.model.MailboxDescription;

/** A group that stopped at a message which its handler could not handle. */
public record SuspendedGroup(String mailbox, MailboxDescription.Group group) {}
