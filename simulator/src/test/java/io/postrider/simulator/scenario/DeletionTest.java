package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.ResponseFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deletion discards nothing without force, and hides nothing from the mailbox's sources or from a wait. */
class DeletionTest {
    private static final WaitOptions TRANSITIVE = new WaitOptions(true, false);

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final SimulatedCluster cluster = scenario.cluster;
    private final ClusterClient operator = scenario.operator;

    @Test
    void sendWhoseAcknowledgementIsLostIsNotADeadLetter() {
        MailboxHistory source = sendToSelfDeletingJob();
        cluster.waitUntil("the job is deleted", () -> scenario.history.findMailbox("job") == null);
        scenario.moveMailbox("source", scenario.getMachine(2));
        scenario.finishAndCheck();
        assertThat(source.state.getDeadLetters()).isEmpty();
    }

    @Test
    void forcedDeleteKeepsTheNameUntilAnUnreachableSourceKnowsWhatWasAccepted() {
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Execute execute
                        && execute.groups().getFirst().operation() instanceof Operation.ReleaseRoute);
        cluster.getNetwork().addFilter(filter);
        MailboxHistory source = sendToSelfDeletingJob();
        scenario.scheduler.runFor(10_000);
        assertThat(cluster.await(operator.listNames("job", 1))).hasSize(1);
        CompletableFuture<?> deletion = operator.deleteMailbox(Selector.of("job"), true);
        scenario.scheduler.runFor(10_000);
        assertThat(deletion).isNotDone();
        assertThat(cluster.await(operator.listNames("job", 1))).hasSize(1);
        cluster.getNetwork().removeFilter(filter);
        cluster.await(deletion);
        assertThat(cluster.await(operator.listNames("job", 1))).isEmpty();
        scenario.moveMailbox("source", scenario.getMachine(2));
        scenario.finishAndCheck();
        assertThat(source.state.getDeadLetters()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void changeOfADeletedMailboxIsNotAppliedOnlyIfNoAnswerWasLost(boolean isAnswerLost) {
        MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0));
        SimulatedClient client = cluster.addClient(Role.OPERATOR);
        cluster.await(client.operations().describeMailbox("rig"));
        SimulatedNetwork.FrameFilter filter = createAnswerFilter(client);
        if (isAnswerLost) {
            cluster.getNetwork().addFilter(filter);
        } else {
            cluster.await(operator.deleteMailbox(Selector.of("rig"), false));
        }

