package io.postrider.simulator.check;

import io.postrider.core.mailbox.Mailbox;
import io.postrider.core.mailbox.PendingMove;
import io.postrider.core.state.Command;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.rpc.Operation;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.Property;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.GroupHistory;
import io.postrider.simulator.history.History;
import io.postrider.simulator.history.MailboxHistory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** P4: one shard serves a mailbox, one node leads a shard in each term, and only that node's runs commit. */
final class OwnershipChecker extends Checker {
    private final Map<ShardTerm, NodeInfo> leaders = new HashMap<>();
    /** The mailboxes that have arrived on a named machine, and have had no request to move to a mere site since. */
    private final Set<Long> pinnedMailboxIds = new HashSet<>();

    private @Nullable NodeInfo committingLeader;

    private record ShardTerm(int shardId, long term) {}

    OwnershipChecker(SimulatedCluster cluster, History history) {
        super(Property.P4, cluster, history);
    }

    @Override
    public void onLeadershipAcquired(ObservedReplica replica, long term) {
        NodeInfo previous = leaders.put(
                new ShardTerm(replica.getShardId(), term), replica.getNode().getInfo());
        require(previous == null, () -> replica + " leads term " + term + ", which " + previous + " already led");
    }

    @Override
    public void onCommandCommitted(int shardId, long term, Command command) {
        committingLeader = leaders.get(new ShardTerm(shardId, term));
        if (command instanceof Command.ApplyOperation apply
                && apply.group().operation() instanceof Operation.Move move
                && !move.target().namesMachine()) {
            apply.group().items().forEach(item -> pinnedMailboxIds.remove(item.mailboxId()));
        }
    }

    @Override
    public void onRunCommitted(GroupHistory group, Run run) {
        NodeInfo node = run.getInvocation().node();
        require(
                node.equals(committingLeader),
                () -> run + " ran on " + node + " and was committed by " + committingLeader);
    }

    @Override
    public void onMailboxCreated(MailboxHistory mailbox) {
        MailboxHistory existing = history.findMailbox(mailbox.name);
        require(existing == null, () -> mailbox + " was created while " + existing + " exists");
    }

    @Override
    public void onMailboxArrived(MailboxHistory mailbox, Mailbox arrived, int shardId) {
        require(
                mailbox.phase == MailboxHistory.Phase.DEPARTED,
                () -> "shard " + shardId + " serves " + mailbox + ", which is " + mailbox.phase + " on shard "
                        + mailbox.shardId);
        require(
                arrived.epoch == mailbox.state.epoch + 1,
                () -> "shard " + shardId + " serves " + mailbox + " in epoch " + arrived.epoch + " after epoch "
                        + mailbox.state.epoch + " departed");
        require(
                ShardIds.isCrossSiteShard(shardId) == ShardIds.isCrossSiteShard(mailbox.shardId),
                () -> mailbox + " changed its failure domain from shard " + mailbox.shardId + " to " + shardId);
        if (ShardIds.isCrossSiteShard(shardId)) {
            cluster.getCoverage().count("move of a cross-site mailbox");
        }
        List<PendingMove> moves = mailbox.state.moves;
        if (!moves.isEmpty() && moves.getFirst().requestId().equals(RequestId.NONE)) {
            cluster.getCoverage().count("completed relocation");
            require(!pinnedMailboxIds.contains(arrived.id), () -> mailbox + " was relocated from a named machine");
        }
        if (moves.size() == 1 && moves.getFirst().move().target().namesMachine()) {
            pinnedMailboxIds.add(arrived.id);
        }
    }

    @Override
    @Nullable
    String findUnfinishedWork() {
        for (MailboxHistory mailbox : history.mailboxes.values()) {
            if (mailbox.phase == MailboxHistory.Phase.DEPARTED) {
                return mailbox + " left shard " + mailbox.shardId + " and has no owner";
            }
            if (mailbox.phase == MailboxHistory.Phase.SERVED && mailbox.state.deleting) {
                return "the deletion of " + mailbox + " has not finished";
            }
            if (mailbox.phase == MailboxHistory.Phase.SERVED && !mailbox.state.moves.isEmpty()) {
                return mailbox + " has not finished " + mailbox.state.moves;
            }
        }
        return null;
    }
}
