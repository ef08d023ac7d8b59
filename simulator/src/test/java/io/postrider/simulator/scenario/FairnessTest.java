package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.context.FairnessSettings;
import io.postrider.core.context.ShardSettings;
import io.postrider.core.handler.Effect;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import io.postrider.protocol.rpc.DataRequest;
import io.postrider.protocol.rpc.Operation;
import io.postrider.protocol.rpc.Request;
import io.postrider.protocol.rpc.RequestFrame;
import io.postrider.protocol.runtime.FrameType;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Invocation;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.environment.SimulatedNetwork;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import io.postrider.simulator.history.SenderHistory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FairnessTest {
    private static final int BUSY_COUNT = 100;
    private static final int BURST_MESSAGE_COUNT = 40;
    private static final int WATCHDOG_COUNT = 1500;

    /** The busy mailboxes take 1 ms per message, so their burst lasts 4 s. */
    private static final class Fixture {
        final Scenario scenario;
        final SendStream quiet;
        final List<SendStream> busyStreams;

        Fixture(int busyCount, int maxLagMessages, int minWindowCount) {
            FairnessSettings defaults = FairnessSettings.DEFAULT;
            scenario = new Scenario(
                    1,
                    ClusterSpec.ofMachines(3)
                            .withShardSettings(ShardSettings.DEFAULT.withFairness(new FairnessSettings(
                                    defaults.minRunNs(), defaults.minBacklogNs(), maxLagMessages, minWindowCount))));
            scenario.createMailbox("quiet", scenario.getMachine(0), "group");
            List<GroupSpec> groups = List.of(HandlerRuntime.defineGroup("group", "busy code"));
            Target target = Target.ofMachine(scenario.getMachine(0).getName());
            scenario.cluster.await(scenario.operator.createMailboxes(IntStream.range(0, busyCount)
                    .mapToObj(index -> new MailboxSpec("busy/" + index, target, groups, null))
                    .toList()));
            scenario.waitUntilHandled("busy/*");
            quiet = scenario.openStream("quiet");
            SenderHistory sender = scenario.openSender(null);
            busyStreams = IntStream.range(0, busyCount)
                    .mapToObj(index -> sender.getStream("busy/" + index))
                    .toList();
            sendToBusyMailboxes(1);
            busyStreams.forEach(scenario::waitUntilAnswered);
            scenario.waitUntilHandled("*");
        }

        void sendToBusyMailboxes(int messageCount) {
            for (int index = 0; index < messageCount; index++) {
                busyStreams.forEach(stream -> stream.sendMessage(20));
            }
        }

        /** Returns when the lane has measured the busy code. */
        void startBurst() {
            scenario.cluster.getHandlers().setBehavior(run -> run.setDurationMs(isBusy(run) ? 1 : 0));
            sendToBusyMailboxes(BURST_MESSAGE_COUNT);
            scenario.scheduler.runFor(800);
        }

        long countRuns(String mailboxPrefix, Handler handler) {
            return scenario.cluster.getHandlers().getRuns().stream()
                    .map(Run::getInvocation)
                    .filter(call -> call.handler() == handler && call.mailbox().startsWith(mailboxPrefix))
                    .count();
        }

        /** Returns the number of busy runs between the send of a quiet message and its run. */
        long countRunsBeforeQuietMessage() {
            long quietCount = countRuns("quiet", Handler.MESSAGE);
            long busyCount = countRuns("busy/", Handler.MESSAGE);
            quiet.sendMessage(20);
            scenario.cluster.waitUntil("the message has run", () -> countRuns("quiet", Handler.MESSAGE) > quietCount);
            return countRuns("busy/", Handler.MESSAGE) - busyCount;
        }
    }

    private static boolean isBusy(Run run) {
        return run.getInvocation().mailbox().startsWith("busy/");
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "failover", "move"})
    void aQuietMailboxPassesBacklogs(String event) {
        Fixture fixture = new Fixture(BUSY_COUNT, Integer.MAX_VALUE, 1);
        fixture.startBurst();
        for (int index = 0; index < 3; index++) {
            assertThat(fixture.countRunsBeforeQuietMessage()).isBetween(1L, 8L * BURST_MESSAGE_COUNT);
        }
        if (event.equals("failover")) {
            fixture.scenario.getMachine(0).kill();
            fixture.scenario.getMachine(0).start();
        } else if (event.equals("move")) {
            fixture.scenario.moveMailbox("busy/*", fixture.scenario.getMachine(1));
        }
        fixture.scenario.finishAndCheck();
    }

    @Test
    void aBacklogSlowsOnlyItsOwnSenders() {
        Fixture fixture = new Fixture(BUSY_COUNT, 0, 1);
        fixture.startBurst();
        SendStream busy = fixture.busyStreams.getLast();
        fixture.sendToBusyMailboxes(1);
        fixture.scenario.waitUntilAnswered(busy);

        fixture.sendToBusyMailboxes(1);
        fixture.scenario.scheduler.runFor(100);
        fixture.scenario.sendMessages(fixture.quiet, 1);
        fixture.scenario.scheduler.runFor(200);

        assertThat(busy.getUnansweredCount()).isOne();
        fixture.scenario.finishAndCheck();
    }

    @Test
    void aSilentDestinationGetsAWindowOfOpeningsAndDelaysNoOther() {
        Fixture fixture = new Fixture(BUSY_COUNT, Integer.MAX_VALUE, 1);
        Scenario scenario = fixture.scenario;
        MailboxHistory silent = scenario.createMailbox("silent", scenario.getMachine(1), "group");
        MailboxHistory other = scenario.createMailbox("other", scenario.getMachine(2), "group");
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (isBusy(run) && run.getInvocation().message() != null) {
                scenario.history.emitMessage(run, "silent", 20);
                scenario.history.emitMessage(run, "other", 20);
            }
        });
        long silentId = silent.state.id;
        Set<String> openingSenders = new HashSet<>();
        AtomicBoolean isSilent = new AtomicBoolean(true);
        scenario.cluster.getNetwork().addFilter((_, _, type, frame, _) -> {
            boolean hasOpening = false;
            if (type == FrameType.REQUEST
                    && RequestFrame.CODEC.decode(frame).request() instanceof DataRequest.Execute execute) {
                for (var group : execute.groups()) {
                    if (group.operation() instanceof Operation.OpenChannel open
                            && group.items().stream().anyMatch(item -> item.mailboxId() == silentId)) {
                        hasOpening = true;
                        openingSenders.add(open.sender().name());
                    }
                }
            }
            return !(hasOpening && isSilent.get());
        });

        fixture.sendToBusyMailboxes(1);
        scenario.cluster.waitUntil("the other mailbox has all messages", () -> other.events.size() == BUSY_COUNT);

        assertThat(openingSenders).hasSizeBetween(1, 4);
        isSilent.set(false);
        scenario.finishAndCheck();
        assertThat(silent.events).hasSize(BUSY_COUNT);
    }

    @Test
    void aSlowLogLimitsTheQueriesForOverdueTimers() {
        Fixture fixture = new Fixture(WATCHDOG_COUNT, Integer.MAX_VALUE, 1);
        Scenario scenario = fixture.scenario;
        scenario.cluster.getHandlers().setBehavior(run -> {
            if (isBusy(run) && run.getInvocation().handler() == Handler.MESSAGE) {
                run.emitEffect(new Effect.SetTimer("watchdog", 2000, false));
            }
        });
        fixture.sendToBusyMailboxes(1);
        scenario.scheduler.runFor(500);
        // The messages that reset the watchdogs are delayed, so no attempt can propose a tick.
        Object device = fixture.busyStreams.getFirst().sender.client.endpoint();
        AtomicInteger queryCount = new AtomicInteger();
        SimulatedNetwork.FrameFilter filter = (from, _, type, frame, _) -> {
            Request request =
                    type == FrameType.REQUEST ? RequestFrame.CODEC.decode(frame).request() : null;
            if (request instanceof DataRequest.PollQueries poll) {
                poll.answers()
                        .forEach(
                                answer -> queryCount.addAndGet(answer.promises().size()));
            }
            return from != device || !(request instanceof DataRequest.Append);
        };
        scenario.cluster.getNetwork().addFilter(filter);
        fixture.sendToBusyMailboxes(1);
        scenario.cluster.getMachines().forEach(machine -> machine.getHost().setAddedDiskLatencyMs(100));
        scenario.startTraffic(fixture.quiet, 10_000);
        scenario.scheduler.runFor(4000);

        assertThat(queryCount.get()).isLessThan(WATCHDOG_COUNT);
        scenario.stopTraffic();
        scenario.cluster.getNetwork().removeFilter(filter);
        scenario.cluster.waitUntil(
                "all timers have run", () -> fixture.countRuns("busy/", Handler.TIMER) == WATCHDOG_COUNT);
        scenario.finishAndCheck();
    }

    @Test
    void aTimerOfOtherCodePassesAMassExpiration() {
        Fixture fixture = new Fixture(WATCHDOG_COUNT, Integer.MAX_VALUE, 1);
        fixture.scenario.cluster.getHandlers().setBehavior(run -> {
            Invocation call = run.getInvocation();
            if (call.handler() == Handler.MESSAGE) {
                run.emitEffect(new Effect.SetTimer("watchdog", isBusy(run) ? 2000 : 2015, false));
            }
        });
        fixture.sendToBusyMailboxes(1);
        fixture.quiet.sendMessage(20);
        fixture.scenario.cluster.waitUntil("the timer has run", () -> fixture.countRuns("quiet", Handler.TIMER) > 0);

        assertThat(fixture.countRuns("busy/", Handler.TIMER)).isBetween(1L, WATCHDOG_COUNT / 2L);
        fixture.scenario.cluster.waitUntil(
                "all timers have run", () -> fixture.countRuns("busy/", Handler.TIMER) == WATCHDOG_COUNT);
        fixture.scenario.finishAndCheck();
    }
}
