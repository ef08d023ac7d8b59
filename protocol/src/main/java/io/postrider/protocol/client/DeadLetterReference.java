package io.postrider.protocol.client;

/** Identifies a dead letter, also after its mailbox's name has been used again. */
public interface DeadLetterReference {
    String mailbox();

    long mailboxId();

    long id();
}
