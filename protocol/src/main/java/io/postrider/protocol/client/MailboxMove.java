package io.postrider.protocol.client;

import io.postrider.protocol.model.Target;

/** A mailbox and the target to which it should move. */
public record MailboxMove(String name, Target target) {}
