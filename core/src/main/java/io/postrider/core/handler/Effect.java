package io.postrider.core.handler;

import io.postrider.protocol.codec.Tag;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import java.util.List;

/** An action that a handler run requested. It is released when the run's commit record applies. */
public sealed interface Effect {
    @Tag(1)
    record Send(String mailbox, byte[] body) implements Effect {}

    @Tag(2)
    record SetTimer(String name, long delayMs, boolean repeat) implements Effect {}

    @Tag(3)
    record CancelTimer(String name) implements Effect {}

    @Tag(4)
    record Log(String text) implements Effect {}

    @Tag(5)
    record MoveMailbox(String mailbox, Target target) implements Effect {}

    @Tag(6)
    record CreateMailbox(MailboxSpec spec) implements Effect {}

    @Tag(7)
    record DeleteMailbox(String mailbox, boolean force) implements Effect {}

    @Tag(8)
    record AttachGroups(String mailbox, List<GroupSpec> groups) implements Effect {}

    @Tag(9)
    record DetachGroup(String mailbox, String group, boolean force) implements Effect {}
}
