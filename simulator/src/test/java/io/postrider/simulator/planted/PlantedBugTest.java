package io.postrider.simulator.planted;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.simulator.planted.PatchedClassLoader.Patch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants bugs in copies of the production sources, and shows that the checker of each promise alone finds one. */
class PlantedBugTest {
    /** Makes a leader propose again the commits of its earlier terms. Only the term check then keeps them out. */
    private static final List<Patch> COMMITS_OUTLIVE_THEIR_TERM = List.of(
            new Patch(
                    "core.shard.term.ShardCounters",
                    "class ShardCounters {",
                    "class ShardCounters { public final java.util.List<io.postrider.protocol.codec.Slice> earlierCommits = new java.util.ArrayList<>();"),
            new Patch(
                    "core.shard.term.EntryBuffer",
                    "leadership.log.propose(",
                    "if (proposals.get(index).entry().commands().getFirst() instanceof Command.Commit) leadership.counters.earlierCommits.add(writer.toSlice()); leadership.log.propose("),
            new Patch(
                    "core.shard.term.Leadership",
                    "this.counters = counters;",
                    "this.counters = counters; counters.earlierCommits.forEach(entry -> log.propose(entry, null));"));

    /** Makes the leader predict despite unapplied commands and full backlogs. Only the checks in apply then stop wrong runs. */
    private static final List<Patch> WRONG_PREDICTIONS = List.of(
            new Patch("core.shard.group.MessagePredictor", "suspendPredictions(item.mailboxId())", "{}"),
            new Patch("core.shard.group.MessagePredictor", "suspendPredictions(tick.mailboxId());", "{}"),
            new Patch(
                    "core.shard.group.MessagePredictor",
                    "getPredictedByteCount() + byteCount",
                    "getPredictedByteCount()"));

    @TempDir
    Path directory;

    @Test
    void acknowledgementBeforeFsyncViolatesP1() throws Exception {
        Patch patch = new Patch(
                "replication.store.ShardLog",
                "long getDurableIndex() {",
                "long getDurableIndex() { if (true) return getIndex().getLastIndex();");
        assertThat(findViolation("random seeds", "P1", List.of(patch)))
                .startsWith("P1")
                .contains("after fsync on the machines");
    }

    @Test
    void growthWithoutAdmissionExhaustsAHeap() throws Exception {
        Patch patch = new Patch("core.shard.term.HeapAdmission", "if (isUnrestricted(growthBytes)) {", "if (true) {");

        assertThat(findViolation("small-heap seeds", "HEAP", List.of(patch))).startsWith("HEAP");
    }

    @Test
    void lookupThatNeedsTheDirectoryViolatesR7() throws Exception {
        Patch patch = new Patch("routing.SiteLookup", "queue.add(search);", "{}");
        assertThat(findViolation("random seeds", "R7", List.of(patch))).startsWith("R7");
    }

    @Test
    void snapshotWithoutItsHistoryViolatesRetention() throws Exception {
        Patch patch = new Patch("core.shard.DataShard", "context.archive().flushEvents();", "");
        assertThat(Probe.findViolation("history", "HISTORY")).isEmpty();
        assertThat(findViolation("history", "HISTORY", List.of(patch)))
                .startsWith("HISTORY")
                .contains("without a cause");
    }

    @Test
    void collectionThatIgnoresDepartedMailboxesViolatesRetention() throws Exception {
        Patch patch = new Patch(
                "core.shard.history.state.ShardHistory",
                "if (history != null && byteCount > 0) {",
                "if (history != null && byteCount < 0) {");
        assertThat(findViolation("history", "HISTORY", List.of(patch)))
                .startsWith("HISTORY")
                .contains("without a cause");
    }

    @Test
    void replayWhoseTimersCountFromItsRunsDiffersFromItsTwin() throws Exception {
        Patch patch = new Patch(
                "core.shard.timer.TaskEffects",
                "boolean isEventBased =",
                "boolean isEventBased = isReplayed ? false :");
        assertThat(findViolation("random seeds", "HISTORY", List.of(patch)))
                .startsWith("HISTORY")
                .contains("but its twin ran");
    }

