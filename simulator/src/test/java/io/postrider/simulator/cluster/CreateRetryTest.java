package io.postrider.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.ClusterRequest;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.DirectoryRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.harness.SimulatedCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** However often a client repeats a creation, it takes effect once and is never reported as refused. */
class CreateRetryTest {
    private final ClusterFixture fixture = ClusterFixture.startMachines(1, 3);
    private final SimulatedCluster cluster = fixture.cluster;
    private final Set<Class<?>> droppedRequests = new HashSet<>();

    CreateRetryTest() {
        cluster.getNetwork()
                .addFilter((_, _, type, frame, _) -> type != FrameType.REQUEST
                        || !droppedRequests.contains(
                                RequestFrame.CODEC.decode(frame).request().getClass()));
    }

    @Test
    void retryAfterTheDirectorysTimeoutDoesNotRecreateADeletedMailbox() {
        CompletableFuture<Void> creation = startCreationAndDeleteAfterTimeout();

        droppedRequests.clear();
        fixture.await(creation);

        assertThat(hasMailbox()).isFalse();
    }

    @Test
    void fullDiskDoesNotRefuseTheRetryForADeletedMailbox() {
        CompletableFuture<Void> creation = startCreationAndDeleteAfterTimeout();
        fillDisks();

        droppedRequests.clear();
        fixture.runFor(20_000);
        cluster.removeFaults();
        fixture.await(creation);

        assertThat(hasMailbox()).isFalse();
    }

    @Test
    void fullDiskDoesNotRefuseTheRetryForAReservedName() {
        droppedRequests.add(DataRequest.Install.class);
        assertCreationSurvivesFullDisks(30_000);
    }

    @Test
    void fullDiskDoesNotRefuseACopyOfARequestInProgress() {
        droppedRequests.add(ClusterRequest.GetControllers.class);
        assertCreationSurvivesFullDisks(10_000);
    }

    @Test
    void directorysTimeoutDoesNotMakeTheReservationOfAnotherCallItsOwn() {
        droppedRequests.add(DataRequest.Install.class);
        CompletableFuture<Void> first = fixture.getOperator().createMailbox("rig", Target.ANY);
        fixture.runFor(500);
        CompletableFuture<Void> second = fixture.getOperator()
                .createMailbox(
                        new MailboxSpec("rig", Target.ANY, List.of(HandlerRuntime.defineGroup("check", "1")), null));
        fixture.runFor(21_000);
        droppedRequests.clear();

        fixture.await(first);
        assertThatThrownBy(() -> fixture.await(second)).hasMessageContaining("has no group 'check'");
    }

    private void assertCreationSurvivesFullDisks(long durationMs) {
        CompletableFuture<Void> creation = fixture.getOperator().createMailbox("rig", Target.ANY);
        fixture.runFor(500);
        fillDisks();
        fixture.runFor(durationMs);
        droppedRequests.clear();
        cluster.removeFaults();

        fixture.await(creation);
        assertThat(hasMailbox()).isTrue();
    }

    /** Leaves the client's retry undelivered. */
    private CompletableFuture<Void> startCreationAndDeleteAfterTimeout() {
        droppedRequests.add(DataRequest.Install.class);
        CompletableFuture<Void> creation = fixture.getOperator().createMailbox("rig", Target.ANY);
        fixture.runFor(500);
        droppedRequests.add(DirectoryRequest.Create.class);
        fixture.runFor(21_000);
        droppedRequests.remove(DataRequest.Install.class);
        fixture.await(fixture.getOperator().deleteMailbox(Selector.of("rig"), true));
        assertThat(creation).isNotDone();
        return creation;
    }

    private void fillDisks() {
        cluster.getMachines().forEach(machine -> machine.getDisks().forEach(disk -> disk.limitFreeBytes(128 << 10)));
        fixture.runFor(1000);
    }

    private boolean hasMailbox() {
        return fixture.await(fixture.getOperator().describeMailbox("rig")).isPresent();
    }
}
