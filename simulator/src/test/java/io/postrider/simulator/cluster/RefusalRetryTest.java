package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.ControllerScope;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The transmissions of one call get one verdict, although the reason for a refusal comes or goes between them. */
class RefusalRetryTest {
    /** Longer than the time after which a client transmits a request again. */
    private static final int SLOW_CONTROLLER_MS = 4000;

    private final ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
    private final SimulatedCluster cluster = fixture.cluster;
    private final List<Runnable> heldResponses = new ArrayList<>();

    RefusalRetryTest() {
        fixture.await(fixture.getOperator().createMailbox("rig", Target.ofMachine("machine-0")));
    }

    @Test
    void shortageDoesNotRefuseACopyOfAnAttachWhoseControllersAreRunning() {
        setSlowController("allowMove");
        CompletableFuture<?> attachment = attachGroup();
        fixture.runFor(500);
        setHeapFull(true);
        fixture.runFor(3 * SLOW_CONTROLLER_MS);

        assertThat(fixture.describeMailbox("rig").groups()).hasSize(1);
        assertThat(attachment).isCompleted();
    }

    @Test
    void copyOfARefusedAttachIsNotApplied() {
        setHeapFull(true);
        holdResponses();
        CompletableFuture<?> attachment = attachGroup();
        endShortageAndReleaseResponses();

        assertRefused(attachment, ErrorCode.LIMIT_EXCEEDED);
        assertThat(fixture.describeMailbox("rig").groups()).isEmpty();
    }

    @Test
    void copyOfARefusedCreateIsNotApplied() {
        setHeapFull(true);
        holdResponses();
        CompletableFuture<?> creation = fixture.getOperator().createMailbox("new", Target.ANY);
        endShortageAndReleaseResponses();

        assertRefused(creation, ErrorCode.LIMIT_EXCEEDED);
        assertThat(fixture.await(fixture.getOperator().describeMailbox("new"))).isEmpty();
    }

    @Test
    void lateRefusalOfAFormerLeaderIsIgnored() {
        SimulatedMachine leaderMachine = fixture.getMachine(0);
        setHeapFull(true);
        holdResponses();
        CompletableFuture<?> attachment = attachGroup();
        cluster.waitUntil("the attach is refused", () -> !heldResponses.isEmpty());
        leaderMachine.pause();
        setHeapFull(false);
        cluster.waitUntil("the next leader has answered", () -> heldResponses.size() > 1);
        heldResponses.forEach(Runnable::run);

        fixture.await(attachment);
    }

    @Test
    void slowControllerCanRefuseACreateAndAnAttach() {
        setSlowController("allowCreate allowAttach");

        assertRefused(fixture.getOperator().createMailbox("new", Target.ANY), ErrorCode.VETOED);
        assertRefused(attachGroup(), ErrorCode.VETOED);
    }

    private CompletableFuture<?> attachGroup() {
        return fixture.getOperator().attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("check", "version 1"));
    }

    private void setSlowController(String refusedHooks) {
        fixture.await(fixture.getOperator().setController(ControllerScope.CLUSTER, refusedHooks));
        cluster.getHandlers().setControllerDelayMs(SLOW_CONTROLLER_MS);
    }

    private void setHeapFull(boolean isFull) {
        cluster.getNodes().forEach(node -> node.setLiveHeapBytes(isFull ? 1L << 50 : 0));
    }

    /** Holds the responses to the first two transmissions of the next create or attach. */
    private void holdResponses() {
        Set<Long> callIds = new HashSet<>();
        cluster.getNetwork().addFilter((_, _, type, frame, delivery) -> {
            if (type == FrameType.REQUEST && heldResponses.isEmpty()) {
                RequestFrame request = RequestFrame.CODEC.decode(frame);
                if (request.request() instanceof DataRequest.Execute
                        || request.request() instanceof DirectoryRequest.Create) {
                    callIds.add(request.callId());
                }
            } else if (type == FrameType.RESPONSE && heldResponses.size() < 2) {
                ResponseFrame response = ResponseFrame.CODEC.decode(frame);
                if (callIds.contains(response.callId()) && !(response.response() instanceof Response.NotLeader)) {
                    heldResponses.add(delivery);
                    return false;
                }
            }
            return true;
        });
    }

    private void endShortageAndReleaseResponses() {
        cluster.waitUntil("the call is refused", () -> !heldResponses.isEmpty());
        setHeapFull(false);
        cluster.waitUntil("its copy is answered", () -> heldResponses.size() > 1);
        heldResponses.forEach(Runnable::run);
    }

    private void assertRefused(CompletableFuture<?> call, ErrorCode code) {
        cluster.waitUntil("the call ends", call::isDone);
        assertThat(call.exceptionNow()).isInstanceOfSatisfying(PostriderException.class, failure -> {
            assertThat(failure.getCode()).isEqualTo(code);
            assertThat(failure.getOutcome()).isEqualTo(PostriderException.Outcome.NOT_APPLIED);
        });
    }
}
