package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.Subscription;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.environment.Host;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.history.MailboxHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Delivers the request of a call after that has timed out and later calls have returned. */
class AbandonedCallTest {
    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));

    @Test
    void lateRequestCannotFollowTheLaterCallsOfItsClient() {
        assertLateDeleteIsIgnored(scenario.operator, true);
    }

    @Test
    void lateRequestCannotFollowTheCallsOfAnotherClient() {
        assertLateDeleteIsIgnored(scenario.cluster.addClient(Role.OPERATOR).operations(), false);
    }

    @Test
    void lateRequestWithATicketCannotFollowTheCallsOfAnotherClient() {
        assertLateDeleteIsIgnored(scenario.cluster.addClient(Role.OPERATOR).operations(), true);
    }

    @Test
    void callEndsBeforeTheMailboxForgetsItsResult() {
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        ClusterClient client = scenario.cluster
                .addClient(Role.OPERATOR)
                .operations()
                .withOptions(CallOptions.DEFAULT.withTimeoutMs(3_600_000));
        Host clientHost = scenario.cluster.getNetwork().getHosts().getLast();
        CompletableFuture<Void> isolation = scenario.runAtStep(
                "DetachGroup", () -> scenario.cluster.getNetwork().isolateHost(clientHost));
        CompletableFuture<?> detach = client.detachGroup(Selector.of("rig"), "check", true);
        scenario.cluster.await(isolation);
        scenario.cluster.await(
                scenario.operator.attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("check", "version 2")));

        scenario.scheduler.runFor(TimeUnit.MINUTES.toMillis(18));
        scenario.cluster.getNetwork().healPartitions();
        scenario.scheduler.runFor(30_000);

        assertThat(scenario.history.findMailbox("rig").state.groups).hasSize(1);
        assertThat(scenario.assertFailure(detach, ErrorCode.TIMEOUT, "apply twice")
                        .getOutcome())
                .isEqualTo(PostriderException.Outcome.UNKNOWN);
    }

    @Test
    void changeAfterAnExpiredCallApplies() {
        MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        ClusterClient client = scenario.cluster
                .addClient(Role.OPERATOR)
                .operations()
                .withOptions(CallOptions.DEFAULT.withTimeoutMs(3_600_000));
        Host clientHost = scenario.cluster.getNetwork().getHosts().getLast();
        var _ = scenario.runAtStep(
                "DetachGroup", () -> scenario.cluster.getNetwork().isolateHost(clientHost));
        CompletableFuture<?> detach = client.detachGroup(Selector.of("rig"), "check", true);
        scenario.scheduler.runFor(TimeUnit.MINUTES.toMillis(14));
        scenario.assertFailure(detach, ErrorCode.TIMEOUT, "apply twice");
        scenario.cluster.getNetwork().healPartitions();

        scenario.cluster.await(client.attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("second", "1")));

        assertThat(mailbox.state.groups).hasSize(1);
    }

    @Test
    void copyThatOutlastsTheResultOfItsRequestDoesNotApplyAgain() {
        MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0));
        List<RequestFrame> frames = new ArrayList<>();
        scenario.cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            RequestFrame request = type == FrameType.REQUEST ? RequestFrame.CODEC.decode(frame) : null;
            if (request != null && request.request() instanceof DataRequest.Execute) {
                frames.add(request);
            }
            return true;
        });
        Subscription subscription = scenario.cluster.await(scenario.operator.openSubscription("rig", "pager"));
        List<RequestFrame> copies = List.copyOf(frames);
        scenario.cluster.await(subscription.delete());
        scenario.scheduler.runFor(TimeUnit.MINUTES.toMillis(18));

        copies.forEach(this::deliverCopy);

        assertThat(mailbox.state.subscriptions).isEmpty();
    }

    @Test
    void copyThatOutlastsItsTicketDoesNotApplyWithoutALaterChange() {
        MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        RequestFrame copy = abandonChange(client -> client.detachGroup(Selector.of("rig"), "check", true));
        scenario.scheduler.runFor(TimeUnit.MINUTES.toMillis(11));

        deliverCopy(copy);

        assertThat(mailbox.state.groups).hasSize(1);
    }

    @Test
    void lateMoveCannotFollowAnotherKindOfChangeByItsClient() {
        MailboxHistory mailbox = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        Target target = Target.ofMachine(scenario.getMachine(1).getName());
        RequestFrame copy = abandonChange(client -> client.moveMailbox(Selector.of("rig"), target));
        scenario.cluster.await(
                scenario.operator.attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("second", "1")));

        deliverCopy(copy);
        scenario.scheduler.runFor(1000);

        assertThat(mailbox.locations).hasSize(1);
    }

    /** Returns the transmission that has the ticket, which the network has held until the call's timeout. */
    private RequestFrame abandonChange(Function<ClusterClient, CompletableFuture<?>> change) {
        List<RequestFrame> frames = new ArrayList<>();
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) ->
                !Transmissions.hasTicket(type, frame) || !frames.add(RequestFrame.CODEC.decode(frame));
        scenario.cluster.getNetwork().addFilter(filter);
        scenario.assertFailure(
                change.apply(scenario.operator.withOptions(CallOptions.DEFAULT.withTimeoutMs(300))),
                ErrorCode.TIMEOUT,
                "");
        scenario.cluster.getNetwork().removeFilter(filter);
        return frames.getFirst();
    }

    private void deliverCopy(RequestFrame copy) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        scenario.cluster
                .addClient(Role.OPERATOR)
                .router()
                .callShard(copy.shardId(), copy.request(), response::complete);
        scenario.cluster.await(response);
    }

    private void assertLateDeleteIsIgnored(ClusterClient successor, boolean hasTicket) {
        scenario.createMailbox("rig", scenario.getMachine(0));
        ClusterClient client = scenario.operator.withOptions(CallOptions.DEFAULT.withTimeoutMs(300));
        Subscription subscription = scenario.cluster.await(client.openSubscription("rig", "pager"));
        List<RequestFrame> heldFrames = new ArrayList<>();
        SimulatedNetwork.FrameFilter filter = (_, _, type, frame, _) -> {
            RequestFrame request = type == FrameType.REQUEST ? RequestFrame.CODEC.decode(frame) : null;
            if (request == null
                    || !(request.request() instanceof DataRequest.Execute)
                    || (hasTicket && !Transmissions.hasTicket(type, frame))) {
                return true;
            }
            heldFrames.add(request);
            return false;
        };
        scenario.cluster.getNetwork().addFilter(filter);
        scenario.assertFailure(subscription.delete(), ErrorCode.TIMEOUT, "");
        scenario.cluster.getNetwork().removeFilter(filter);

        scenario.cluster.await(scenario.cluster
                .await(successor.openSubscription("rig", "pager"))
                .delete());
        scenario.cluster.await(successor.openSubscription("rig", "pager"));
        deliverCopy(heldFrames.getFirst());

        assertThat(scenario.cluster
                        .await(successor.describeMailbox("rig"))
                        .orElseThrow()
                        .description()
                        .subscriptions())
                .hasSize(1);
    }
}
