package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.core.heap.HeapBudget;
import io.postrider.protocol.client.PostriderException;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.ErrorCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.rpc.DataResponse;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.runtime.Role;
import io.postrider.protocol.value.Values;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each kind of state that a user can make grow stops within the heap account, and continues when there is space. */
class GrowthAdmissionTest {
    private static final int HEAP_BYTES = 1 << 20;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3).withHeapBytes(HEAP_BYTES));
    private final SimulatedCluster cluster = scenario.cluster;

    GrowthAdmissionTest() {
        cluster.getHandlers().disableFormChanges();
    }

    @Test
    void stageStopsBeforeAShortageAndTheAwaitedInputReleasesIt() {
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        SendStream device = startBufferedDevice("rig");
        SendStream camera = scenario.openSender(null).getStream("rig");
        sendSlowly(camera, 300, 4000);

        assertThat(getMaxUsedPercent()).isBetween(40L, 59L);
        assertThat(camera.getUnansweredCount()).isPositive();
        assertThat(listReasons()).anyMatch(reason -> reason.contains("wait for an input that is behind"));
        scenario.createMailbox("other", scenario.getMachine(0), "check");

        device.sendBufferedMessage(0);
        scenario.waitUntilAnswered(device);
        device.promiseTime(0, Operation.PromiseTime.Kind.FINAL);
        long startMs = scenario.scheduler.getNowMs();
        scenario.waitUntilAnswered(camera);
        assertThat(scenario.scheduler.getNowMs() - startMs).isLessThan(10_000);
        scenario.waitUntilHandled("rig");
        assertThat(rig.getGroup("check").countRuns(Handler.MESSAGE)).isEqualTo(302);
    }

    @Test
    void stageThatStaysRefusedIsReleased() {
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        startBufferedDevice("rig").sender.client.kill();
        SendStream camera = scenario.openSender(null).getStream("rig");
        sendSlowly(camera, 250, 4000);
        scenario.scheduler.runFor(20_000);
        assertThat(camera.getUnansweredCount()).isPositive();

        scenario.scheduler.runFor(15_000);
        assertThat(camera.getUnansweredCount()).isZero();

        // The device counts as lost from now on.
        sendSlowly(camera, 250, 4000);
        scenario.scheduler.runFor(1000);
        assertThat(camera.getUnansweredCount()).isZero();
    }

    @Test
    void ticksBehindASuspendedGroupStopAtTheBacklogLimit() {
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().handler() == Handler.ATTACH) {
                run.emitEffect(new Effect.SetTimer("sample", 10, true));
            } else if (run.getInvocation().message() != null) {
                run.throwError("no reading");
            }
        });
        scenario.openStream("rig").sender.client.kill();
        cluster.waitUntil("the group is suspended", () -> rig.state.findSuspendedGroup() != null);
        cluster.await(
                scenario.operator.attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("sampler", "version 1")));
        // Beside this much state, backlogs get a 32nd of the heap.
        cluster.getNodes().forEach(node -> node.setLiveHeapBytes(HEAP_BYTES / 100 * 62));

        scenario.scheduler.runFor(90_000);

        assertThat(rig.state.inbox.getEventCount() * HeapBudget.EVENT_BYTES)
                .isBetween(HEAP_BYTES / 64L, HEAP_BYTES / 32L);
        long expirationCount = rig.getGroup("sampler").countRuns(Handler.TIMER);
        cluster.await(scenario.operator.detachGroup(Selector.of("rig"), "check", true));
        cluster.waitUntil(
                "the timer continues", () -> rig.getGroup("sampler").countRuns(Handler.TIMER) > expirationCount);
    }

    @Test
    void oneLargeStagedMessageForEachMailboxCausesNoShortageAndTheAwaitedInputPasses() {
        List<MailboxHistory> rigs = createMailboxes(40);
        SenderHistory device = scenario.openSender("device");
        List<SendStream> uploads =
                rigs.stream().map(rig -> device.getStream(rig.state.name)).toList();
        uploads.forEach(upload -> upload.sendBufferedMessage(0));
        uploads.forEach(scenario::waitUntilAnswered);
        SenderHistory camera = scenario.openSender(null);
        List<SendStream> streams =
                rigs.stream().map(rig -> camera.getStream(rig.state.name)).toList();
        cluster.waitUntil("the channels are open", () -> streams.stream().allMatch(stream -> stream.confirmedAtMs > 0));
        scenario.scheduler.runFor(2000);

        sendOneByOne(streams, 30_000);

        assertThat(getMaxUsedPercent()).isBetween(40L, 59L);
        // Not even a small message of another input would pass now.
        cluster.getNodes().forEach(node -> node.setLiveHeapBytes(HEAP_BYTES / 100 * 20));
        uploads.getLast().sendBufferedMessage(5000);
        scenario.scheduler.runFor(5000);
        assertThat(uploads.getLast().getUnansweredCount()).isZero();
    }

    @Test
    void fullStageDoesNotThrottleTheSortingOfANeighbor() {
        scenario.createMailbox("awaiting", scenario.getMachine(0), "check");
        scenario.createMailbox("live", scenario.getMachine(0), "check");
        startBufferedDevice("awaiting");
        scenario.openStream("live");
        SendStream live = scenario.openStream("live");
        sendSlowly(scenario.openStream("awaiting"), 10, 4000);
        cluster.getNodes().forEach(node -> node.setLiveHeapBytes(HEAP_BYTES / 100 * 54));
        scenario.scheduler.runFor(2000);

        sendSlowly(live, 100, 1000);
        scenario.scheduler.runFor(1000);

        assertThat(live.getUnansweredCount()).isZero();
        assertThat(scenario.countRefusals(DataResponse.Reason.BACKLOG_FULL)).isZero();
    }

    @Test
    void largeMailboxRaisesItsFirstAlarmAndDeletesItselfInAShortage() {
        MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
        MailboxHistory pager = scenario.createMailbox("pager", scenario.getMachine(1), "check");
        SendStream stream = scenario.openStream("rig");
        setMessageHandler(run -> run.writeField(HEAP_BYTES / 20));
        scenario.sendMessages(stream, 1);
        scenario.waitUntilHandled("rig");
        long freePercent = 68 - getMaxUsedPercent();
        cluster.getNodes().forEach(node -> node.setLiveHeapBytes(HEAP_BYTES / 100 * freePercent));

        setMessageHandler(run -> {
            if (run.getInvocation().mailbox().equals("rig")) {
                scenario.history.emitMessage(run, "pager", 20);
            }
        });
        scenario.sendMessages(stream, 1);
        cluster.waitUntil("the alarm is handled", () -> pager.getGroup("check").countRuns(Handler.MESSAGE) == 1);

        cluster.getNodes().forEach(node -> node.setLiveHeapBytes(HEAP_BYTES / 100 * 75));
        setMessageHandler(run -> run.emitEffect(new Effect.DeleteMailbox("rig", true)));
        scenario.sendMessages(stream, 1);
        cluster.waitUntil("the mailbox is deleted", rig::isDeletionStarted);
    }

    @Test
    void textBeyondLatin1CountsTwice() {
        cluster.getHandlers().setBehavior(run -> run.emitEffect(new Effect.Log("\u03a9".repeat(16_000))));

        createMailboxes(10);
        scenario.scheduler.runFor(1000);

        assertThat(getMaxUsedPercent()).isGreaterThanOrEqualTo(100L * 10 * 32_000 / HEAP_BYTES);
    }

    @Test
    void localSendsToAFullStageWaitInTheirOutbox() {
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        scenario.createMailbox("relay", scenario.getMachine(0), "check");
        startBufferedDevice("rig");
        setMessageHandler(run -> {
            if (run.getInvocation().mailbox().equals("relay")) {
                scenario.history.emitMessage(run, "rig", 4000);
            }
        });

        sendSlowly(scenario.openStream("relay"), 300, 20);

        assertThat(getMaxUsedPercent()).isBetween(40L, 65L);
    }

    @Test
    void routesPauseTheirGroups() {
        List<MailboxHistory> rigs = createMailboxes(45);
        List<SendStream> streams = openStreams(rigs);
        cluster.await(scenario.operator.waitUntilHandled(Selector.of("rig/*")));
        setMessageHandler(run -> {
            if (run.getInvocation().message().sender().startsWith("rig/")) {
                return;
            }
            rigs.forEach(rig -> scenario.history.emitMessage(run, rig.state.name, 0));
        });

        for (SendStream stream : streams) {
            scenario.sendMessages(stream, 1);
            scenario.scheduler.runFor(200);
        }

        assertThat(getMaxUsedPercent()).isBetween(60L, 78L);
        assertThat(listReasons()).anyMatch(reason -> reason.contains("group 'check' is paused: it needs"));
    }

    @Test
    void oneLargeSendOfEachGroupStaysWithinTheHeap() {
        List<SendStream> streams = openStreams(createMailboxes(40));
        cluster.await(scenario.operator.waitUntilHandled(Selector.of("rig/*")));
        setMessageHandler(run -> scenario.history.emitMessage(run, "missing", 30_000));

        sendOneByOne(streams, 20);

        assertThat(getMaxUsedPercent()).isBetween(60L, 80L);
    }

    @Test
    void longLogLinesAreTruncatedAndPauseNoGroup() {
        cluster.getHandlers().setBehavior(run -> run.emitEffect(new Effect.Log("x".repeat(16_000))));

        List<MailboxHistory> rigs = createMailboxes(50);

        assertThat(readLastLogLine(rigs.getFirst())).hasSize(16_000);
        assertThat(readLastLogLine(rigs.getLast())).endsWith("x [truncated for lack of heap]");
    }

    @Test
    void longErrorsAreTruncatedAndSuspendTheirGroups() {
        List<MailboxHistory> rigs = createMailboxes(200);
        List<SendStream> streams = openStreams(rigs);
        cluster.await(scenario.operator.waitUntilHandled(Selector.of("rig/*")));
        setMessageHandler(run -> run.throwError("x".repeat(4000)));

        sendOneByOne(streams, 20);

        assertThat(rigs).allMatch(rig -> rig.state.findSuspendedGroup() != null);
        assertThat(getMaxUsedPercent()).isBetween(50L, 70L);
        assertThat(rigs.getLast().state.groups[0].error.message()).endsWith("x [truncated for lack of heap]");
    }

    @Test
    void oneLargeDeadLetterForEachMailboxStaysWithinTheHeap() {
        GroupSpec group =
                HandlerRuntime.defineGroup("check", "version 1", Handler.ALL_MASK, GroupSpec.ErrorPolicy.DEAD_LETTER);
        List<MailboxHistory> rigs = IntStream.range(0, 40)
                .mapToObj(index -> scenario.createMailbox("rig/" + index, scenario.getMachine(index % 3)))
                .toList();
        cluster.await(scenario.operator.attachGroup(Selector.of("rig/*"), group));
        List<SendStream> streams = openStreams(rigs);
        cluster.await(scenario.operator.waitUntilHandled(Selector.of("rig/*")));
        setMessageHandler(run -> run.throwError("invalid frame"));

        sendOneByOne(streams, 30_000);

        assertThat(getMaxUsedPercent()).isBetween(55L, 78L);
        assertThat(listReasons()).anyMatch(reason -> reason.contains("its run has failed: "));
    }

    @Test
    void refusedCallsOfNewClientsAddNoStateAndADeletePasses() {
        createMailboxes(200);
        List<Long> refusedPercents = new ArrayList<>();

        for (int index = 0; index < 40; index++) {
            byte[] params = Values.encode(Map.of("limit", index));
            CompletableFuture<?> call = cluster.addClient(Role.OPERATOR)
                    .operations()
                    .setParams(Selector.of("rig/*"), "check", _ -> params, false);
            cluster.waitUntil("the call ends", call::isDone);
            scenario.scheduler.runFor(1000);
            if (call.isCompletedExceptionally()) {
                assertThat(((PostriderException) call.exceptionNow()).getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
                refusedPercents.add(getMaxUsedPercent());
            }
        }

        assertThat(refusedPercents).hasSizeGreaterThan(10).allMatch(percent -> percent < 76);
        cluster.await(cluster.addClient(Role.OPERATOR).operations().deleteMailbox(Selector.of("rig/*"), false));
    }

    /** Returns the stream of a device with supplied times, which the mailbox awaits from now on. */
    private SendStream startBufferedDevice(String mailbox) {
        SendStream stream = scenario.openSender("device").getStream(mailbox);
        stream.sendBufferedMessage(0);
        scenario.waitUntilAnswered(stream);
        scenario.scheduler.runFor(300);
        return stream;
    }

    private void sendSlowly(SendStream stream, int count, int paddingBytes) {
        for (int index = 0; index < count; index++) {
            stream.sendMessage(paddingBytes);
            scenario.scheduler.runFor(10);
        }
    }

    private void sendOneByOne(List<SendStream> streams, int paddingBytes) {
        for (SendStream stream : streams) {
            stream.sendMessage(paddingBytes);
            scenario.scheduler.runFor(100);
        }
    }

    private List<MailboxHistory> createMailboxes(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> scenario.createMailbox("rig/" + index, scenario.getMachine(index % 3), "check"))
                .toList();
    }

    private List<SendStream> openStreams(List<MailboxHistory> rigs) {
        SenderHistory sender = scenario.openSender(null);
        List<SendStream> streams =
                rigs.stream().map(rig -> sender.getStream(rig.state.name)).toList();
        streams.forEach(stream -> scenario.sendMessages(stream, 1));
        return streams;
    }

    private void setMessageHandler(Consumer<Run> handler) {
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null) {
                handler.accept(run);
            }
        });
    }

    private static String readLastLogLine(MailboxHistory mailbox) {
        return List.copyOf(mailbox.state.diagnostics.getLogLines()).getLast().text();
    }

    private List<String> listReasons() {
        return cluster.await(scenario.operator.getStatus()).reasons();
    }

    private long getMaxUsedPercent() {
        return cluster.getNodes().stream()
                .mapToLong(node -> 100 * node.getPages().getHeapBudget().getUsedBytes() / HEAP_BYTES)
                .max()
                .orElseThrow();
    }
}
