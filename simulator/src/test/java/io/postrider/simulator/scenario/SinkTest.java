package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.WebhookClient;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.model.Webhook;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.harness.SimulatedMachine;
import io.postrider.simulator.harness.SimulatedWebhooks.Outcome;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@code SinkChecker} requires each message, its order and its key in all of these. */
class SinkTest {
    private static final String NAME = "alerts";
    private static final String SINK = "pager";
    private static final Webhook PAGER =
            Webhook.of("https://pager.example/secret-path", Map.of("Authorization", "secret-token"));
    private static final Webhook SPARE = Webhook.of("https://spare.example", Map.of());

    private final Scenario scenario = new Scenario(1, Scenario.createSpec(4));
    private final SimulatedCluster cluster = scenario.cluster;
    private final MailboxHistory mailbox = scenario.createMailbox(NAME, scenario.getMachine(0));
    private final SendStream stream = scenario.openStream(NAME);
    private final List<WebhookClient.Post> posts = new ArrayList<>();

    SinkTest() {
        cluster.getWebhooks().addAcceptanceListener(posts::add);
    }

    @AfterEach
    void finishAndCheck() {
        cluster.getWebhooks().setBehavior(_ -> Outcome.ACCEPTED);
        scenario.finishAndCheck();
    }

    @Test
    void postsRetainedAndNewMessagesOnceAndReleasesThem() {
        cluster.await(createSink(NAME, PAGER));
        scenario.sendMessages(stream, 99);
        waitUntilAcknowledged();
        assertThat(listSequences())
                .isEqualTo(LongStream.rangeClosed(1, 100).boxed().toList());
        cluster.await(scenario.operator.deleteMailbox(Selector.of(NAME), false));
    }

    @Test
    void continuesThroughMovesAFailoverAndARestartOfAllMachines() {
        cluster.await(createSink(NAME, PAGER));
        scenario.startTraffic(stream, 5000);
        for (int index = 1; index <= 6; index++) {
            scenario.scheduler.runFor(200);
            scenario.moveMailbox(NAME, scenario.getMachine(index % 4));
        }
        scenario.getLeaderMachine(mailbox.shardId).cutPower();
        scenario.scheduler.runFor(2000);
        cluster.getMachines().forEach(SimulatedMachine::cutPower);
        cluster.getMachines().forEach(SimulatedMachine::start);
        scenario.scheduler.runFor(3000);
        scenario.finishAndCheck();
        assertThat(listSequences().stream().distinct()).hasSizeGreaterThan(1000);
        assertThat(describeSink().backlog()).isZero();
    }

    @Test
    void failingSinkBacksOffAndShowsInStatusWithoutItsSecrets() {
        List<WebhookClient.Post> attempts = new ArrayList<>();
        cluster.getWebhooks().setBehavior(post -> {
            attempts.add(post);
            return Outcome.REFUSED;
        });
        cluster.await(createSink(NAME, PAGER));
        scenario.scheduler.runFor(60_000);
        assertThat(attempts).hasSizeBetween(8, 14);
        assertThat(cluster.await(scenario.operator.getStatus()).reasons())
                .singleElement()
                .asString()
                .contains("sink 'pager' cannot post to https://pager.example (refused)")
                .doesNotContain("secret");
        assertThat(describeSink().sinkOrigin()).isEqualTo("https://pager.example");
        scenario.assertFailure(
                scenario.operator.deleteMailbox(Selector.of(NAME), false), ErrorCode.UNREAD_MESSAGES, SINK);

        cluster.getWebhooks().setBehavior(post -> post.webhook().equals(SPARE) ? Outcome.ACCEPTED : Outcome.REFUSED);
        cluster.await(createSink(NAME, SPARE));
        scenario.scheduler.runFor(100);
        assertThat(listSequences()).containsExactly(1L);
        assertThat(cluster.await(scenario.operator.getStatus()).reasons()).isEmpty();
    }

