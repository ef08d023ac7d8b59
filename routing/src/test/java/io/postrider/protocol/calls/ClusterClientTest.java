package io.postrider.protocol.calls;

import static io.postrider.routing.ModelCluster.getDataShard;
import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.BulkException;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.RequestId;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.Failure;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.OperationResult;
import io.postrider.protocol.rpc.Response;
import io.postrider.protocol.topology.Topology;
import io.postrider.routing.ModelCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Placement, batching, timeouts and cancellation, in virtual time. */
class ClusterClientTest {
    private final ModelCluster cluster = new ModelCluster(1);
    private final ClusterClient client = new ClusterClient(cluster.router);

    @Test
    void spreadsBulkCreationEvenlyInBoundedRequests() {
        cluster.loop.awaitResult(client.createMailboxes(listSpecs(30_000, Target.ANY)));

        assertThat(countMailboxesByShard().values()).containsExactly(10_000L, 10_000L, 10_000L);
        assertThat(cluster.requests)
                .filteredOn(DirectoryRequest.Create.class::isInstance)
                .hasSizeLessThan(100)
                .allMatch(request ->
                        ((DirectoryRequest.Create) request).mailboxes().size() <= 1000);
    }

    @Test
    void findsTheNewLeaderAfterADisconnect() {
        cluster.loop.awaitResult(client.getTopology());
        cluster.nodes.getFirst().crashed = true;
        cluster.setLeader(getDataShard(0), 1);
        List<Response> responses = new ArrayList<>();

        for (int count = 1; count <= 2; count++) {
            int expectedCount = count;
            cluster.router.callShard(getDataShard(0), new DataRequest.Reconcile(false, List.of()), responses::add);
            cluster.loop.runUntil(() -> responses.size() == expectedCount);
        }

        assertThat(responses).containsExactly(Response.DONE, Response.DONE);
    }

    @Test
    @ExpectedToFail(value = "N114", withExceptions = AssertionError.class)
    void slowTransferCountsAsProgress() {
        cluster.loop.awaitResult(client.getTopology());
        cluster.nodes.forEach(node -> node.frozen = node.hasSlowTransfer = true);

        CompletableFuture<?> creation = client.createMailboxes(listSpecs(1, Target.ANY));
        cluster.loop.runFor(90, TimeUnit.SECONDS);

        assertThat(creation).isNotDone();
    }

    @Test
    void spreadsSingleCreationsEvenly() {
        listSpecs(30, Target.ANY).forEach(spec -> cluster.loop.awaitResult(client.createMailbox(spec)));

        assertThat(countMailboxesByShard().values()).containsExactly(10L, 10L, 10L);
    }

    @Test
    void avoidsShardWhoseLeadershipWillLeaveTheTarget() {
        cluster.setLeader(getDataShard(1), 2);

        cluster.loop.awaitResult(client.createMailboxes(listSpecs(10, Target.ofSite("site-2"))));

        assertThat(countMailboxesByShard()).containsOnlyKeys(getDataShard(2));
    }

    @Test
    void refusesTargetWhoseShardFailedOver() {
        cluster.nodes.get(1).crashed = true;
        cluster.setLeader(getDataShard(1), 2);

        PostriderException exception = awaitFailure(client.createMailbox("box", Target.ofSite("site-1")));

        assertThat(exception.getCode()).isEqualTo(ErrorCode.NO_LIVE_NODE);
        assertThat(exception).hasMessageContaining("site-1");
        assertThat(cluster.shards.directory).isEmpty();
    }

    @Test
    void waitsForLeadershipToReturnToLiveTarget() {
        cluster.setLeader(getDataShard(1), 2);
        CompletableFuture<Void> created = client.createMailbox("box", Target.ofSite("site-1"));
        cluster.loop.runFor(10, TimeUnit.SECONDS);
        assertThat(created).isNotDone();

        cluster.setLeader(getDataShard(1), 1);
        cluster.loop.awaitResult(created);

        assertThat(countMailboxesByShard()).containsOnlyKeys(getDataShard(1));
    }