        CompletableFuture<?> attachment =
                client.operations().attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("check", "version 1"));
        if (isAnswerLost) {
            cluster.waitUntil("the group is attached", () -> mailbox.state.hasGroups());
            cluster.await(operator.deleteMailbox(Selector.of("rig"), false));
            cluster.getNetwork().removeFilter(filter);
        }

        assertThat(scenario.assertFailure(attachment, ErrorCode.MAILBOX_NOT_FOUND, "rig")
                        .getOutcome())
                .isEqualTo(isAnswerLost ? PostriderException.Outcome.UNKNOWN : PostriderException.Outcome.NOT_APPLIED);
    }

    @Test
    void successorDoesNotDenyAChangeOfTheDeletedMailbox() {
        MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0));
        SimulatedClient client = cluster.addClient(Role.OPERATOR);
        cluster.await(client.operations().describeMailbox("rig"));
        SimulatedNetwork.FrameFilter filter = createAnswerFilter(client);
        cluster.getNetwork().addFilter(filter);

        CompletableFuture<?> attachment =
                client.operations().attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("check", "version 2"));
        cluster.waitUntil("the group is attached", () -> mailbox.state.hasGroups());
        cluster.await(operator.deleteMailbox(Selector.of("rig"), false));
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        cluster.getNetwork().removeFilter(filter);

        assertThat(scenario.assertFailure(attachment, ErrorCode.MAILBOX_NOT_FOUND, "rig")
                        .getOutcome())
                .isEqualTo(PostriderException.Outcome.UNKNOWN);
    }

    /** Drops all frames to {@code client} from its next change with a ticket on, so that the change can still apply. */
    private static SimulatedNetwork.FrameFilter createAnswerFilter(SimulatedClient client) {
        AtomicBoolean isOperationSent = new AtomicBoolean();
        return (from, to, type, frame, _) -> {
            if (from.equals(client.endpoint()) && Transmissions.hasTicket(type, frame)) {
                isOperationSent.set(true);
            }
            return !(isOperationSent.get() && to.equals(client.endpoint()));
        };
    }

    /** With 40 jobs, the dispatcher bypasses most of its routes before the wait. */
    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void transitiveWaitPassesThroughDeletedMailboxes(int jobCount) {
        MailboxHistory dispatcher = scenario.createMailbox("dispatcher", scenario.getMachine(0), "check");
        MailboxHistory verdicts = scenario.createMailbox("verdicts", scenario.getMachine(1), "check");
        cluster.getHandlers().setBehavior(run -> {
            Invocation invocation = run.getInvocation();
            String name = invocation.mailbox();
            if (invocation.handler() != Handler.MESSAGE) {
                return;
            }
            if (name.equals("verdicts")) {
                run.setDurationMs(900);
            } else if (name.equals("dispatcher")) {
                startJob(run, "first/" + invocation.message().offset());
            } else {
                if (name.startsWith("first/")) {
                    startJob(run, "second/" + name);
                }
                for (int index = 0; index < 60 && name.equals("second/first/0"); index++) {
                    scenario.history.emitMessage(run, "verdicts", 20);
                }
                run.emitEffect(new Effect.DeleteMailbox(name, false));
            }
        });
        SendStream stream = scenario.openStream("dispatcher");
        for (int index = 1; index < jobCount; index++) {
            scenario.scheduler.runFor(300);
            scenario.sendMessages(stream, 1);
        }
        scenario.scheduler.runFor(5000);
        assertThat(cluster.await(operator.listNames("*", 10))).hasSize(2);
        assertThat(dispatcher.state.getRoutes()).hasSizeLessThan(20);
        CompletableFuture<?> jobWait = operator.withOptions(CallOptions.DEFAULT.withAllowEmpty(true))
                .waitUntilHandled(Selector.of("first/*"), TRANSITIVE);
        CompletableFuture<?> dispatcherWait = operator.waitUntilHandled(Selector.of("dispatcher"), TRANSITIVE);
        cluster.await(CompletableFuture.anyOf(jobWait, dispatcherWait));
        assertThat(verdicts.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(60);
        cluster.await(CompletableFuture.allOf(jobWait, dispatcherWait));
    }

    @Test
    void transitiveWaitFollowsACreateEffect() {
        scenario.createMailbox("parent", scenario.getMachine(0), "check");
        MailboxHistory verdicts = scenario.createMailbox("verdicts", scenario.getMachine(1), "check");
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().mailbox().equals("parent")) {
                createChild(run, "child");
            } else if (run.getInvocation().mailbox().equals("child")) {
                run.setDurationMs(500);
                scenario.history.emitMessage(run, "verdicts", 20);
            }
        });
        scenario.openStream("parent");
        cluster.await(operator.waitUntilHandled(Selector.of("parent"), TRANSITIVE));
        assertThat(verdicts.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(1);
    }

    @Test
    void cycleIsDeletedOnceItIsIdleAndAWaitForItEnds() {
        scenario.createMailbox("ring/a", scenario.getMachine(0), "check");
        MailboxHistory second = scenario.createMailbox("ring/b", scenario.getMachine(1), "check");
        cluster.getHandlers().setBehavior(run -> {
            Invocation invocation = run.getInvocation();
            if (invocation.handler() == Handler.MESSAGE && invocation.message().offset() < 10) {
                scenario.history.emitMessage(run, invocation.mailbox().equals("ring/a") ? "ring/b" : "ring/a", 20);
            }
        });
        scenario.openStream("ring/a");
        cluster.await(operator.deleteMailbox(Selector.of("ring/*"), false));
        assertThat(second.events).hasSize(10);
        assertThat(cluster.await(operator.withOptions(CallOptions.DEFAULT.withAllowEmpty(true))
                        .waitUntilHandled(Selector.of("ring/*"), TRANSITIVE)))
                .isEmpty();
        scenario.finishAndCheck();
    }

    /** Returns the source, which receives no acknowledgement of its send. */
    private MailboxHistory sendToSelfDeletingJob() {
        MailboxHistory source = scenario.createMailbox("source", scenario.getMachine(0), "check");
        scenario.createMailbox("job", scenario.getMachine(1), "check");
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() != Handler.MESSAGE) {
                return;
            }
            if (run.getInvocation().mailbox().equals("source")) {
                scenario.history.emitMessage(run, "job", 20);
            } else {
                run.emitEffect(new Effect.DeleteMailbox("job", false));
            }
        });
        long jobNodeId = scenario.getMachine(1).getNodes().getFirst().getInfo().id();
        cluster.getNetwork()
                .addFilter((from, _, type, frame, _) -> from.getNodeId() != jobNodeId
                        || type != FrameType.RESPONSE
                        || !(ResponseFrame.CODEC.decode(frame).response() instanceof DataResponse.Appended));
        scenario.openStream("source");
        return source;
    }

    private void startJob(Run run, String name) {
        createChild(run, name);
        scenario.history.emitMessage(run, name, 20);
    }

    private static void createChild(Run run, String name) {
        run.emitEffect(new Effect.CreateMailbox(new MailboxSpec(
                name, Target.ofMachine("machine-2"), List.of(HandlerRuntime.defineGroup("job", "job")), null)));
    }
}