    @Test
    void silentServerDelaysNoOtherAndGetsFewConnections() {
        List<WebhookClient.Post> lost = new ArrayList<>();
        cluster.getWebhooks()
                .setBehavior(post ->
                        post.webhook().equals(SPARE) && lost.add(post) ? Outcome.REQUEST_LOST : Outcome.ACCEPTED);
        IntStream.range(0, 40).forEach(index -> {
            scenario.createMailbox("rig/" + index, scenario.getMachine(0));
            scenario.openStream("rig/" + index);
        });
        cluster.await(createSink("rig/*", SPARE));
        cluster.await(createSink(NAME, PAGER));
        scenario.scheduler.runFor(100);
        assertThat(listSequences()).containsExactly(1L);
        assertThat(lost).hasSize(16);

        cluster.await(scenario.operator.deleteMailbox(Selector.of("rig/1*"), true));
        cluster.await(scenario.operator.deleteSink(Selector.of("rig/*"), SINK));
        int lostCount = lost.size();
        scenario.scheduler.runFor(60_000);
        assertThat(lost).hasSize(lostCount);
    }

    @Test
    void unansweredLargePostsDelayNoSmallOneToTheSameServer() {
        cluster.getWebhooks()
                .setBehavior(
                        post -> post.mailbox().equals(NAME) || post.message().sequence() == 1
                                ? Outcome.ACCEPTED
                                : Outcome.REQUEST_LOST);
        for (int index = 0; index < 20; index++) {
            scenario.createMailbox("archive/" + index, scenario.getMachine(0));
            SendStream archive = scenario.openStream("archive/" + index);
            archive.sendMessage(100_000);
            scenario.waitUntilAnswered(archive);
        }
        cluster.await(createSink("archive/*", PAGER));
        scenario.scheduler.runFor(500);
        cluster.await(createSink(NAME, PAGER));
        scenario.scheduler.runFor(500);
        assertThat(posts).extracting(WebhookClient.Post::mailbox).contains(NAME);
    }

    @Test
    void isolatedLeaderPostsNothingAfterTheDeletion() {
        scenario.sendMessages(stream, 2000);
        cluster.await(createSink(NAME, PAGER));
        scenario.scheduler.runFor(100);
        cluster.getNetwork()
                .isolateHost(scenario.getLeaderMachine(mailbox.shardId).getHost());
        cluster.await(scenario.operator.deleteSink(Selector.of(NAME), SINK));
        int postCount = posts.size();
        scenario.scheduler.runFor(10_000);
        assertThat(posts).hasSize(postCount);
    }

    @Test
    void serverThatNeedsLongerThanTheTimeoutForAllOpenRequestsStillDrainsTheBacklog() {
        // It needs a second for each post in turn, also for an abandoned one.
        long[] busyUntilMs = {0};
        cluster.getWebhooks().setBehavior(_ -> {
            busyUntilMs[0] = Math.max(busyUntilMs[0], scenario.scheduler.getNowMs()) + 1000;
            return Outcome.ACCEPTED;
        });
        cluster.getWebhooks().setDelaySupplier(() -> busyUntilMs[0] - scenario.scheduler.getNowMs());
        List<MailboxHistory> rigs = IntStream.range(0, 100)
                .mapToObj(index -> scenario.createMailbox("rig/" + index, scenario.getMachine(0)))
                .toList();
        rigs.forEach(rig -> scenario.openStream(rig.name));
        cluster.await(createSink("rig/*", PAGER));
        scenario.scheduler.runFor(200_000);
        cluster.getWebhooks().setDelaySupplier(() -> 0);

        assertThat(rigs).allMatch(rig -> rig.state.findSubscription(SINK).cursor() > 0);
    }

    @Test
    void hangingLargeAndSmallPostsLeaveARequestForAHealthySink() {
        cluster.getWebhooks().setBehavior(post -> {
            boolean precedesLargeMessage =
                    post.mailbox().startsWith("rig/large") && post.message().sequence() == 1;
            return post.mailbox().equals(NAME) || precedesLargeMessage ? Outcome.ACCEPTED : Outcome.REQUEST_LOST;
        });
        for (int index = 0; index < 10; index++) {
            scenario.createMailbox("rig/small" + index, scenario.getMachine(0));
            scenario.openStream("rig/small" + index);
            scenario.createMailbox("rig/large" + index, scenario.getMachine(0));
            SendStream large = scenario.openStream("rig/large" + index);
            large.sendMessage(100_000);
            scenario.waitUntilAnswered(large);
        }
        cluster.await(createSink("rig/*", PAGER));
        scenario.scheduler.runFor(65_000);
        cluster.await(createSink(NAME, PAGER));
        scenario.scheduler.runFor(500);
        assertThat(posts).extracting(WebhookClient.Post::mailbox).contains(NAME);
    }

