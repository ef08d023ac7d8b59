package io.postrider.core.handler;

import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import java.util.List;

/** An action that a handler run requested. It is released when the run's commit record applies. */
public sealed interface Effect {
    record Send(String mailbox, byte[] body) implements Effect {}

    record SetTimer(String name, long delayMs, boolean repeat) implements Effect {}

    record CancelTimer(String name) implements Effect {}

    record Log(String text) implements Effect {}

    record MoveMailbox(String mailbox, Target target) implements Effect {}

    record CreateMailbox(MailboxSpec spec) implements Effect {}

    record DeleteMailbox(String mailbox, boolean force) implements Effect {}

    record AttachGroups(String mailbox, List<GroupSpec> groups) implements Effect {}

    record DetachGroup(String mailbox, String group, boolean force) implements Effect {}
}
