package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.client.CallOptions;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.cluster.ShardIds;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.DirectoryResponse;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.runtime.Role;
import io.postrider.routing.access.Router;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.MailboxHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TombstoneEvictionTest {
    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final SimulatedCluster cluster = scenario.cluster;

    @ParameterizedTest
    @ValueSource(strings = {"source", "job/1x", "job/*x"})
    void transitiveWaitPassesThroughAnEvictedTombstone(String selector) {
        scenario.createMailbox("source", scenario.getMachine(0), "check");
        scenario.createMailbox("job/1x", scenario.getMachine(0), "check");
        MailboxHistory verdicts = scenario.createMailbox("verdicts/1x", scenario.getMachine(1), "check");
        cluster.getHandlers().setBehavior(run -> {
            switch (run.getInvocation().handler() == Handler.MESSAGE
                    ? run.getInvocation().mailbox()
                    : "") {
                case "source" -> scenario.history.emitMessage(run, "job/1x", 20);
                case "job/1x" -> {
                    IntStream.range(0, 60).forEach(_ -> scenario.history.emitMessage(run, verdicts.name, 20));
                    run.emitEffect(new Effect.DeleteMailbox("job/1x", false));
                }
                default -> run.setDurationMs(900);
            }
        });
        scenario.openStream("source");
        scenario.scheduler.runFor(5000);
        evictTombstone("job/1x");

        cluster.await(scenario.operator
                .withOptions(CallOptions.DEFAULT.withAllowEmpty(true))
                .waitUntilHandled(Selector.of(selector), new WaitOptions(true, false)));

        assertThat(verdicts.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(60);
    }

    @Test
    @ExpectedToFail(value = "K61", withExceptions = AssertionError.class)
    void transitiveWaitIgnoresAnUnrelatedMailboxWithTheSamePrefix() {
        scenario.createMailbox("verdicts/100y", scenario.getMachine(1), "check");
        evictTombstone("job/1x");
        cluster.getHandlers().setBehavior(run -> run.setDurationMs(900));
        scenario.sendMessages(scenario.openStream("verdicts/100y"), 60);

        CompletableFuture<?> wait = scenario.operator
                .withOptions(CallOptions.DEFAULT.withAllowEmpty(true))
                .waitUntilHandled(Selector.of("job/*x"), new WaitOptions(true, false));

        assertThat(scenario.scheduler.runUntil(wait::isDone, 20_000)).isTrue();
    }

    /** Acts as a data shard that has deleted 9,000 other jobs. */
    private void evictTombstone(String name) {
        List<DirectoryRequest.Tombstone> tombstones = IntStream.range(0, 9000)
                .mapToObj(index -> new DirectoryRequest.Tombstone("job/" + index, List.of("verdicts/" + index)))
                .toList();
        Router router = cluster.addClient(Role.NODE).router();
        CompletableFuture<Response> listing = new CompletableFuture<>();
        int shardId = ShardIds.getDirectoryShard(name);
        router.getLoop()
                .execute(() -> router.callShard(
                        shardId,
                        new DirectoryRequest.UpdateLocations(List.of(), List.of(), tombstones),
                        _ -> router.callShard(
                                shardId, new DirectoryRequest.ListTombstones(List.of(name)), listing::complete)));
        assertThat(((DirectoryResponse.Tombstones) cluster.await(listing)).tombstones())
                .isEmpty();
    }
}