    @Test
    void replacementThatDeliversReplayedEffectsIsFound() throws Exception {
        Patch patch = new Patch(
                "core.shard.replay.state.Replay",
                "return isTrial() || (isReplayed &&",
                "return options.isShadow() || (isReplayed && predecessorId == 0 &&");
        assertThat(findViolation("random seeds", "HISTORY", List.of(patch)))
                .startsWith("HISTORY")
                .contains("delivered the effects");
    }

    @Test
    void votingBeforeRecoveryViolatesP1() throws Exception {
        Patch patch = new Patch(
                "replication.host.ShardReplica",
                "recovery = new Recovery(context);",
                "recovery = new Recovery(context); recovery.trustDisk();");
        assertThat(Probe.findViolation("old disk", "P1")).isEmpty();
        assertThat(findViolation("old disk", "P1", List.of(patch)))
                .startsWith("P1")
                .contains("without the committed entry");
    }

    @Test
    void missingDuplicateCheckViolatesP2() throws Exception {
        Patch patch = new Patch(
                "core.shard.inbox.apply.AppendApplier",
                "if (sequence > mailbox.getSelectedSequence()) {",
                "if (true) {");
        // A repeat of a channel's last message leaves its sequence unchanged, and would not reach the listener.
        Patch notification = new Patch(
                "core.shard.inbox.apply.AppendApplier",
                "mailbox.getSelectedSequence() != previousSequence",
                "reason == null || mailbox.getSelectedSequence() != previousSequence");
        assertThat(findViolation("random seeds", "P2", List.of(patch, notification)))
                .startsWith("P2")
                .contains("accepted again");
    }

    @Test
    void termCheckRejectsCommitsOfEarlierTerms() throws Exception {
        assertThat(findViolation("leader returns", "P3", COMMITS_OUTLIVE_THEIR_TERM))
                .isEmpty();
    }

    @Test
    void missingTermCheckViolatesP3() throws Exception {
        List<Patch> patches = new ArrayList<>(COMMITS_OUTLIVE_THEIR_TERM);
        patches.add(new Patch("core.shard.apply.CommandApplier", "entry.term() == logTerm", "true"));
        assertThat(findViolation("leader returns", "P3", patches))
                .startsWith("P3")
                .contains("no longer descends");
    }

    @Test
    void applyRejectsRunsOnWrongPredictions() throws Exception {
        assertThat(findViolation("commands precede messages", "all", WRONG_PREDICTIONS))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            predictedOffset == mailbox.inbox.getNextOffset() | predictedOffset >= 0 | P2 | which is not the record of
            checkPrediction(mailbox, false);                 | ;                    | P2 | which is not the record of
            startsAsPredicted && reason == null              | startsAsPredicted    | P2 | which is not the record of
            !mailbox.hasPendingStop()                        | true                 | P1 | expected nothing
            """)
    void missingPredictionCheckViolatesAPromise(String check, String replacement, String property, String message)
            throws Exception {
        List<Patch> patches = new ArrayList<>(WRONG_PREDICTIONS);
        patches.add(new Patch("core.shard.inbox.apply.AppendApplier", check, replacement));
        assertThat(findViolation("commands precede messages", property, patches))
                .startsWith(property)
                .contains(message);
    }

    @Test
    void messageThatOvertakesATimerIsAMissedAlarm() throws Exception {
        Patch patch = new Patch(
                "core.mailbox.Group",
                "return eventTimeMs > minTimerDueMs;",
                "return eventTimeMs > minTimerDueMs && mailbox.inbox.readEvent(executedOffset).name().isEmpty();");
        assertThat(findViolation("delayed heartbeats", "P3", List.of(patch))).contains("missed alarm");
    }

    @Test
    void promiseBeyondAnUnacknowledgedMessageIsAFalseAlarm() throws Exception {
        Patch patch = new Patch("routing.sending.SendChannel", "limitPromise(presentMs)", "presentMs");
        assertThat(Probe.findViolation("delayed heartbeats", "P3")).isEmpty();
        assertThat(findViolation("delayed heartbeats", "P3", List.of(patch))).contains("false alarm");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            routing.sending.ClientClock | return activeMs;                  | return activeMs / 2;    | reports a blocked time
            routing.sending.ChannelClock | blockedMs = 0;                    | blockedMs = 200;        | reports a blocked time
            core.shard.timer.apply.ClockAligner     | channel.measureNewBlockMs(blockedMs) | 0                    | false alarm
            """)
    void wrongBlockedTimeViolatesP3(String className, String text, String replacement, String message)
            throws Exception {
        assertThat(Probe.findViolation("blocked device", "P3")).isEmpty();
        assertThat(findViolation("blocked device", "P3", List.of(new Patch(className, text, replacement))))
                .contains(message);
    }

