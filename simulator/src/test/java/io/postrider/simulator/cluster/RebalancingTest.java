package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.MailboxMove;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.RebalancingPolicy;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterResponse;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.value.Values;
import io.postrider.routing.ClusterAccess;
import io.postrider.routing.sending.SendChannel;
import io.postrider.routing.sending.SenderSession;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A rebalancing policy on three sites with one machine each. */
class RebalancingTest {
    private final ClusterFixture fixture = startSites();
    private final SimulatedCluster cluster = fixture.cluster;
    private final ClusterClient operator = fixture.getOperator();
    private final SimulatedClient device = cluster.addClient(Role.DEVICE);

    @Test
    void policyKeepsItsRateLimitAndOutlivesItsClientAndTheCatalogsLeader() {
        SimulatedClient console = cluster.addClient(Role.OPERATOR);
        fixture.await(console.operations().setRebalancing(new RebalancingPolicy(List.of("rig/*"), 30, 0.2)));
        console.kill();
        SimulatedMachine leaderMachine =
                cluster.findLeader(ShardIds.CATALOG).getNode().getMachine();
        for (int index = 0; index < 15; index++) {
            createMailbox("rig/" + index, 0, 20 + index, 0);
        }
        createMailbox("other", 0, 100, 0);
        cluster.waitUntil("the first move", () -> countMovedRigs() > 0);
        fixture.runFor(10_000);
        assertThat(countMovedRigs()).isBetween(2L, 6L);
        assertThat(getSite("rig/14")).isEqualTo("site-1");
        leaderMachine.pause();
        fixture.runFor(5000);
        leaderMachine.resume();
        cluster.waitUntil("all rigs have moved", () -> countMovedRigs() == 15);
        assertThat(getEpoch("other")).isEqualTo(1);
    }

    @Test
    void smallRandomAndVetoedGainsMoveNothingAndDelayNoOtherMove() {
        createMailbox("rig/small", 1000, 1400, 0);
        createMailbox("rig/random", 5, 15, 0);
        createMailbox("rig/pinned", 0, 900, 0);
        createMailbox("rig/remote", 0, 20, 0);
        fixture.await(operator.setController(ControllerScope.ofMailbox("rig/pinned"), "allowMove"));
        setPolicy(6);
        fixture.runFor(50_000);
        assertThat(getSite("rig/remote")).isEqualTo("site-1");
        ClusterResponse.Rebalancing status = fixture.await(operator.getRebalancing());
        assertThat(List.of(countMovedRigs(), status.moveCount(), status.failureCount()))
                .containsOnly(1L);
        assertThat(status.lastFailure()).contains("allowMove");
    }

    @Test
    void alternatingTrafficMovesAMailboxLessAndLessOften() {
        createMailbox("rig/0", 0, 0, 0);
        setPolicy(1000);
        for (int minute = 0; minute < 30; minute++) {
            sendMessages("rig/0", 1 + minute / 2 % 2, 50);
            fixture.runFor(60_000);
        }
        assertThat(getEpoch("rig/0")).isEqualTo(4);
    }

    @Test
    void siteWithoutALiveNodeIsNotADestination() {
        createMailbox("rig/a", 0, 0, 500);
        createMailbox("rig/b", 0, 100, 500);
        fixture.getMachine(2).pause();
        assertThat(fixture.await(operator.planMoves(Selector.of("rig/*"), 1)))
                .containsExactly(new MailboxMove("rig/b", Target.ofSite("site-1")));
        setPolicy(1000);
        cluster.waitUntil("the move", () -> getSite("rig/b").equals("site-1"));
        assertThat(fixture.await(operator.getRebalancing()).failureCount()).isZero();
    }

    private void setPolicy(int maxMovesPerMinute) {
        fixture.await(operator.setRebalancing(new RebalancingPolicy(List.of("rig/*"), maxMovesPerMinute, 0.2)));
    }

    private void createMailbox(String name, int... messageCountsBySite) {
        fixture.await(operator.createMailbox(name, Target.ofSite("site-0")));
        for (int index = 0; index < messageCountsBySite.length; index++) {
            if (messageCountsBySite[index] > 0) {
                sendMessages(name, index, messageCountsBySite[index]);
            }
        }
    }

    private void sendMessages(String name, int siteIndex, int messageCount) {
        CompletableFuture<Long> saved = new CompletableFuture<>();
        SendChannel channel = SenderSession.createUnnamed(device.router().getSendContext(), "site-" + siteIndex)
                .openChannel(name, new ClusterAccess.ChannelListener() {
                    @Override
                    public void onAcknowledged(long sequence) {
                        if (sequence == messageCount) {
                            saved.complete(sequence);
                        }
                    }

                    @Override
                    public void onFailed(Failure failure, boolean inDoubt) {
                        throw new AssertionError(failure);
                    }
                });
        for (int index = 0; index < messageCount; index++) {
            channel.send(Values.encode(index));
        }
        fixture.await(saved);
    }

    private static ClusterFixture startSites() {
        ClusterFixture sites = new ClusterFixture(1, 1, 1);
        sites.setSeeds(IntStream.range(0, 3)
                .mapToObj(index -> sites.addSite("site-" + index, 1).getFirst())
                .toList());
        sites.cluster.startMachines();
        sites.waitUntilSettled();
        return sites;
    }

    private long countMovedRigs() {
        return fixture.await(operator.listMailboxes(Selector.of("rig/*"))).stream()
                .filter(info -> info.description().location().epoch() > 1)
                .count();
    }

    private String getSite(String name) {
        return fixture.describeMailbox(name).node().site();
    }

    private long getEpoch(String name) {
        return fixture.describeMailbox(name).location().epoch();
    }
}
