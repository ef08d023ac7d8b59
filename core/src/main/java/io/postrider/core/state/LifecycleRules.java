package io.postrider.core.state;

import io.postrider.core.mailbox.Mailbox;

/** The transitions that any command can make due, whichever feature it belongs to. */
public interface LifecycleRules {
    /** Applies those of {@code mailbox}, and returns whether its deletion can complete. */
    boolean applyDueTransitions(Mailbox mailbox);
}
