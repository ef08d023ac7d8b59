package io.postrider.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.client.Selector;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Handler;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.model.MailboxDescription;
import io.postrider.protocol.value.Values;
import io.postrider.server.node.config.NodeSettings;
import io.postrider.simulator.engine.HandlerRuntime;
import io.postrider.simulator.engine.Run;
import io.postrider.simulator.engine.SimulatedEngine;
import io.postrider.simulator.environment.Scheduler;
import io.postrider.simulator.harness.ClusterSpec;
import io.postrider.simulator.harness.SimulatedCluster;
import io.postrider.simulator.history.MailboxHistory;
import io.postrider.simulator.history.SendStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cost and the reach of dead letters, and the repair of groups with new code. */
class FaultyGroupTest {
    private static final int TIMEOUT_MS = 1000;
    private static final int LOOP_DURATION_MS = 1_000_000;

    private final Scenario scenario = new Scenario(1, ClusterSpec.ofMachines(3).withHeapBytes(8 << 20));
    private final SimulatedCluster cluster = scenario.cluster;
    private final MailboxHistory rig = scenario.createMailbox("rig", scenario.getMachine(0), "check");
    private final SendStream stream = scenario.openStream("rig");

    @Test
    void deadLettersDoNotWaitForTheLog() {
        cluster.await(scenario.operator.attachGroup(
                Selector.of("rig"),
                HandlerRuntime.defineGroup(
                        "strict", "version 1", Handler.ALL_MASK, GroupSpec.ErrorPolicy.DEAD_LETTER)));
        List<Long> unappliedCounts = new ArrayList<>();
        setMessageHandler("strict", run -> {
            long sequence = run.getInvocation().message().sequence();
            if (sequence % 100 == 0) {
                run.throwError("invalid reading");
                unappliedCounts.add(
                        sequence / 100 - 1 - rig.state.getDeadLetters().size());
            }
        });
        cluster.getNetwork().setLatencyNanos(10 * Scheduler.NANOS_PER_MS);
        scenario.sendMessages(stream, 5000);
        cluster.waitUntil(
                "all failing messages are skipped",
                () -> rig.state.getDeadLetters().size() == 50);
        assertThat(unappliedCounts).anyMatch(count -> count >= 10);
        scenario.finishAndCheck();
        assertThat(rig.getGroup("strict").countRuns(Handler.MESSAGE)).isEqualTo(4950);
    }

