package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A move whose destination shard fails over to outside the target causes one arrival, whatever the call returns. */
class MoveFailoverTest {
    private static final String MAILBOX = "rig";

    private final ClusterSpec defaults = Scenario.createSpec(6);
    private final Scenario scenario =
            new Scenario(1, new ClusterSpec(6, 1, 1, 3, defaults.limits(), defaults.settings(), defaults.pageBytes()));
    private final MailboxHistory mailbox = scenario.createMailbox(MAILBOX, scenario.getMachine(0), "check");
    private boolean areOffersDropped = true;

    @AfterEach
    void checkThatTheMailboxArrivedOnce() {
        areOffersDropped = false;
        scenario.finishAndCheck();
        assertThat(mailbox.locations).hasSize(2);
        assertThat(mailbox.getGroup("check").countRuns(Handler.ARRIVAL)).isEqualTo(1);
    }

    @Test
    void callFailsInsteadOfMovingToAnotherMachineOfTheSite() {
        // That machine would otherwise take over the destination shard.
        scenario.cluster
                .getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                        || !areOffersDropped
                        || !(RequestFrame.CODEC.decode(frame).request() instanceof ClusterRequest.OfferLeadership));
        var _ = scenario.runAtStep(
                "Depart", () -> scenario.getLeaderMachine(findReservingShard()).kill());
        Target site = splitSite(scenario.getMachine(1).getSite());

        assertThatThrownBy(() -> scenario.cluster.await(scenario.operator.moveMailbox(Selector.of(MAILBOX), site)))
                .cause()
                .isInstanceOfSatisfying(PostriderException.class, exception -> {
                    assertThat(exception.getCode()).isEqualTo(ErrorCode.MOVE_ABORTED);
                    assertThat(exception.getOutcome()).isEqualTo(PostriderException.Outcome.UNKNOWN);
                });
    }

    @Test
    void callSucceedsIfAnotherMachineOfTheSiteIsAlive() {
        var _ = scenario.runAtStep(
                "Depart", () -> scenario.getLeaderMachine(findReservingShard()).kill());
        Target site = splitSite(scenario.getMachine(1).getSite());

        var move = scenario.operator.moveMailbox(Selector.of(MAILBOX), site);
        scenario.cluster.waitUntil("the call ends", move::isDone);

        assertThat(move).isCompleted();
    }

    @Test
    void callSucceedsIfLeadershipReturnsToTheTarget() {
        SimulatedMachine destination = scenario.getMachine(1);
        var _ = scenario.runAtStep("Depart", destination::kill);
        var _ = scenario.runAtStep("ApplyLastChunk", destination::start);

        OperationResult.Located result =
                scenario.cluster.await(scenario.startMove(MAILBOX, destination)).get(MAILBOX);
        assertThat(result.node().machine()).isEqualTo(destination.getName());
    }

    @Test
    void falseFailoverOfTheDestinationOnlyDelaysTheCall() {
        var _ = scenario.runAtStep("Depart", () -> {
            SimulatedMachine destination = scenario.getLeaderMachine(findReservingShard());
            // The slow disk keeps the leadership from returning.
            destination.getHost().setAddedDiskLatencyMs(300);
            destination.pause();
            scenario.scheduler.scheduleMs(2000, destination::resume);
            scenario.scheduler.scheduleMs(15_000, () -> destination.getHost().setAddedDiskLatencyMs(0));
        });
        Target site = splitSite(scenario.getMachine(1).getSite());

        OperationResult.Located result = scenario.cluster
                .await(scenario.operator.moveMailbox(Selector.of(MAILBOX), site))
                .get(MAILBOX);

        assertThat(site.matchesNode(result.node())).isTrue();
    }

    /** The site's other machine then lacks the reservation, so it cannot succeed the destination's leader. */
    private Target splitSite(String site) {
        List<Host> hosts = scenario.cluster.getMachines().stream()
                .filter(machine -> machine.getSite().equals(site))
                .map(SimulatedMachine::getHost)
                .toList();
        hosts.getFirst().blockFramesTo(hosts.getLast());
        hosts.getLast().blockFramesTo(hosts.getFirst());
        scenario.scheduler.scheduleMs(3000, scenario.cluster.getNetwork()::healPartitions);
        return Target.ofSite(site);
    }

    private int findReservingShard() {
        return scenario.cluster.groupReplicasByShard().keySet().stream()
                .filter(shardId -> ShardIds.isDataShard(shardId)
                        && !scenario.history
                                .getShadow(shardId)
                                .getState()
                                .reservations
                                .isEmpty())
                .findFirst()
                .orElseThrow();
    }
}
