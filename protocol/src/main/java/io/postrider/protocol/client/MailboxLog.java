package io.postrider.protocol.client;

import io.postrider.protocol.model.LogLine;
import java.util.List;

/** The {@code ctx.log} lines of one mailbox. A name that is deleted and created again has another {@code mailboxId}. */
public record MailboxLog(String mailbox, long mailboxId, List<LogLine> lines) {}
