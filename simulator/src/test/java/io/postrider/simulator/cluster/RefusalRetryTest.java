package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.calls.ControllerScope;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.PostriderException.Outcome;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.scenario.Transmissions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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
    void nextLeaderRepeatsTheRefusalOfAFormerLeader() {
        SimulatedMachine leaderMachine = fixture.getMachine(0);
        setHeapFull(true);
        holdResponses();
        CompletableFuture<?> attachment = attachGroup();
        cluster.waitUntil("the attach is refused", () -> !heldResponses.isEmpty());
        leaderMachine.pause();
        setHeapFull(false);
        cluster.waitUntil("the next leader has answered", () -> heldResponses.size() > 1);
        heldResponses.forEach(Runnable::run);

        assertRefused(attachment, ErrorCode.LIMIT_EXCEEDED);
        assertThat(fixture.describeMailbox("rig").groups()).isEmpty();
    }

    @Test
    void laterLeaderIgnoresACopyOfARefusedCreate() {
        refuseAndDeliverCopy(
                ShardIds.getDirectoryShard("new"), () -> fixture.getOperator().createMailbox("new", Target.ANY));

        assertThat(fixture.await(fixture.getOperator().describeMailbox("new"))).isEmpty();
    }

    @Test
    void laterLeaderIgnoresACopyOfARefusedAttach() {
        refuseAndDeliverCopy(getShardId(), this::attachGroup);
        assertThat(fixture.describeMailbox("rig").groups()).isEmpty();
    }

    @Test
    void formerShardIgnoresACopyOfARefusedAttach() {
        fixture.await(fixture.getOperator().setController(ControllerScope.CLUSTER, "allowAttach"));
        ClusterClient mover = cluster.addClient(Role.OPERATOR).operations();
        fixture.await(mover.moveMailbox(Selector.of("rig"), Target.ofMachine("machine-1")));
        List<Runnable> heldRequests = holdFirstTransmission();

        assertRefused(attachGroup(), ErrorCode.VETOED);

        fixture.await(mover.setController(ControllerScope.CLUSTER, null));
        fixture.await(mover.moveMailbox(Selector.of("rig"), Target.ofMachine("machine-0")));
        heldRequests.forEach(Runnable::run);
        fixture.runFor(1000);
        assertThat(fixture.describeMailbox("rig").groups()).isEmpty();
    }

    @Test
    void copyFromAnEarlierOwnerDoesNotApplyAnEffectThatBecameADeadLetter() {
        fixture.await(fixture.getOperator().createMailbox("target", Target.ofMachine("machine-1")));
        List<Runnable> heldEffects = new ArrayList<>();
        cluster.getNetwork().addFilter((_, _, type, frame, delivery) -> {
            boolean isMoveEffect = type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Execute execute
                    && execute.groups().getFirst().operation() instanceof Operation.Move
                    && execute.groups()
                                    .getFirst()
                                    .items()
                                    .getFirst()
                                    .requestId()
                                    .sessionId()
                            < 0;
            return !isMoveEffect || !heldEffects.add(delivery);
        });
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.ATTACH) {
                run.emitEffect(new Effect.MoveMailbox("target", Target.ofMachine("machine-2")));
            }
        });
        fixture.await(attachGroup());
        cluster.waitUntil("the effect is sent", () -> !heldEffects.isEmpty());
        fixture.getMachine(2).kill();
        fixture.await(fixture.getOperator().moveMailbox(Selector.of("rig"), Target.ofMachine("machine-1")));
        cluster.waitUntil(
                "the effect is a dead letter",
                () -> fixture.describeMailbox("rig").deadLetterCount() == 1);
        fixture.getMachine(2).start();
        cluster.waitUntilReplicated();
        List.copyOf(heldEffects).forEach(Runnable::run);
        fixture.runFor(5000);
        assertThat(fixture.describeMailbox("target").location().epoch()).isEqualTo(1);
    }

    /** A later leader may have applied an earlier copy. */
    @Test
    void leaderWithoutAQuorumDoesNotRefuseAnAttach() {
        fixture.describeMailbox("rig");
        setHeapFull(true);
        fixture.getMachine(1).pause();
        fixture.getMachine(2).pause();

        CompletableFuture<?> attachment = attachGroup();
        fixture.runFor(1000);

        assertThat(attachment).isNotDone();
    }

    @Test
    void vetoThatOutlastsItsLeadersTermIsDropped() {
        setSlowController("allowAttach");
        CompletableFuture<?> attachment = attachGroup();
        fixture.runFor(100);

        fixture.getMachine(0).pause();
        fixture.runFor(SLOW_CONTROLLER_MS - 1000);
        fixture.getMachine(0).resume();

        assertRefused(attachment, ErrorCode.VETOED);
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

    private int getShardId() {
        return fixture.describeMailbox("rig").location().shardId();
    }

    /** Delivers the first transmission of {@code call} after a refusal and two changes of the leader of {@code shardId}. */
    private void refuseAndDeliverCopy(int shardId, Supplier<CompletableFuture<?>> call) {
        SimulatedMachine leaderMachine = cluster.findLeader(shardId).getNode().getMachine();
        setHeapFull(true);
        List<Runnable> heldRequests = holdFirstTransmission();

        assertRefused(call.get(), ErrorCode.LIMIT_EXCEEDED);

        setHeapFull(false);
        leaderMachine.pause();
        fixture.runFor(5000);
        leaderMachine.resume();
        fixture.waitUntilSettled();
        heldRequests.forEach(Runnable::run);
        fixture.runFor(1000);
    }

    private List<Runnable> holdFirstTransmission() {
        List<Runnable> heldRequests = new ArrayList<>();
        cluster.getNetwork().addFilter((_, _, type, frame, delivery) -> {
            if (type != FrameType.REQUEST || !heldRequests.isEmpty() || !isCreateOrChange(frame)) {
                return true;
            }
            heldRequests.add(delivery);
            return false;
        });
        return heldRequests;
    }

    private static boolean isCreateOrChange(Slice frame) {
        return Transmissions.hasTicket(FrameType.REQUEST, frame)
                || Transmissions.hasCreationTicket(FrameType.REQUEST, frame);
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
                if (isCreateOrChange(frame)) {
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
            assertThat(failure.getOutcome()).isEqualTo(Outcome.NOT_APPLIED);
        });
    }
}
