package io.postrider.simulator.workload;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.cluster.RecoveryMode;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.topology.Membership;
import io.postrider.protocol.topology.TopologySource;
import io.postrider.replication.api.ReplicaStatus;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ObservedReplica;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.List;

/** The drains and recoveries that the manual asks of an operator, each only in the situation for which it is documented. */
final class ManualRepairs {
    private static final long OPERATOR_DELAY_MS = 5000;
    private static final long DRAIN_DELAY_MS = 90_000;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;

    ManualRepairs(SimulatedCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.getScheduler();
    }

    /** A voter that missed the start of a new shard cannot tell that from a rolled-back disk, as after a reboot. */
    void trustDisksIfVoterNeverStarted() {
        scheduler.scheduleMs(DRAIN_DELAY_MS, () -> {
            if (cluster.getNodes().stream()
                    .flatMap(node -> node.getReplicas().stream())
                    .anyMatch(ManualRepairs::hasMissedShardStart)) {
                trustDisksIfStalled(cluster.addClient(Role.OPERATOR).operations());
            }
        });
    }

    private static boolean hasMissedShardStart(ObservedReplica replica) {
        return replica.getReplica().getMembership().version() == Membership.INITIAL_VERSION
                && replica.getReplica().getStatus().role() == ReplicaStatus.ReplicaRole.RECOVERING
                && replica.getReplica().getStatus().term() == 0;
    }

    /** With one replica gone for good and another rebooted, a shard rightly waits for the operator. */
    void trustDisksIfStalled(ClusterClient operator) {
        scheduler.scheduleMs(OPERATOR_DELAY_MS, () -> {
            if (cluster.findReplicationGap() != null) {
                cluster.getCoverage().count("recover --trust-disks");
                var _ = operator.recover(RecoveryMode.TRUST_DISKS)
                        .whenComplete((_, _) -> trustDisksIfStalled(operator));
            }
        });
    }

    /** A new shard has no mailbox until the catalog lists it. If its owner is lost before, only a drain removes it. */
    void drainIfShardIsUnlisted(SimulatedMachine machine, SimulatedClient operator) {
        TopologySource topology = operator.router().getTopology();
        scheduler.scheduleMs(
                DRAIN_DELAY_MS,
                () -> topology.refresh(() -> {
                    boolean ownsUnlistedShard = cluster.groupReplicasByShard().values().stream()
                            .flatMap(List::stream)
                            .filter(replica -> topology.getSnapshot().getShard(replica.getShardId()) == null)
                            .anyMatch(replica -> replica.getReplica()
                                    .getMembership()
                                    .voters()
                                    .getFirst()
                                    .machine()
                                    .equals(machine.getName()));
                    if (ownsUnlistedShard) {
                        drainMachine(machine, operator.operations());
                    }
                }));
    }

    /** A drained machine holds no data, so it is destroyed whatever else has failed. */
    void drainMachine(SimulatedMachine machine, ClusterClient operator) {
        var _ = operator.drain(Target.ofMachine(machine.getName())).whenComplete((_, error) -> {
            scheduler.trace(() -> "drain of " + machine + " ends with the error " + error);
            scheduler.scheduleMs(
                    error == null ? 0 : 500, error == null ? machine::destroy : () -> drainMachine(machine, operator));
        });
    }
}