    @Test
    void limitBeyondADelayedSenderIsAWrongAlarm() throws Exception {
        Patch patch = new Patch(
                "core.shard.timer.StageDriver",
                "long limitMs = frontier.timeMs +",
                "long limitMs = 60_000 + frontier.timeMs +");
        assertThat(Probe.findViolation("delayed heartbeats beside a console", "P3"))
                .isEmpty();
        assertThat(findViolation("delayed heartbeats beside a console", "P3", List.of(patch)))
                .contains("alarm");
    }

    @Test
    void ignoredHandOverIsAFalseAlarm() throws Exception {
        Patch patch = new Patch(
                "core.shard.timer.InputTracker", "Math.min(frontier.timeMs, handOver.timeMs())", "frontier.timeMs");
        assertThat(Probe.findViolation("relocated device", "P3")).isEmpty();
        assertThat(findViolation("relocated device", "P3", List.of(patch))).contains("false alarm");
    }

    @Test
    void sharedPromiseWithoutItsLaggingStreamsIsAFalseAlarm() throws Exception {
        Patch patch = new Patch("routing.sending.SendContext", "laggingShardIds.add(sender.shardId);", "");
        assertThat(findViolation("idle client resumes", "P3", List.of(patch))).contains("false alarm");
    }

    @Test
    void relayThatPromisesBeyondItsInputsCausesAFalseAlarm() throws Exception {
        Patch patch = new Patch("core.shard.timer.OutboxPromises", "Math.min(pendingMs, frontier.timeMs)", "pendingMs");
        assertThat(Probe.findViolation("delayed heartbeats through a relay", "P3"))
                .isEmpty();
        assertThat(findViolation("delayed heartbeats through a relay", "P3", List.of(patch)))
                .contains("false alarm");
    }

    @Test
    void localDeliveryAheadOfEarlierSendsViolatesP2() throws Exception {
        Patch patch = new Patch(
                "core.shard.inbox.apply.AppendApplier", "destination.getSelectedSequence() != sequence - 1", "false");
        assertThat(findViolation("random seeds", "P2", List.of(patch)))
                .startsWith("P2")
                .contains("was accepted, expected");
    }

    @Test
    void abortAfterDepartureViolatesP4() throws Exception {
        List<Patch> patches = List.of(
                new Patch(
                        "core.shard.move.OutgoingMove",
                        "void deliver(Departure departure) {",
                        "void deliver(Departure departure) { leadership.schedule(3, () -> leadership.propose(new Command.AbortMove(mailbox.id, moveId, new Failure(ErrorCode.MOVE_ABORTED, \"timeout\"))));"),
                new Patch(
                        "core.shard.move.apply.MoveApplier",
                        "(Command.AbortMove command) {",
                        "(Command.AbortMove command) { Departure undone = state.departures.remove(new Departure.Key(command.mailboxId(), command.moveId())); if (undone != null) state.addMailbox(undone.mailbox());"));
        assertThat(findViolation("random seeds", "P4", patches))
                .startsWith("P4")
                .contains("serves mailbox");
    }

    @Test
    void missingRedirectViolatesP5() throws Exception {
        Patch patch = new Patch(
                "core.shard.inbox.apply.AppendApplier",
                "if (refusal != null) {",
                "if (refusal != null && refusal.reason() != Reason.NOT_HERE) {");
        assertThat(findViolation("random seeds", "P5", List.of(patch)))
                .startsWith("P5")
                .contains("no mailbox accepted it");
    }

    @Test
    void limitsThatReachANodeOnlyFromItsAssignmentAreOlderAfterAFault() throws Exception {
        Patch patch = new Patch("core.shard.DataShard", "state.getLimitsVersion() > adoptedLimitsVersion", "false");
        assertThat(findViolation("random seeds", "OPERATIONS", List.of(patch))).contains("had the limits of version");
    }

    private String findViolation(String script, String property, List<Patch> patches) throws Exception {
        return (String) new PatchedClassLoader(directory, patches)
                .loadClass(Probe.class.getName())
                .getMethod("findViolation", String.class, String.class)
                .invoke(null, script, property);
    }
}