    @Test
    void timeoutSeparatesSucceededFailedAndUnknownItems() {
        cluster.shards.createMailbox("up", getDataShard(0));
        cluster.shards.createMailbox("down", getDataShard(1));
        cluster.nodes.get(1).frozen = true;

        BulkException exception = (BulkException)
                awaitFailure(client.resumeGroup(Selector.of(List.of("up", "down", "missing")), "group", false));

        assertThat(exception.getSucceeded()).containsExactly("up");
        assertThat(exception.getFailed()).containsOnlyKeys("missing");
        assertThat(exception.getUnknown()).containsOnlyKeys("down");
        assertThat(exception.getUnknown().get("down").getCode()).isEqualTo(ErrorCode.TIMEOUT);
        assertThat(exception.getOutcome()).isEqualTo(PostriderException.Outcome.UNKNOWN);
    }

    @Test
    void cancellationStopsRetries() {
        cluster.shards.createMailbox("down", getDataShard(1));
        cluster.nodes.get(1).frozen = true;
        CompletableFuture<Void> resumed = client.resumeGroup(Selector.of("down"), "group", false);
        cluster.loop.runFor(1, TimeUnit.SECONDS);

        resumed.cancel(false);
        cluster.requests.clear();
        cluster.loop.runUntil(cluster.loop::isIdle);

        assertThat(cluster.requests).isEmpty();
    }

    @Test
    void reachesRecreatedMailboxDespiteCachedLocation() {
        cluster.loop.awaitResult(client.createMailbox("box"));
        cluster.shards.deleteMailbox("box");
        long mailboxId =
                cluster.shards.createMailbox("box", getDataShard(1)).location.mailboxId();

        cluster.loop.awaitResult(client.resumeGroup(Selector.of("box"), "group", false));

        DataRequest.Execute request = (DataRequest.Execute) cluster.requests.getLast();
        assertThat(request.groups().getFirst().items().getFirst().mailboxId()).isEqualTo(mailboxId);
    }

    @Test
    void repeatsAnAbortedMoveButOnlyLocatesAfterAnArrival() {
        var mailbox = cluster.shards.createMailbox("box", getDataShard(0));
        List<Topology.NodeEntry> nodes =
                cluster.loop.awaitResult(client.getTopology()).getNodes();
        OperationResult atTarget =
                new OperationResult.Located(mailbox.location, nodes.get(1).info());
        OperationResult failedOver =
                new OperationResult.Located(mailbox.location, nodes.get(2).info());
        mailbox.moveResults.addAll(
                List.of(new Failure(ErrorCode.MOVE_ABORTED, "stalled"), failedOver, atTarget, atTarget));

        for (int callCount = 0; callCount < 2; callCount++) {
            assertThat(cluster.loop.awaitResult(client.moveMailbox(Selector.of("box"), Target.ofSite("site-1"))))
                    .isEqualTo(Map.of("box", atTarget));
        }

        assertThat(cluster.requests)
                .filteredOn(DataRequest.Execute.class::isInstance)
                .map(request -> ((DataRequest.Execute) request).groups().getFirst())
                .filteredOn(group -> !(group.operation() instanceof Operation.GetTicket))
                .map(group -> group.items().getFirst().requestId().sequence())
                .containsExactly(1L, 2L, RequestId.NONE.sequence(), 3L);
    }

    private static List<MailboxSpec> listSpecs(int count, Target target) {
        return IntStream.range(0, count)
                .mapToObj(index -> new MailboxSpec("box" + index, target, List.of(), null))
                .toList();
    }

    private Map<Integer, Long> countMailboxesByShard() {
        return cluster.shards.directory.values().stream()
                .collect(Collectors.groupingBy(mailbox -> mailbox.location.shardId(), Collectors.counting()));
    }

    private PostriderException awaitFailure(CompletableFuture<?> future) {
        cluster.loop.runUntil(future::isDone);
        return (PostriderException) future.exceptionNow();
    }
}
