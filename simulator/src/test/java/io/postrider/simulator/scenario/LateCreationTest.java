package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.calls.ClusterClient;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.environment.Endpoint;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A delayed or repeated creation request must not bring a deleted mailbox back. */
class LateCreationTest {
    private static final int DIRECTORY_SHARD = ShardIds.getDirectoryShard("rig");
    private static final int RETAINED_OUTCOME_COUNT = 16_384;

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(3));
    private final SimulatedClient client = scenario.cluster.addClient(Role.OPERATOR);
    private final List<Request> heldRequests = new ArrayList<>();
    private SimulatedNetwork.FrameFilter filter = (_, _, _, _, _) -> true;

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "true,true"})
    void lateCreationCannotFollowADeletion(boolean hasTicket, boolean changesLeader) {
        ClusterClient caller = client.operations();
        scenario.cluster.await(caller.createMailbox("other"));
        holdCreations(hasTicket);
        scenario.assertFailure(
                caller.withOptions(CallOptions.DEFAULT.withTimeoutMs(300)).createMailbox("rig"), ErrorCode.TIMEOUT, "");
        createAndDelete();
        if (changesLeader) {
            scenario.getLeaderMachine(DIRECTORY_SHARD).kill();
        }

        callDirectory(heldRequests.getFirst());
        scenario.scheduler.runFor(1000);

        assertThat(hasMailbox()).isFalse();
    }

    @Test
    void lateCopiesOfASendersRequestCannotFollowADeletion() {
        scenario.cluster.await(client.operations()
                .setMailboxTemplate(new MailboxTemplate(new MailboxSpec("r*", Target.ANY, List.of(), null), false)));
        scenario.cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            if (type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request()
                            instanceof DirectoryRequest.CreateFromTemplate request) {
                heldRequests.add(request);
            }
            return true;
        });
        SendStream stream = scenario.openSender("device").getStream("rig");
        stream.sendMessage(100);
        scenario.waitUntilAnswered(stream);
        scenario.cluster.await(client.operations().deleteMailbox(Selector.of("rig"), true));

        assertThat(heldRequests).hasSize(2);
        for (Request held : List.copyOf(heldRequests)) {
            DirectoryRequest.CreateFromTemplate request = (DirectoryRequest.CreateFromTemplate) held;
            callDirectory(request);
            // The directory has no outcome for a copy that it has never received.
            callDirectory(new DirectoryRequest.CreateFromTemplate(
                    request.token() + 1, request.names(), request.templateVersion(), request.site(), request.ticket()));
        }
        scenario.scheduler.runFor(1000);

        assertThat(hasMailbox()).isFalse();
    }

    @Test
    void abandonedCallerDoesNotRepeatItsCreationWithALateTicket() {
        ClusterClient caller = client.operations();
        scenario.cluster.await(caller.createMailbox("other"));
        List<Runnable> deliveries = new ArrayList<>();
        filter = (_, _, type, frame, delivery) -> !(type == FrameType.REQUEST
                && RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest.Create
                && deliveries.add(delivery));
        scenario.cluster.getNetwork().addFilter(filter);
        scenario.assertFailure(
                caller.withOptions(CallOptions.DEFAULT.withTimeoutMs(300)).createMailbox("rig"), ErrorCode.TIMEOUT, "");
        scenario.cluster.getNetwork().removeFilter(filter);
        createAndDelete();

        deliveries.forEach(Runnable::run);
        scenario.scheduler.runFor(1000);

        assertThat(hasMailbox()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"rig,true", "rig,false", "r*,true", "r*,false"})
    void lateCreationCannotFollowADeleteThatFindsNoMailbox(String pattern, boolean force) {
        abandonCreation();
        scenario.cluster.await(deleteIfPresent(pattern, force));

        callDirectory(heldRequests.getFirst());

        assertThat(hasMailbox()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "N103", withExceptions = AssertionError.class)
    void lateCreationCannotFollowADeleteEffectThatFindsNoMailbox() {
        scenario.createMailbox("parent", scenario.getMachine(0), "check");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.DeleteMailbox("rig", true));
            }
        });
        createAndDelete();
        abandonCreation();
        scenario.openStream("parent");
        scenario.scheduler.runFor(1000);

        callDirectory(heldRequests.getFirst());

        assertThat(hasMailbox()).as("the mailbox exists").isFalse();
    }

    @Test
    void lateCreationCannotFollowADeleteWhoseGlobWasEvicted() {
        abandonCreation();
        scenario.cluster.await(deleteIfPresent("r*", true));
        IntStream.range(0, 300).forEach(index -> scenario.cluster.await(deleteIfPresent("job/" + index + "/*", true)));

        callDirectory(heldRequests.getFirst());

        assertThat(hasMailbox()).isFalse();
    }

    /** The delete begins at each stage of the request: before its proposal, its commit and its installation. */
    @ParameterizedTest
    @ValueSource(strings = {"rig", "r*"})
    void lateCreationThatRacesADeleteLeavesNoMailbox(String pattern) {
        for (int delayMicros = 0; delayMicros < 4000; delayMicros += 100) {
            abandonCreation();
            scenario.cluster.getNetwork().removeFilter(filter);
            client.router().callShard(DIRECTORY_SHARD, heldRequests.getFirst(), _ -> {});
            heldRequests.clear();
            CompletableFuture<Void> delay = new CompletableFuture<>();
            client.router().getLoop().schedule(delayMicros, TimeUnit.MICROSECONDS, () -> delay.complete(null));

            scenario.cluster.await(delay.thenCompose(_ -> deleteIfPresent(pattern, true)));
            scenario.scheduler.runFor(100);

            assertThat(hasMailbox()).as("delayMicros %d", delayMicros).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"rig,100", "r*,100", "r*,3000", "job/%d/*,1000"})
    void loopOfDeletesDoesNotStarveADistantCreation(String pattern, int delayMs) {
        scenario.cluster.await(client.operations().createMailbox("other"));
        scenario.cluster.getNetwork().addFilter((source, _, type, frame, delivery) -> {
            boolean isDelayed = source.equals(client.endpoint()) && Transmissions.hasCreationTicket(type, frame);
            if (isDelayed) {
                client.router().getLoop().schedule(delayMs, TimeUnit.MILLISECONDS, delivery);
            }
            return !isDelayed;
        });
        CompletableFuture<Void> creation = client.operations().createMailbox("rig");

        for (int index = 0; !creation.isDone(); index++) {
            scenario.cluster.await(deleteIfPresent(pattern.formatted(index), true));
        }

        assertThat(creation).isCompleted();
    }

    @Test
    void leaseOfAnAbandonedRepeatExpires() {
        holdCreations(true);
        CompletableFuture<Void> creation = client.operations().createMailbox("rig");
        scenario.cluster.waitUntil("the request is held", () -> !heldRequests.isEmpty());
        scenario.cluster.await(deleteIfPresent("rig", true));
        callDirectory(heldRequests.getFirst());
        SimulatedNetwork.FrameFilter firstFilter = filter;
        holdRequests((type, frame) -> type == FrameType.REQUEST
                && RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest.Create create
                && create.ticket() != null
                && create.leaseMs() > 0);
        scenario.cluster.getNetwork().removeFilter(firstFilter);
        heldRequests.clear();
        scenario.cluster.waitUntil("the repeat is held", () -> !heldRequests.isEmpty());
        creation.cancel(false);

        CompletableFuture<Void> deletion = deleteIfPresent("rig", true);
        scenario.scheduler.runFor(500);
        assertThat(deletion).isNotDone();
        scenario.cluster.await(deletion);
        callDirectory(heldRequests.getFirst());

        assertThat(hasMailbox()).isFalse();
    }

    @Test
    void waitingCallerCreatesTheMailboxAfterADeletion() {
        holdCreations(true);
        CompletableFuture<Void> creation = client.operations().createMailbox("rig");
        scenario.cluster.waitUntil("the request is held", () -> !heldRequests.isEmpty());
        createAndDelete();

        scenario.cluster.getNetwork().removeFilter(filter);
        scenario.cluster.await(creation);

        assertThat(hasMailbox()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryAfterTheEvictionOfItsOutcomeCreatesNothing(boolean isDeleted) {
        holdCreations(true);
        CompletableFuture<Void> creation = client.operations()
                .withOptions(CallOptions.DEFAULT.withTimeoutMs(600_000))
                .createMailbox("rig");
        scenario.cluster.waitUntil("the request is retransmitted", () -> heldRequests.size() > 1);
        callDirectory(heldRequests.getFirst());
        if (isDeleted) {
            scenario.cluster.await(scenario.operator.deleteMailbox(Selector.of("rig"), false));
        }
        evictOutcomes();

        scenario.cluster.getNetwork().removeFilter(filter);

        if (isDeleted) {
            assertThat(scenario.assertFailure(creation, ErrorCode.TIMEOUT, "no longer knows")
                            .getOutcome())
                    .isEqualTo(PostriderException.Outcome.UNKNOWN);
        } else {
            scenario.cluster.await(creation);
        }
        assertThat(hasMailbox()).isEqualTo(!isDeleted);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedEffectCreatesNothingAfterTheEvictionOfItsOutcome(boolean isDeleted) {
        MailboxHistory parent = holdCreateEffect();
        callDirectory(heldRequests.getFirst());
        if (isDeleted) {
            scenario.cluster.await(scenario.operator.deleteMailbox(Selector.of("rig"), false));
        }
        evictOutcomes();
        Optional<Long> mailboxId = findMailboxId();

        scenario.cluster.getNetwork().removeFilter(filter);
        scenario.scheduler.runFor(20_000);

        assertThat(hasMailbox()).isEqualTo(!isDeleted);
        assertThat(findMailboxId()).isEqualTo(mailboxId);
        assertThat(parent.state.getDeadLetters()).isEmpty();
        scenario.cluster.await(scenario.operator.waitUntilHandled(Selector.of("parent")));
    }

    @Test
    void effectThatWaitsBehindManyCreationsApplies() {
        MailboxHistory parent = holdCreateEffect();
        SimulatedNetwork.FrameFilter successorFilter = (_, _, type, frame, _) -> type != FrameType.REQUEST
                || !(RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest request)
                || (request instanceof DirectoryRequest.Create create
                        && create.mailboxes().size() == RETAINED_OUTCOME_COUNT);
        scenario.cluster.getNetwork().addFilter(successorFilter);
        scenario.getMachine(0).kill();
        evictOutcomes();

        scenario.cluster.getNetwork().removeFilter(filter);
        scenario.cluster.getNetwork().removeFilter(successorFilter);
        scenario.scheduler.runFor(20_000);

        assertThat(hasMailbox()).isTrue();
        assertThat(parent.state.getDeadLetters()).isEmpty();
    }

    private void abandonCreation() {
        ClusterClient caller = client.operations();
        scenario.cluster.await(caller.createMailbox("other"));
        holdCreations(true);
        scenario.assertFailure(
                caller.withOptions(CallOptions.DEFAULT.withTimeoutMs(300)).createMailbox("rig"), ErrorCode.TIMEOUT, "");
    }

    private CompletableFuture<Void> deleteIfPresent(String pattern, boolean force) {
        return scenario.operator
                .withOptions(CallOptions.DEFAULT.withAllowEmpty(true))
                .deleteMailbox(Selector.of(pattern), force);
    }

    private MailboxHistory holdCreateEffect() {
        MailboxHistory parent = scenario.createMailbox("parent", scenario.getMachine(0), "check");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                run.emitEffect(new Effect.CreateMailbox(new MailboxSpec("rig", Target.ANY, List.of(), null)));
            }
        });
        holdCreations(false);
        scenario.openStream("parent");
        scenario.cluster.waitUntil("the request is retransmitted", () -> heldRequests.size() > 1);
        return parent;
    }

    /** The refusal of each effect takes one outcome. */
    private void evictOutcomes() {
        List<DirectoryRequest.NewMailbox> effects = IntStream.rangeClosed(1, RETAINED_OUTCOME_COUNT)
                .mapToObj(sequence -> DirectoryRequest.NewMailbox.createWaitOnly("rig", new RequestId(-1, sequence)))
                .toList();
        callDirectory(new DirectoryRequest.Create(1, effects, List.of(), null, null));
    }

    private void holdCreations(boolean requiresTicket) {
        holdRequests((type, frame) -> type == FrameType.REQUEST
                && RequestFrame.CODEC.decode(frame).request() instanceof DirectoryRequest.Create
                && (!requiresTicket || Transmissions.hasCreationTicket(type, frame)));
    }

    /** Holds the matching requests of the first endpoint that sends one. */
    private void holdRequests(BiPredicate<FrameType, Slice> condition) {
        List<Endpoint> sources = new ArrayList<>();
        filter = (source, _, type, frame, _) -> {
            boolean isHeld = condition.test(type, frame) && sources.add(source) && source.equals(sources.getFirst());
            return !(isHeld && heldRequests.add(RequestFrame.CODEC.decode(frame).request()));
        };
        scenario.cluster.getNetwork().addFilter(filter);
    }

    private void createAndDelete() {
        scenario.cluster.await(scenario.operator.createMailbox("rig"));
        scenario.cluster.await(scenario.operator.deleteMailbox(Selector.of("rig"), false));
    }

    private void callDirectory(Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        scenario.cluster.addClient(Role.OPERATOR).router().callShard(DIRECTORY_SHARD, request, response::complete);
        scenario.cluster.await(response);
    }

    private Optional<Long> findMailboxId() {
        return scenario.cluster
                .await(scenario.operator.describeMailbox("rig"))
                .map(info -> info.description().location().mailboxId());
    }

    private boolean hasMailbox() {
        return findMailboxId().isPresent();
    }
}
