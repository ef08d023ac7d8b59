package io.postrider.core.shard.recovery.state;

import io.postrider.core.mailbox.Mailbox;

/**
 * A copy of a mailbox that neither serves nor may be discarded yet, because a forced recovery may have given the mailbox two.
 *
 * @param hasNewMessages whether it has accepted messages that the other copy may lack
 */
public record SuspendedCopy(Mailbox mailbox, boolean hasNewMessages) {}
