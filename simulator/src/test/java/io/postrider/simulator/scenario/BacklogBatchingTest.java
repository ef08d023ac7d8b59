package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Uncertainty;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.protocol.runtime.Role;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedClient;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Timers must not add a cost per message that grows with a backlog, or stop the messages of a hub. */
class BacklogBatchingTest {
    private static final int TIMER_MS = 200;
    private static final int BACKLOG_MS = 2000;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3));
    private final List<Run> runs = new ArrayList<>();

    @Test
    void timerForEachMessageNeedsNoBatchOfItsOwn() {
        scenario.createMailbox("rig", scenario.getMachine(0), "check");
        scenario.cluster.getHandlers().setBehavior(run -> {
            runs.add(run);
            if (run.getInvocation().handler() == Handler.MESSAGE) {
                run.emitEffect(
                        new Effect.SetTimer("deadline-" + run.getInvocation().nowMs(), TIMER_MS, false));
            }
        });

        List<Run> backlogRuns = runBacklog();

        assertThat(backlogRuns.stream().filter(run -> run.getInvocation().handler() == Handler.TIMER))
                .hasSizeGreaterThan(BACKLOG_MS / 3);
        assertThat(backlogRuns.stream()
                        .map(Run::getInvocation)
                        .map(Invocation::nowMs)
                        .toList())
                .isSorted();
        assertThat(countBatches(backlogRuns)).isLessThan(40);
        scenario.finishAndCheck();
    }

    @Test
    void groupThatNeverSendsDoesNotPaceItsSibling() {
        createRelay();
        scenario.cluster.getHandlers().setBehavior(this::runRelay);

        assertThat(countBatches(runBacklog())).isLessThan(40);
        scenario.finishAndCheck();
    }

    @Test
    void firstSendInABacklogWaitsForTheSibling() {
        createRelay();
        List<Run> alarms = new ArrayList<>();
        scenario.cluster.getHandlers().setBehavior(run -> {
            boolean isLog = run.getInvocation().definition().name().equals("log");
            runRelay(run);
            if (isLog
                    && run.getInvocation().message() != null
                    && run.getInvocation().message().sequence() % 1200 == 0) {
                scenario.history.emitMessage(run, "watchdog", 0);
            } else if (run.getInvocation().handler() == Handler.TIMER) {
                alarms.add(run);
            }
        });

        runBacklog();

        assertThat(alarms).isEmpty();
        scenario.stopTraffic();
        scenario.scheduler.runFor(5 * TIMER_MS);
        assertThat(alarms)
                .singleElement()
                .extracting(run -> run.getInvocation().uncertainty())
                .isEqualTo(Uncertainty.NONE);
    }

    @Test
    void unacknowledgedMessagesCostIdleChannelsNoQueries() {
        scenario.createMailbox("watchdog", scenario.getMachine(0), "check");
        scenario.cluster.getHandlers().setBehavior(this::runRelay);
        scenario.cluster.getNetwork().setLatencyNanos(10_000_000);
        SimulatedClient client = scenario.cluster.addClient(Role.DEVICE);
        List<SenderHistory> senders = Stream.generate(() -> scenario.history.openSender(client, null))
                .limit(20)
                .toList();
        scenario.cluster.waitUntil(
                "the senders are open", () -> senders.stream().allMatch(SenderHistory::isOpen));
        List<SendStream> streams =
                senders.stream().map(sender -> sender.getStream("watchdog")).toList();
        streams.forEach(stream -> stream.sendMessage(20));
        scenario.startTraffic(streams.getFirst(), 2000);
        scenario.scheduler.runFor(2000);
        int[] queryCount = {0};
        scenario.cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            if (type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.QueryClient query) {
                queryCount[0] += query.channels().size();
            }
            return true;
        });

        scenario.scheduler.runFor(2000);

        assertThat(queryCount[0]).isZero();
    }

    @Test
    void periodOfARelayDoesNotDelayTheOtherSendersOfItsDestination() {
        createRelay();
        List<Long> startsMs = new ArrayList<>();
        scenario.cluster.getHandlers().setBehavior(run -> {
            runRelay(run);
            Invocation invocation = run.getInvocation();
            if (invocation.message() != null && invocation.mailbox().equals("watchdog")) {
                startsMs.add(run.getStartMs());
            } else if (invocation.message() != null && invocation.message().sequence() == 1) {
                run.emitEffect(new Effect.SetTimer("report", 8000, true));
            }
        });
        scenario.startTraffic(scenario.openStream("watchdog"), 10_000);
        SendStream stream = scenario.openStream("rig");
        scenario.scheduler.runFor(7900);
        stream.sendMessage(20);
        startsMs.clear();

        scenario.scheduler.runFor(1000);

        assertThat(startsMs).hasSizeGreaterThan(90);
        assertThat(IntStream.range(1, startsMs.size())
                        .mapToLong(index -> startsMs.get(index) - startsMs.get(index - 1))
                        .max()
                        .orElseThrow())
                .isLessThan(100);
    }

    private void createRelay() {
        scenario.createMailbox("rig", scenario.getMachine(0), "log", "forward");
        scenario.createMailbox("watchdog", scenario.getMachine(1), "check");
    }

    private void runRelay(Run run) {
        Invocation invocation = run.getInvocation();
        if (invocation.handler() != Handler.MESSAGE) {
            return;
        }
        if (invocation.mailbox().equals("watchdog")) {
            run.emitEffect(new Effect.SetTimer("silence", TIMER_MS, false));
            return;
        }
        runs.add(run);
        if (invocation.definition().name().equals("forward")) {
            scenario.history.emitMessage(run, "watchdog", 0);
        }
    }

    /** Pauses all machines while a device sends every 2 ms, and returns the runs of that time. */
    private List<Run> runBacklog() {
        scenario.startTraffic(scenario.openStream("rig"), 2000);
        scenario.scheduler.runFor(1000);
        long startMs = runs.getLast().getInvocation().nowMs();
        IntStream.range(0, 3).forEach(index -> scenario.getMachine(index).pause());
        scenario.scheduler.runFor(BACKLOG_MS);
        runs.clear();
        IntStream.range(0, 3).forEach(index -> scenario.getMachine(index).resume());
        scenario.scheduler.runFor(3000);
        List<Run> backlogRuns = runs.stream()
                .filter(run -> run.getInvocation().nowMs() < startMs + BACKLOG_MS)
                .toList();
        assertThat(backlogRuns).hasSizeGreaterThan(BACKLOG_MS / 3);
        return backlogRuns;
    }

    private static long countBatches(List<Run> batchRuns) {
        return batchRuns.stream().mapToLong(Run::getBatchId).distinct().count();
    }
}
