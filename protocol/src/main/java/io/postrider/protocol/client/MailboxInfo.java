package io.postrider.protocol.client;

import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.model.MailboxDescription;
import java.util.List;

/** The state of a mailbox and the voting replicas of its shard. */
public record MailboxInfo(MailboxDescription description, List<NodeInfo> replicas) {}
