package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.WebhookClient;
import io.postrider.core.shard.subscription.state.Subscription;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GlobSubscriptionInfo;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.MailboxTemplate;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.model.Webhook;
import io.postrider.protocol.rpc.DirectoryRequest.ChangeGlobSubscription;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.DeviceToken;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.history.MailboxHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A glob of a sink or an exclusive subscription covers later mailboxes from their first message. */
class GlobSubscriptionTest {
    private static final Selector RIGS = Selector.of("rig/*");
    private static final Webhook PAGER = Webhook.of("https://pager.example", Map.of());
    private static final Webhook SPARE = Webhook.of("https://spare.example", Map.of());

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(4));
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedClient delegate = cluster.addClient(Role.OPERATOR);

    @AfterEach
    void finishAndCheck() {
        scenario.finishAndCheck();
    }

    @Test
    void laterMailboxWithAGroupDeliversItsFirstMessageAfterARestartOfAllMachines() {
        List<WebhookClient.Post> posts = new ArrayList<>();
        cluster.getWebhooks().addAcceptanceListener(posts::add);
        cluster.await(scenario.operator.createSink(RIGS, "pager", PAGER));
        var reader =
                cluster.await(cluster.addClient(Role.DEVICE).operations().openExclusiveSubscription(RIGS, "workers"));
        cluster.getMachines().forEach(SimulatedMachine::cutPower);
        cluster.getMachines().forEach(SimulatedMachine::start);
        scenario.waitUntilSettled();

        scenario.createMailbox("rig/1", scenario.getMachine(0), "a");
        scenario.openStream("rig/1");
        scenario.waitUntilHandled("rig/1");

        assertThat(cluster.await(reader.poll(10_000)))
                .extracting(leased -> leased.message().sequence())
                .containsExactly(1L);
        assertThat(posts).extracting(post -> post.message().sequence()).containsOnly(1L);
        assertThat(createAndListSubscriptions("oven")).isEmpty();
        cluster.await(reader.close());
    }

    @Test
    void everyConcurrentCreationGetsTheSinkAndLosesItAgain() {
        runAmongCreations("rig/a", () -> scenario.operator.createSink(RIGS, "pager", PAGER));
        assertThat(scenario.history.mailboxes.values())
                .hasSize(200)
                .allMatch(mailbox -> mailbox.state.findSubscription("pager") != null);
        runAmongCreations("rig/b", () -> scenario.operator.deleteSink(RIGS, "pager"));
        assertThat(scenario.history.mailboxes.values())
                .hasSize(400)
                .allMatch(mailbox -> mailbox.state.subscriptions.isEmpty());
    }

    @Test
    void lastWebhookAppliesAndAWiderGlobDeletes() {
        cluster.await(scenario.operator.createSink(RIGS, "pager", PAGER));
        cluster.await(scenario.operator.createSink(Selector.of("r*"), "pager", SPARE));
        assertThat(createAndListSubscriptions("rig/1"))
                .extracting(Subscription::webhook)
                .containsExactly(SPARE);
        cluster.await(scenario.operator.createSink(RIGS, "pager", PAGER));
        assertThat(createAndListSubscriptions("rig/2"))
                .extracting(Subscription::webhook)
                .containsExactly(PAGER);
        cluster.await(scenario.operator.deleteSink(Selector.of("*"), "pager"));
        assertThat(createAndListSubscriptions("rig/3")).isEmpty();
    }

    @Test
    void lateCopiesCannotUndoALaterCall() {
        List<ChangeGlobSubscription> copies = new ArrayList<>();
        cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            if (type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof ChangeGlobSubscription change) {
                copies.add(change);
            }
            return true;
        });
        cluster.await(cluster.await(scenario.operator.openExclusiveSubscription(RIGS, "workers"))
                .delete());
        List<ChangeGlobSubscription> earlier = List.copyOf(copies);
        earlier.stream()
                .filter(change -> !change.isRemoval())
                .forEach(change -> callDirectory(Role.OPERATOR, "rig/1", change));
        assertThat(createAndListSubscriptions("rig/1")).isEmpty();

        cluster.await(scenario.operator.openExclusiveSubscription(RIGS, "workers"));
        earlier.stream()
                .filter(ChangeGlobSubscription::isRemoval)
                .forEach(change -> callDirectory(Role.OPERATOR, "rig/2", change));
        assertThat(createAndListSubscriptions("rig/2")).hasSize(1);
    }

    @Test
    void slowCallOpensAMovedMailboxOnlyOnce() {
        MailboxHistory mailbox = scenario.createMailbox("rig/1", scenario.getMachine(0));
        AtomicBoolean isDelayed = new AtomicBoolean(true);
        cluster.getNetwork()
                .addFilter((_, _, type, frame, _) -> !(isDelayed.get()
                        && type == FrameType.REQUEST
                        && RequestFrame.CODEC.decode(frame).request() instanceof ChangeGlobSubscription));
        CompletableFuture<Void> creation = scenario.operator.createSink(RIGS, "pager", PAGER);
        cluster.waitUntil("the sink exists", () -> !mailbox.state.subscriptions.isEmpty());
        scenario.moveMailbox("rig/1", scenario.getMachine(1));
        cluster.await(scenario.operator.deleteSink(Selector.of("rig/1"), "pager"));
        scenario.scheduler.runFor(2000);
        isDelayed.set(false);
        cluster.await(creation);
        assertThat(mailbox.state.subscriptions).isEmpty();
    }

    @Test
    void slowCallOpensALaterMailboxOnlyOnce() {
        int delayedShardId = ShardIds.getDirectoryShard("rig/1") == 1 ? 2 : 1;
        AtomicBoolean isDelayed = new AtomicBoolean(true);
        cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            RequestFrame request = type == FrameType.REQUEST ? RequestFrame.CODEC.decode(frame) : null;
            return !(isDelayed.get()
                    && request != null
                    && request.shardId() == delayedShardId
                    && request.request() instanceof ChangeGlobSubscription);
        });
        CompletableFuture<Void> creation = scenario.operator.createSink(RIGS, "pager", PAGER);
        scenario.scheduler.runFor(500);
        MailboxHistory mailbox = scenario.createMailbox("rig/1", scenario.getMachine(0));
        cluster.waitUntil("the sink exists", () -> !mailbox.state.subscriptions.isEmpty());
        cluster.await(scenario.operator.deleteSink(Selector.of("rig/1"), "pager"));
        isDelayed.set(false);
        cluster.await(creation);
        assertThat(mailbox.state.subscriptions).isEmpty();
    }

    @Test
    void refusedOpeningLeavesLaterMailboxesAlone() {
        scenario.createMailbox("rig/1", scenario.getMachine(0));
        cluster.await(scenario.operator.openSubscription("rig/1", "workers"));
        scenario.assertFailure(
                scenario.operator.openExclusiveSubscription(RIGS, "workers"),
                ErrorCode.INVALID_ARGUMENT,
                "not exclusive");
        assertThat(createAndListSubscriptions("rig/2")).isEmpty();
    }

    @Test
    void deviceCanNeitherCreateNorDisplaceNorDeleteWhatAnOperatorOwns() {
        var device = cluster.addClient(Role.DEVICE).operations();
        scenario.assertFailure(device.createSink(RIGS, "pager", SPARE), ErrorCode.UNAUTHORIZED, "");
        var disguised = new Operation.OpenSubscription("pager", false, "operator", "", false, SPARE, true);
        assertThat(callDirectory(
                        Role.DEVICE, "rig/1", new ChangeGlobSubscription("*", disguised, false, Long.MAX_VALUE, null)))
                .isInstanceOf(Failure.class);
        cluster.await(device.openExclusiveSubscription(RIGS, "pager"));
        cluster.await(scenario.operator.createSink(RIGS, "pager", PAGER));
        cluster.await(scenario.operator.openExclusiveSubscription(RIGS, "workers"));
        var removal = new Operation.OpenSubscription("workers", false, "operator", "", false, null, true);
        callDirectory(Role.DEVICE, "rig/1", new ChangeGlobSubscription("*", removal, true, Long.MAX_VALUE, null));

        assertThat(createAndListSubscriptions("rig/1"))
                .extracting(Subscription::webhook)
                .containsExactly(PAGER, null);
    }

    @Test
    void missingNameIsCoveredFromItsFirstMessage() {
        var reader = cluster.await(
                scenario.operator.openExclusiveSubscription(Selector.of(List.of("rig/1", "rig/2")), "workers"));
        sendToHandledMailbox();
        assertThat(cluster.await(reader.poll(10_000))).hasSize(1);
        assertThat(cluster.await(scenario.operator.listGlobSubscriptions()))
                .extracting(GlobSubscriptionInfo::glob)
                .containsExactly("rig/2");

        cluster.await(reader.delete());
        assertThat(cluster.await(scenario.operator.listGlobSubscriptions())).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "N219", withExceptions = AssertionError.class)
    void nameIsCoveredAfterItsMailboxIsCreatedAgain() {
        scenario.createMailbox("rig/1", scenario.getMachine(0));
        var reader = cluster.await(scenario.operator.openExclusiveSubscription(Selector.of("rig/1"), "workers"));
        cluster.await(scenario.operator.deleteMailbox(Selector.of("rig/1"), false));
        sendToHandledMailbox();
        assertThat(cluster.await(reader.poll(10_000))).hasSize(1);
    }

    @Test
    void missingNamesLeaveTheSpaceOfGlobs() {
        IntStream.range(0, 300).forEach(index -> changeAsToken("*", "commands/" + index, false, "rig/1"));
        assertThat(changeAsToken("*", "commands/*", false, "rig/1")).isNotInstanceOf(Failure.class);
    }

    @Test
    void refusedDeletionLeavesTheGlob() {
        var reader =
                cluster.await(cluster.addClient(Role.DEVICE).operations().openExclusiveSubscription(RIGS, "workers"));
        scenario.assertFailure(reader.delete(), ErrorCode.UNAUTHORIZED, "");
        assertThat(createAndListSubscriptions("rig/1")).hasSize(1);
    }

    @Test
    void tokenRemovesOnlyTheGlobsWithinItsPatterns() {
        cluster.await(cluster.addClient(Role.DEVICE).operations().openExclusiveSubscription(RIGS, "workers"));
        changeAsToken("commands/*", "*", true, "rig/1");
        assertThat(createAndListSubscriptions("rig/1")).hasSize(1);
        changeAsToken("r*", "*", true, "rig/2");
        assertThat(createAndListSubscriptions("rig/2")).isEmpty();
    }

    @Test
    void oneTokenCannotFillTheTable() {
        for (int index = 0; index < 300; index++) {
            assertThat(changeAsToken("commands/*", "run-" + index + "/*", false, "rig/1"))
                    .isNotInstanceOf(Failure.class);
        }
        assertThat(cluster.await(scenario.operator.listGlobSubscriptions())).isEmpty();
        assertThat(IntStream.range(0, 300)
                        .mapToObj(index -> changeAsToken("commands/*", "commands/" + index + "*", false, "rig/1")))
                .filteredOn(Failure.class::isInstance)
                .hasSize(300 - 256);
    }

    @Test
    void deletionOfAMistypedSinkFails() {
        scenario.createMailbox("rig/1", scenario.getMachine(0));
        cluster.await(scenario.operator.createSink(RIGS, "pager", PAGER));
        scenario.assertFailure(scenario.operator.deleteSink(RIGS, "pagr"), ErrorCode.NO_MATCH, "'pagr'");
        scenario.assertFailure(
                scenario.operator.deleteSink(Selector.of("rigs/*"), "pager"), ErrorCode.NO_MATCH, "'pager'");
        cluster.await(scenario.operator
                .withOptions(CallOptions.DEFAULT.withAllowEmpty(true))
                .deleteSink(RIGS, "pagr"));
        cluster.await(scenario.operator.deleteSink(Selector.of("rig/1"), "pager"));
        cluster.await(scenario.operator.deleteSink(RIGS, "pager"));
    }

    @Test
    void directoryChargesItsGlobsAndTemplates() {
        var directory = cluster.findLeader(ShardIds.CATALOG + 1);
        cluster.await(scenario.operator.createSink(
                RIGS, "pager", Webhook.of("https://pager.example/" + "a".repeat(5000), Map.of())));
        assertThat(directory.getStateBytes()).isBetween(5000L, 6000L);
        cluster.await(scenario.operator.setMailboxTemplate(new MailboxTemplate(
                new MailboxSpec("rig/*", Target.ANY, List.of(HandlerRuntime.defineGroup("a", "a".repeat(5000))), null),
                false)));
        assertThat(directory.getStateBytes()).isGreaterThan(10_000);
        cluster.await(scenario.operator.removeMailboxTemplate("rig/*"));
        cluster.await(scenario.operator.deleteSink(RIGS, "pager"));
        assertThat(directory.getStateBytes()).isZero();
    }

    private void sendToHandledMailbox() {
        scenario.createMailbox("rig/1", scenario.getMachine(0), "a");
        scenario.openStream("rig/1");
        scenario.waitUntilHandled("rig/1");
    }

    private Response changeAsToken(String scope, String glob, boolean isRemoval, String mailbox) {
        var token = new DeviceToken(1, "gateway", List.of(), List.of(scope), 0);
        var opening = new Operation.OpenSubscription("workers", false, "gateway", "", false, null, true);
        CompletableFuture<Response> response = new CompletableFuture<>();
        delegate.router()
                .callShard(
                        ShardIds.getDirectoryShard(mailbox),
                        new ChangeGlobSubscription(glob, opening, isRemoval, Long.MAX_VALUE, token),
                        response::complete);
        return cluster.await(response);
    }

    private void runAmongCreations(String prefix, Supplier<CompletableFuture<Void>> change) {
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            calls.add(scenario.startCreation(prefix + index, scenario.getMachine(index % 4)));
            if (index == 20) {
                calls.add(change.get());
            }
            scenario.scheduler.runFor(1);
        }
        calls.forEach(cluster::await);
    }

    private List<Subscription> createAndListSubscriptions(String name) {
        MailboxHistory mailbox = scenario.createMailbox(name, scenario.getMachine(0));
        return mailbox.state.subscriptions;
    }

    private Response callDirectory(Role role, String mailbox, ChangeGlobSubscription change) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        cluster.addClient(role).router().callShard(ShardIds.getDirectoryShard(mailbox), change, response::complete);
        return cluster.await(response);
    }
}