    @Test
    void slowServerRegainsAllRequestsAfterAnOutage() {
        cluster.getWebhooks().setBehavior(_ -> Outcome.REQUEST_LOST);
        for (int index = 0; index < 32; index++) {
            scenario.createMailbox("rig/" + index, scenario.getMachine(0));
            scenario.sendMessages(scenario.openStream("rig/" + index), 20);
        }
        cluster.await(createSink("rig/*", PAGER));
        scenario.scheduler.runFor(45_000);
        cluster.getWebhooks().setBehavior(_ -> Outcome.ACCEPTED);
        cluster.getWebhooks().setDelaySupplier(() -> 6000);
        scenario.scheduler.runFor(120_000);
        posts.clear();
        scenario.scheduler.runFor(6500);
        cluster.getWebhooks().setDelaySupplier(() -> 0);
        assertThat(posts).hasSizeGreaterThanOrEqualTo(16);
    }

    @Test
    void deletionWaitsForASinkThatMakesProgress() {
        scenario.sendMessages(stream, 499);
        cluster.await(createSink(NAME, PAGER));
        cluster.await(scenario.operator.deleteMailbox(Selector.of(NAME), false));
        assertThat(posts).hasSize(500);
    }

    @Test
    void drainsItsBacklogOnFullDisks() {
        cluster.getWebhooks().setBehavior(_ -> Outcome.REFUSED);
        cluster.await(createSink(NAME, PAGER));
        scenario.sendMessages(stream, 99);
        cluster.getMachines().forEach(machine -> machine.getDisks().forEach(disk -> disk.limitFreeBytes(0)));
        scenario.startTraffic(stream, 5000);
        cluster.waitUntil("a send is refused", () -> scenario.countRefusals(DataResponse.Reason.DISK_FULL) > 0);
        cluster.getWebhooks().setBehavior(_ -> Outcome.ACCEPTED);
        cluster.waitUntil("the backlog is posted", () -> listSequences().contains(100L));
    }

    @Test
    void refusesADeviceAndTheNameOfASubscription() {
        scenario.assertFailure(
                cluster.addClient(Role.DEVICE).operations().createSink(Selector.of(NAME), SINK, PAGER),
                ErrorCode.UNAUTHORIZED,
                "requires the operator role");
        cluster.await(scenario.operator.openSubscription(NAME, SINK));
        scenario.assertFailure(createSink(NAME, PAGER), ErrorCode.INVALID_ARGUMENT, "not a sink");
        scenario.assertFailure(
                scenario.operator.deleteSink(Selector.of(NAME), SINK), ErrorCode.INVALID_ARGUMENT, "not a sink");
        cluster.await(
                cluster.await(scenario.operator.openSubscription(NAME, SINK)).delete());

        cluster.await(createSink(NAME, PAGER));
        scenario.assertFailure(
                cluster.addClient(Role.DEVICE).operations().deleteSink(Selector.of(NAME), SINK),
                ErrorCode.UNAUTHORIZED,
                "belongs to 'operator'");
    }

    private CompletableFuture<Void> createSink(String selector, Webhook webhook) {
        return scenario.operator.createSink(Selector.of(selector), SINK, webhook);
    }

    private List<Long> listSequences() {
        return posts.stream().map(post -> post.message().sequence()).toList();
    }

    private void waitUntilAcknowledged() {
        cluster.waitUntil(
                "the sink has saved its cursor",
                () -> mailbox.state.subscriptions.getFirst().cursor() == mailbox.state.inbox.getNextOffset());
    }

    private MailboxDescription.Subscription describeSink() {
        return cluster.await(scenario.operator.describeMailbox(NAME))
                .orElseThrow()
                .description()
                .subscriptions()
                .getFirst();
    }
}