    /** Message 2 leaves a briefcase that cannot be stored, and message 3 repairs it. */
    @ParameterizedTest
    @CsvSource({"SUSPEND, false", "SUSPEND, true", "DEAD_LETTER, false", "DEAD_LETTER, true"})
    void commitOfATransientValueSuspendsAndSkipsNothing(GroupSpec.ErrorPolicy policy, boolean commitsBeforeRepair) {
        cluster.await(scenario.operator.attachGroup(
                Selector.of("rig"), HandlerRuntime.defineGroup("strict", "version 1", Handler.ALL_MASK, policy)));
        scenario.waitUntilHandled("rig");
        long firstSequence = stream.acceptedCount + 1L;
        setMessageHandler("strict", run -> {
            if (run.getInvocation().message().sequence() == firstSequence + 1) {
                run.writeUnencodableField();
            } else {
                run.removeUnencodableField();
            }
        });
        scenario.sendMessages(stream, 2);
        if (commitsBeforeRepair) {
            scenario.scheduler.runFor(30_000);
        }
        scenario.sendMessages(stream, 1);
        scenario.scheduler.runFor(30_000);

        assertThat(rig.state.getDeadLetters()).isEmpty();
        assertThat(rig.state.findGroup("strict").error != null).isEqualTo(commitsBeforeRepair);
        assertThat(rig.getGroup("strict").countRuns(Handler.MESSAGE)).isEqualTo(commitsBeforeRepair ? 1 : 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void messageIsSkippedOnlyAfterThreeFailures(int failureCount) {
        cluster.await(scenario.operator.attachGroup(
                Selector.of("rig"),
                HandlerRuntime.defineGroup(
                        "strict", "version 1", Handler.ALL_MASK, GroupSpec.ErrorPolicy.DEAD_LETTER)));
        Map<Long, Integer> attemptCounts = new HashMap<>();
        setMessageHandler("strict", run -> {
            long sequence = run.getInvocation().message().sequence();
            if (sequence % 10 == 0 && attemptCounts.merge(sequence, 1, Integer::sum) <= failureCount) {
                run.throwError("invalid reading");
            }
        });

        scenario.sendMessages(stream, 100);

        scenario.finishAndCheck();
        int skippedCount = failureCount == 3 ? 10 : 0;
        assertThat(rig.state.getDeadLetters()).hasSize(skippedCount);
        assertThat(rig.getGroup("strict").countRuns(Handler.MESSAGE)).isEqualTo(100 - skippedCount);
    }

    @Test
    void deadLettersPauseOnlyTheirOwnGroup() {
        MailboxHistory alerts = scenario.createMailbox("alerts", scenario.getMachine(1), "reader");
        cluster.await(
                scenario.operator.attachGroup(Selector.of("rig"), HandlerRuntime.defineGroup("mistyped", "version 1")));
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().mailbox().equals("rig")) {
                scenario.history.emitMessage(
                        run, run.getInvocation().definition().name().equals("check") ? "alerts" : "alertz", 10_000);
            }
        });
        for (int count = 0; count < 60; count++) {
            scenario.sendMessages(stream, 1);
            scenario.scheduler.runFor(100);
        }
        assertThat(rig.state.getDeadLetters()).hasSizeBetween(10, 30);
        assertThat(alerts.events).hasSize(60);
        assertThat(cluster.await(scenario.operator.getStatus()).reasons())
                .anyMatch(reason -> reason.contains("paused: the dead letters of group 'mistyped'"));
    }

    @Test
    void immediateReplacementHandlesTheBacklog() {
        String oldCodeHash = describeGroup().codeHash();
        setMessageHandler(
                "check",
                run -> run.setDurationMs(
                        run.getInvocation().definition().codeHash().equals(oldCodeHash) ? 200 : 0));
        scenario.sendMessages(stream, 1000);
        GroupSpec fixed = HandlerRuntime.defineGroup("check", "version 2");
        cluster.await(scenario.operator.replaceGroup(Selector.of("rig"), fixed));
        scenario.scheduler.runFor(1000);
        MailboxDescription.Group waiting = describeGroup();
        assertThat(waiting.codeHash()).isEqualTo(oldCodeHash);
        assertThat(waiting.pendingCodeHash()).isNotNull().isNotEqualTo(oldCodeHash);

        cluster.await(scenario.operator.replaceGroup(Selector.of("rig"), fixed, true));
        scenario.scheduler.runFor(100);
        assertThat(describeGroup())
                .extracting("codeHash", "pendingCodeHash", "backlog")
                .containsExactly(waiting.pendingCodeHash(), null, 0L);
        scenario.finishAndCheck();
    }

    @Test
    void immediateReplacementKeepsUncommittedRunsOfTheOldCode() {
        scenario.sendMessages(stream, 10);
        scenario.scheduler.runFor(100);
        List<Run> repeatedRuns = new ArrayList<>();
        setMessageHandler("check", repeatedRuns::add);
        cluster.await(scenario.operator.replaceGroup(
                Selector.of("rig"), HandlerRuntime.defineGroup("check", "version 2"), true));
        scenario.finishAndCheck();
        assertThat(repeatedRuns).isEmpty();
        assertThat(rig.getGroup("check").countRuns(Handler.REPLACE)).isOne();
    }

    @ParameterizedTest
    @EnumSource(GroupSpec.ErrorPolicy.class)
    void immediateReplacementRepairsLoopingGroupsWithoutWaitingForEachTimeout(GroupSpec.ErrorPolicy policy) {
        repairLoopingGroups(policy, true, 3000);
    }

    @Test
    @ExpectedToFail(value = "K20", withExceptions = AssertionError.class)
    void replacementRepairsLoopingGroupsWithoutWaitingForEachTimeout() {
        repairLoopingGroups(GroupSpec.ErrorPolicy.SUSPEND, false, 3000);
    }

    @Test
    @ExpectedToFail(value = "K20", withExceptions = AssertionError.class)
    void replacementRepairsSkippingGroupsWithoutWaitingForEachTimeout() {
        repairLoopingGroups(GroupSpec.ErrorPolicy.DEAD_LETTER, false, 3000);
    }

    @ParameterizedTest
    @EnumSource(GroupSpec.ErrorPolicy.class)
    void replacementRepairsEachLoopingGroupAfterOneTimeout(GroupSpec.ErrorPolicy policy) {
        repairLoopingGroups(policy, false, 100 * TIMEOUT_MS + 3000);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 200, 900})
    void slowHealthyGroupsOfLoopingCodeKeepTheirBacklog(int durationMs) {
        startLoopingGroups(40, GroupSpec.ErrorPolicy.SUSPEND, name -> !name.endsWith("0"));
        scenario.scheduler.runFor(3000);
        List<Run> runsWithNewParams = new ArrayList<>();
        setMessageHandler("loop", run -> {
            run.setDurationMs(run.getInvocation().mailbox().endsWith("0") ? durationMs : LOOP_DURATION_MS);
            if (Arrays.equals(run.getInvocation().definition().params(), Values.encode("new"))) {
                runsWithNewParams.add(run);
            }
        });
        for (String name : List.of("loop/0", "loop/10")) {
            scenario.sendMessages(scenario.openStream(name), 20);
        }

        cluster.await(scenario.operator.setParams(Selector.of("loop/*0"), "loop", _ -> Values.encode("new"), false));
        scenario.scheduler.runFor(400_000);

        assertThat(runsWithNewParams).isEmpty();
        assertThat(scenario.history.findMailbox("loop/10").getGroup("loop").countRuns(Handler.MESSAGE))
                .isEqualTo(25);
    }

    /** The batches of a long-run lane have tasks of several groups, and last longer than the timeout of each. */
    @Test
    void throwingGroupKeepsItsBacklogBesideLoopsOfItsCode() {
        startLoopingGroups(10, GroupSpec.ErrorPolicy.DEAD_LETTER, _ -> false);
        List<Run> runsWithNewParams = new ArrayList<>();
        setMessageHandler("loop", run -> {
            boolean isLooping = run.getInvocation().mailbox().compareTo("loop/8") >= 0;
            run.setDurationMs(isLooping ? LOOP_DURATION_MS : 40);
            if (!isLooping && run.getInvocation().message().sequence() % 3 == 0) {
                run.throwError("invalid reading");
                run.setDurationMs(0);
            }
            if (!isLooping && Arrays.equals(run.getInvocation().definition().params(), Values.encode("new"))) {
                runsWithNewParams.add(run);
            }
        });
        for (int index = 0; index < 10; index++) {
            SendStream loopStream = scenario.openStream("loop/" + index);
            scenario.sendMessages(loopStream, 60);
            scenario.waitUntilAnswered(loopStream);
        }

        Selector healthyNames = Selector.of(
                IntStream.range(0, 8).mapToObj(index -> "loop/" + index).toList());
        cluster.await(scenario.operator.setParams(healthyNames, "loop", _ -> Values.encode("new"), false));
        scenario.scheduler.runFor(400_000);

        assertThat(runsWithNewParams).isEmpty();
        assertThat(scenario.history.findMailbox("loop/0").getGroup("loop").countRuns(Handler.MESSAGE))
                .isGreaterThanOrEqualTo(40);
    }

    @Test
    void failedLoadSuspendsAndSkipsNothing() {
        cluster.await(scenario.operator.attachGroup(
                Selector.of("rig"),
                HandlerRuntime.defineGroup(
                        "strict", "version 1", Handler.ALL_MASK, GroupSpec.ErrorPolicy.DEAD_LETTER)));
        setMessageHandler("strict", run -> run.failLoad("the briefcase cannot be read"));
        scenario.sendMessages(stream, 3);
        scenario.scheduler.runFor(30_000);

        assertThat(rig.state.getDeadLetters()).isEmpty();
        assertThat(rig.state.findGroup("strict").error.message()).isEqualTo("the briefcase cannot be read");
    }

    private void repairLoopingGroups(GroupSpec.ErrorPolicy policy, boolean immediate, long maxDurationMs) {
        List<MailboxHistory> mailboxes = startLoopingGroups(100, policy, _ -> true);

        cluster.await(scenario.operator.replaceGroup(
                Selector.of("loop/*"), HandlerRuntime.defineGroup("loop", "version 2"), immediate));
        scenario.scheduler.runFor(maxDurationMs);

        assertThat(mailboxes)
                .allMatch(mailbox -> mailbox.state.groups[0].getReplacements().isEmpty());
        scenario.finishAndCheck();
        assertThat(mailboxes).allMatch(mailbox -> mailbox.getGroup("loop").countRuns(Handler.MESSAGE) == 4);
    }

    @Test
    @ExpectedToFail(value = "K20", withExceptions = AssertionError.class)
    void healthyGroupsOfLoopingCodeHandleTheirBacklogBeforeTheReplacement() {
        repairGroupsAmongHealthyOnes(5000);
    }

    @Test
    void healthyGroupsKeepTheirBacklogDuringTheTimeoutsOfTheOthers() {
        repairGroupsAmongHealthyOnes(90 * TIMEOUT_MS + 5000);
    }

    private void repairGroupsAmongHealthyOnes(long maxDurationMs) {
        List<MailboxHistory> mailboxes =
                startLoopingGroups(100, GroupSpec.ErrorPolicy.SUSPEND, name -> !name.endsWith("0"));
        String oldCodeHash = mailboxes.getFirst().state.groups[0].definition.codeHash();
        Set<String> repairedNames = new HashSet<>();
        setMessageHandler("loop", run -> {
            String name = run.getInvocation().mailbox();
            if (!run.getInvocation().definition().codeHash().equals(oldCodeHash)) {
                repairedNames.add(name);
            } else if (!name.endsWith("0")) {
                run.setDurationMs(LOOP_DURATION_MS);
            }
        });

        cluster.await(
                scenario.operator.replaceGroup(Selector.of("loop/*"), HandlerRuntime.defineGroup("loop", "version 2")));
        scenario.scheduler.runFor(maxDurationMs);

        assertThat(repairedNames).hasSize(90).noneMatch(name -> name.endsWith("0"));
        scenario.finishAndCheck();
    }

    @Test
    @ExpectedToFail(value = "K20", withExceptions = AssertionError.class)
    void onlyHealthyGroupBehindHundredsOfLoopsKeepsItsBacklog() {
        repairGroupsBeforeAHealthyOne(5000);
    }

    @Test
    void onlyHealthyGroupKeepsItsBacklogDuringHundredsOfTimeouts() {
        repairGroupsBeforeAHealthyOne(599 * TIMEOUT_MS + 5000);
    }

    private void repairGroupsBeforeAHealthyOne(long maxDurationMs) {
        List<MailboxHistory> mailboxes =
                startLoopingGroups(600, GroupSpec.ErrorPolicy.SUSPEND, name -> !name.equals("loop/599"));
        String oldCodeHash = mailboxes.getLast().state.groups[0].definition.codeHash();

        cluster.await(
                scenario.operator.replaceGroup(Selector.of("loop/*"), HandlerRuntime.defineGroup("loop", "version 2")));
        scenario.scheduler.runFor(maxDurationMs);

        assertThat(mailboxes)
                .allMatch(mailbox -> mailbox.state.groups[0].getReplacements().isEmpty());
        scenario.finishAndCheck();
        Run lastRun = mailboxes.getLast().getGroup("loop").getLastRun();
        assertThat(lastRun.getInvocation().handler()).isEqualTo(Handler.REPLACE);
        assertThat(lastRun.getParent().getInvocation().definition().codeHash()).isEqualTo(oldCodeHash);
    }

    @Test
    void statusReportsTheFirstTimeoutUntilTheRepair() {
        MailboxHistory loop =
                startLoopingGroups(1, GroupSpec.ErrorPolicy.SUSPEND, _ -> true).getFirst();
        cluster.waitUntil("an attempt has failed", () -> loop.state.groups[0].failureCount == 1);

        assertThat(cluster.await(scenario.operator.getStatus()).reasons())
                .containsExactly(
                        "mailbox 'loop/0' has the failing group 'loop': attempt 1 of 3 failed: the run exceeded timeoutMs 1000");

        cluster.await(scenario.operator.replaceGroup(
                Selector.of("loop/0"), HandlerRuntime.defineGroup("loop", "version 2"), true));
        scenario.waitUntilHandled("loop/0");
        assertThat(cluster.await(scenario.operator.getStatus()).reasons()).isEmpty();
    }

    @Test
    void isolatedGroupsDoNotWaitForTheQueueOfOtherCode() {
        List<SendStream> streams = IntStream.range(0, 8)
                .mapToObj(index -> scenario.createMailbox("slow/" + index, scenario.getMachine(0), "slow"))
                .map(mailbox -> scenario.openStream(mailbox.state.name))
                .toList();
        cluster.await(
                scenario.operator.replaceGroup(Selector.of("slow/*"), HandlerRuntime.defineGroup("slow", "version 9")));
        startLoopingGroups(600, GroupSpec.ErrorPolicy.SUSPEND, _ -> true);
        cluster.getHandlers()
                .setBehavior(run -> run.setDurationMs(
                        run.getInvocation().definition().name().equals("loop") ? LOOP_DURATION_MS : 50));

        streams.forEach(slowStream -> slowStream.sendMessage(0));
        scenario.scheduler.runFor(5000);

        assertThat(IntStream.range(0, 8).mapToObj(index -> scenario.history.findMailbox("slow/" + index)))
                .allMatch(mailbox -> mailbox.getGroup("slow").countRuns(Handler.MESSAGE) == 2);
    }

    @Test
    void healthyGroupDoesNotWaitForLoopingGroupsOfTheSameCode() {
        MailboxHistory healthy = startLoopingGroups(
                        600, GroupSpec.ErrorPolicy.SUSPEND, name -> !name.equals("loop/599"))
                .getLast();
        scenario.scheduler.runFor(10_000);
        assertThat(healthy.getGroup("loop").countRuns(Handler.MESSAGE)).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"8, false", "600, true"})
    void onlyManyLoopingGroupsRunInTheBackground(int groupCount, boolean expected) {
        startGroups(groupCount, GroupSpec.ErrorPolicy.SUSPEND, _ -> LOOP_DURATION_MS);
        scenario.scheduler.runFor(10_000);

        assertThat(cluster.getHandlers().getBackgroundBatchCount() > 0).isEqualTo(expected);
    }

    @Test
    void followersDoNotWarmCodeThatHasCommittedNoMessage() {
        startGroups(100, GroupSpec.ErrorPolicy.SUSPEND, _ -> LOOP_DURATION_MS);
        cluster.await(
                scenario.operator.replaceGroup(Selector.of("rig"), HandlerRuntime.defineGroup("check", "healthy")));
        scenario.startTraffic(stream, 1000);
        scenario.scheduler.runFor(10_000);

        for (int index = 1; index < 3; index++) {
            assertThat(scenario.getMachine(index).getNodes().getFirst().getEngines().stream()
                            .mapToInt(SimulatedEngine::getWarmCodeCount)
                            .sum())
                    .isEqualTo(1);
        }
    }

    /** Its runs outlast a probe, so it waits in quarantine behind the loops. */
    @Test
    @ExpectedToFail(value = "K37", withExceptions = AssertionError.class)
    void slowHealthyGroupDoesNotWaitForLoopingGroupsOfTheSameCode() {
        assertSlowHealthyGroupRunsWithin(10_000);
    }

    @Test
    void slowHealthyGroupWaitsForTwoTimeSlicesPerLoop() {
        assertSlowHealthyGroupRunsWithin(600 * 2 * 25);
    }

    /** The simulator has no shared cores. With a quarter of a core, the default timeout in CPU time lasts four times as long. */
    @Test
    @ExpectedToFail(value = "K36", withExceptions = AssertionError.class)
    void loopOnASaturatedCoreIsSuspendedWithinFiveSeconds() {
        GroupCode code = HandlerRuntime.defineGroup("loop", "version 1").code();
        cluster.await(scenario.operator.attachGroup(
                Selector.of("rig"), new GroupSpec("loop", code, null, null, 4 * TIMEOUT_MS)));
        setMessageHandler("loop", run -> run.setDurationMs(LOOP_DURATION_MS));
        long startMs = scenario.scheduler.getNowMs();
        scenario.sendMessages(stream, 1);
        cluster.waitUntil("the group is suspended", () -> rig.state.findGroup("loop").error != null);
        assertThat(scenario.scheduler.getNowMs() - startMs).isLessThan(5000);
    }

    /** Six groups are healthy, because the seed decides the position of each in the queue. */
    private void assertSlowHealthyGroupRunsWithin(long maxWaitMs) {
        List<MailboxHistory> mailboxes =
                startGroups(600, GroupSpec.ErrorPolicy.SUSPEND, name -> name.endsWith("99") ? 10 : LOOP_DURATION_MS);
        scenario.scheduler.runFor(maxWaitMs);
        assertThat(mailboxes)
                .filteredOn(mailbox -> mailbox.name.endsWith("99"))
                .extracting(healthy -> healthy.getGroup("loop").countRuns(Handler.MESSAGE))
                .allSatisfy(runCount -> assertThat(runCount).isEqualTo(4));
    }

    @Test
    void deadLettersApplyWithin200MsOfTheLastAcknowledgement() {
        checkDeadLetterDelays(new ClusterSpec(3, 1, 1, 3, Limits.DEFAULT, NodeSettings.DEFAULT, 1024, 8 << 20));
    }

    /** The other group's commit alone then takes several round trips. */
    @Test
    @ExpectedToFail(value = "K72", withExceptions = AssertionError.class)
    void deadLettersApplyWithin200MsWithATinySendWindow() {
        checkDeadLetterDelays(ClusterSpec.ofMachines(3).withHeapBytes(8 << 20));
    }

    private static void checkDeadLetterDelays(ClusterSpec spec) {
        // One round trip for each dead letter would take 1,000 ms of simulated time.
        for (int seed = 1; seed <= 100; seed++) {
            assertThat(measureDeadLetterDelayMs(new Scenario(seed, spec)))
                    .as("seed %d", seed)
                    .isLessThan(200);
        }
    }

    private static long measureDeadLetterDelayMs(Scenario seeded) {
        MailboxHistory mailbox = seeded.createMailbox("rig", seeded.getMachine(0), "check");
        SendStream input = seeded.openStream("rig");
        seeded.cluster.await(seeded.operator.attachGroup(
                Selector.of("rig"),
                HandlerRuntime.defineGroup(
                        "strict", "version 1", Handler.ALL_MASK, GroupSpec.ErrorPolicy.DEAD_LETTER)));
        seeded.cluster.getHandlers().setBehavior(run -> {
            var message = run.getInvocation().message();
            if (message != null
                    && message.sequence() % 100 == 0
                    && run.getInvocation().definition().name().equals("strict")) {
                run.throwError("invalid reading");
            }
        });
        seeded.cluster.getNetwork().setLatencyNanos(10 * Scheduler.NANOS_PER_MS);
        seeded.sendMessages(input, 5000);
        long startMs = seeded.scheduler.getNowMs();
        seeded.cluster.waitUntil(
                "all failing messages are skipped",
                () -> mailbox.state.getDeadLetters().size() == 50);
        return seeded.scheduler.getNowMs() - startMs;
    }

    /** Returns mailboxes with a backlog. Their code loops if the mailbox's name satisfies {@code isLooping}. */
    private List<MailboxHistory> startLoopingGroups(
            int count, GroupSpec.ErrorPolicy policy, Predicate<String> isLooping) {
        return startGroups(count, policy, name -> isLooping.test(name) ? LOOP_DURATION_MS : 0);
    }

    /** Groups start to run before this returns, so {@code getDurationMs} applies from their first message. */
    private List<MailboxHistory> startGroups(
            int count, GroupSpec.ErrorPolicy policy, ToLongFunction<String> getDurationMs) {
        List<MailboxHistory> mailboxes = IntStream.range(0, count)
                .mapToObj(index -> scenario.createMailbox("loop/" + index, scenario.getMachine(0)))
                .toList();
        cluster.await(scenario.operator.attachGroup(
                Selector.of("loop/*"), HandlerRuntime.defineGroup("loop", "version 1", Handler.ALL_MASK, policy)));
        List<SendStream> streams = IntStream.range(0, count)
                .mapToObj(index -> scenario.openStream("loop/" + index))
                .toList();
        String codeHash = mailboxes.getFirst().state.groups[0].definition.codeHash();
        setMessageHandler("loop", run -> {
            if (run.getInvocation().definition().codeHash().equals(codeHash)) {
                run.setDurationMs(getDurationMs.applyAsLong(run.getInvocation().mailbox()));
            }
        });
        for (int round = 0; round < 3; round++) {
            streams.forEach(loopStream -> loopStream.sendMessage(0));
        }
        streams.forEach(scenario::waitUntilAnswered);
        return mailboxes;
    }

    private MailboxDescription.Group describeGroup() {
        return cluster.await(scenario.operator.describeMailbox("rig"))
                .orElseThrow()
                .description()
                .groups()
                .getFirst();
    }

    private void setMessageHandler(String group, Consumer<Run> handler) {
        cluster.getHandlers().setBehavior(run -> {
            if (run.getInvocation().message() != null
                    && run.getInvocation().definition().name().equals(group)) {
                handler.accept(run);
            }
        });
    }
}
